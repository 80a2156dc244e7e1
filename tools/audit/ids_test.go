package main

import (
	"testing"
	"time"
)

func TestTooLateNeedsAnOldIDOrARecovery(t *testing.T) {
	const never = time.Duration(0)
	real := began
	began = began.Add(-time.Hour)
	defer func() { began = real }()
	for _, c := range []struct {
		name              string
		age, recoveredAgo time.Duration
		breach            bool
	}{
		{"within the window", time.Minute, never, true},
		{"after the window", idWindow, never, false},
		{"from before a recover", time.Minute, 50 * time.Second, false},
		{"from just after a recover", time.Minute, 62 * time.Second, false},
		{"from long after a recover", time.Minute, 90 * time.Second, true},
	} {
		f, at := &fleet{ledger: newLedger("")}, now()
		if c.recoveredAgo != never {
			f.confirmations.endedAt.Store(int64(at - c.recoveredAgo))
		}
		f.judgeLateID(birthIn([]string{"ONCE", idAt(at-c.age, 1), "INCR", "k"}), "a write")
		if f.Broken[once] > 0 != c.breach {
			t.Errorf("%s: the breaches were %v", c.name, f.Examples)
		}
	}
}

func TestAWriteGetsANewIDAfterTooLateOnlyIfNoAttemptIsInDoubt(t *testing.T) {
	for _, c := range []struct {
		refusals []refusal
		want     outcome
	}{
		{[]refusal{"TRYAGAIN", "TOOLATE"}, done},
		{[]refusal{"UNKNOWN", "TOOLATE"}, undecided},
		{[]refusal{lateInDoubt}, undecided},
	} {
		g := &group{fleet: &fleet{ledger: newLedger(""), history: &history{}, abandoned: t.Context()}}
		o, left := op{verb: update, id: 1, born: -time.Second}, c.refusals
		g.repeatCall(&o, true, func() (a attempt) {
			if a.value = []reply{{int64(2)}, {int64(1)}}; len(left) > 0 {
				a.value, left = left[0], left[1:]
			}
			return a
		})
		if renamed := o.born >= 0; o.outcome != c.want || renamed != (c.want == done) || o.doubted == renamed {
			t.Errorf("after %v the write was %v, with an ID from %v, and in doubt: %v", c.refusals, &o, o.born, o.doubted)
		}
	}
}
