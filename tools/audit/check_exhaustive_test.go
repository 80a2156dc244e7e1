package main

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// The checker is compared here with a search that tries every order, and that shares none of its logic.

// A model is a session that never expires. A version or a fence that no client has seen yet fails every condition.
type model struct {
	present        bool
	version, fence int64
	value          int32
	highest        int64 // of the versions so far
}

// step returns the model after an op, and whether the op can have had its result. A doubt takes effect here.
func (c model) step(o op) (model, bool) {
	want := done
	switch {
	case o.verb == create && c.present:
		want = exists
	case o.verb == create:
	case !c.present:
		want = absent
	case o.verb != get && o.quoted.fence != c.fence:
		want = fenced
	case o.quoted.version != 0 && o.quoted.version != c.version:
		want = conflict
	}
	if want != done || o.outcome != done && o.outcome != undecided {
		return c, want == o.outcome
	}
	newFence := o.verb == create || o.verb == handover
	if o.verb == get {
		if c.version == unseen && o.got.version > c.highest {
			c.version, c.highest = o.got.version, o.got.version
		}
		if c.fence == unseen {
			c.fence = o.got.fence
		}
		return c, o.got == stamp{c.version, c.fence} && o.value == c.value
	}
	if o.outcome == undecided {
		o.got = stamp{unseen, unseen}
	} else if o.got.version <= c.highest {
		return c, false
	}
	if c.present, c.version, c.value, c.highest = o.verb != remove, o.got.version, o.value, max(c.highest, o.got.version); newFence {
		c.fence = o.got.fence
	}
	return c, true
}

// hasOrder reports whether the ops can follow the model in some order, with any of the doubts left out.
func (c model) hasOrder(ops []op) bool {
	end := forever
	for _, o := range ops {
		if o.outcome != undecided {
			end = min(end, o.to)
		}
	}
	for i, o := range ops {
		if next, ok := c.step(o); ok && o.from <= end && next.hasOrder(slices.Delete(slices.Clone(ops), i, i+1)) {
			return true
		}
	}
	return end == forever
}

// shortHistory is honest. Its calls overlap, some quote old stamps, and a third of its writes are in doubt.
func shortHistory(rng *rand.Rand) (ops []op) {
	var c model
	var late []op
	known := []stamp{{}}
	apply := func(o op) op {
		for _, o.outcome = range []outcome{exists, absent, fenced, conflict, done} {
			if o.got = (stamp{}); o.outcome == done && o.verb == get {
				o.got, o.value = stamp{c.version, c.fence}, c.value
			} else if o.outcome == done && (o.verb == create || o.verb == handover) {
				o.got = stamp{c.highest + 1, c.highest + 1}
			} else if o.outcome == done {
				o.got = stamp{c.highest + 1, c.fence}
			}
			if next, ok := c.step(o); ok {
				c = next
				break
			}
		}
		return o
	}
	for id := range int32(12) {
		if len(late) > 0 && rng.IntN(3) == 0 {
			apply(late[0])
			late = late[1:]
		}
		at := time.Duration(id+5) * 10 * time.Millisecond
		o := op{span: span{at - time.Duration(rng.Int64N(40e6)>>rng.IntN(5)), at + time.Duration(rng.Int64N(40e6)>>rng.IntN(5))}, ttl: -1}
		if o.verb = []verb{get, get, get, create, create, update, update, handover, remove}[rng.IntN(9)]; o.verb != get {
			o.ttl = 0
		}
		if o.verb != get && o.verb != remove {
			o.value = id + 1
		}
		if quoted := known[max(0, len(known)-1-rng.IntN(5)/4)]; o.verb != get && o.verb != create {
			o.quoted = stamp{quoted.version * int64(rng.IntN(4)/3), quoted.fence}
		}
		if o.verb != get && rng.IntN(3) == 0 {
			if fate := rng.IntN(3); fate == 0 {
				apply(o)
			} else if fate == 1 {
				late = append(late, o)
			}
			putInDoubt(&o)
		} else if o = apply(o); o.outcome == done {
			known = append(known, o.got)
		}
		ops = append(ops, o)
	}
	return ops
}

func isAccused(ops []op) bool {
	l := newLedger("")
	checkSession(l.about(), slices.Clone(ops), nil, true)
	return len(l.Broken) > 0
}

func TestTheCheckerAgreesWithAnExhaustiveSearch(t *testing.T) {
	forged := 0
	for seed := range uint64(5000) {
		rng := rand.New(rand.NewPCG(seed, 1))
		ops := shortHistory(rng)
		if isAccused(ops) {
			t.Fatalf("seed %d: an honest history was accused", seed)
		}
		// One call moves to another time.
		o, at := &ops[rng.IntN(len(ops))], time.Duration(40+rng.IntN(160))*time.Millisecond
		if o.outcome == undecided {
			continue
		}
		o.span = span{at, at + time.Millisecond}
		if !(model{}).hasOrder(ops) {
			if forged++; !isAccused(ops) {
				t.Fatalf("seed %d: the calls fit no order, and yet passed", seed)
			}
		}
	}
	if forged < 100 {
		t.Errorf("only %d forgeries had no order", forged)
	}
}
