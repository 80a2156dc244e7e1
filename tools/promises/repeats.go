package main

import "fmt"

// These scenarios repeat a write once its reply is gone. Only the date in its ID can stop it then.

// forgottenRepeat repeats writes on new connections, long after the window, before and after a power cut.
func forgottenRepeat(float64) {
	w.form()
	lightLoad(0.1) // an idle group may remember replies for longer
	var writes [][]string
	for g := range 2 * w.groups {
		key := keyIn(g/2, "count")
		writes = append(writes, []string{"ONCE", newID(), "INCR", key})
		r := newCaller("app").insist(resend, key, writes[g]...)
		expect(p(34), r == int64(1), "with no fault, %v got %v", writes[g], r)
	}
	sleep(longestMemory)
	for i, words := range writes {
		if i%2 == 1 {
			restart(w.seats[i/2])
			settle(p(4, 20), w.seats[i/2]...)
		}
		c, key := newCaller("app"), words[3]
		r := c.insist(patience, key, words...)
		count := c.insist(patience, key, "GET", key)
		expect(p(115), (r == int64(1) || word(r) == "TOOLATE") && count == "1", "%v, sent again, got %v, and left the count at %v", words, r, count)
	}
	finish()
}

// lostRepeat has a transaction lose to a rival write. A recover then loses the rival and the transaction's reply, and it is sent again.
func lostRepeat(float64) {
	w.form()
	c, key, v := newCaller("app"), keyIn(0, "account"), w.seats[0]
	created := c.insist(patience, key, "SESSION.CREATE", key, "owner", "first", "ID", newID())
	version, fence := fmt.Sprint(item(created, 0)), fmt.Sprint(item(created, 1))
	sleep(1)
	var old []string
	for _, x := range v {
		old = append(old, w.copyDisk(x.disk))
	}
	c.insist(resend, key, "SESSION.UPDATE", key, fence, "rival", "ID", newID())
	words := []string{"SESSION.ATOMIC", key, "6", "SESSION.UPDATE", key, fence, "loser", "IFVERSION", version, "ID", newID()}
	first := c.insist(resend, key, words...)
	expect(p(38), word(first) == "CONFLICT", "%v got %v, though the version had changed", words, first)
	putBack(v, old)
	expect(p(34), w.mend(0), "recover did not mend the group")
	again := c.insist(patience, key, words...)
	value := item(c.insist(patience, key, "SESSION.GET", key), 0)
	expect(p(116), (word(again) == "CONFLICT" || word(again) == "TOOLATE") && (value == "first" || value == "rival"),
		"a transaction got %v, and after a recover %v, which left the value %v", first, again, value)
	finish()
}
