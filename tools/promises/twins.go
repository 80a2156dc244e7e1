package main

import "fmt"

// writeTwins gives two sessions the same value, by each form of transaction in turn. They must always be read equal, or both be absent.
// It judges its own reads, since not even a loss of saved writes excuses half of a transaction.
func writeTwins(group int) (step func()) {
	c, key := newCaller("app"), keyIn(group, "twin")
	keys := []string{key + "a", key + "b"}
	send := func(commands ...[]string) any {
		o := cellOp(key, commands...)
		r, _ := c.attemptAll(key, now()+resend, o.wire(nil))
		return r
	}
	return func() {
		seen := send([]string{"SESSION.GET", keys[0]}, []string{"SESSION.GET", keys[1]})
		if !isResult(seen) {
			return
		}
		expect(p(57), len(items(seen)) == 2 && item(item(seen, 0), 0) == item(item(seen, 1), 0), "%v were written together, and read as %v", keys, seen)
		value, t := fresh(), anyStore().Transaction()
		var writes [][]string
		for i, key := range keys {
			if fence := number(item(item(seen, i), 3)); fence == 0 {
				writes = append(writes, []string{"SESSION.CREATE", key, "owner", value})
				t.Create(key, "owner", []byte(value))
			} else {
				writes = append(writes, []string{"SESSION.UPDATE", key, fmt.Sprint(fence), value})
				t.Update(key, fence, []byte(value))
			}
		}
		pick(func() { send(writes...) }, func() { send(atomicOf(writes...)) }, func() {
			ctx, cancel := soon()
			defer cancel()
			t.Commit(ctx)
		})()
	}
}
