package main

import (
	"testing"
	"time"
)

// A slow store applies a handover at its first call, but every call times out until the one that begins at answerAt.
// By then the store may have forgotten the ID. It then takes the call for a new write, whose fence is old.
func TestTheAuditRepeatsNoWriteAfterItsWindow(t *testing.T) {
	const first = 500 * time.Millisecond // after the honest history, which ends with value 5 at version 20
	for _, c := range []struct {
		name             string
		plan             plan
		answerAt, memory time.Duration
		want             outcome
		breach           bool
	}{
		{"answered at the end of the window", plan{}, 119 * time.Second, 225 * time.Second, done, false},
		{"forgotten within the window", plan{}, 119 * time.Second, time.Minute, fenced, true},
		{"forgotten after the window", plan{}, 238 * time.Second, 225 * time.Second, undecided, false},
		{"forgotten after a short window", plan{Spliced: true}, 68 * time.Second, time.Minute, undecided, false},
	} {
		g := &group{fleet: &fleet{plan: c.plan, ledger: newLedger(""), history: honest(), abandoned: t.Context()}}
		o, age := op{verb: handover, quoted: stamp{0, 20}, value: 6, owner: 6, id: 1}, time.Duration(0)
		g.repeatCall(&o, true, func() attempt {
			a := attempt{span: span{first + age, first + age + time.Millisecond}, host: noHost}
			switch {
			case age < c.answerAt:
				a.value = refusal("UNKNOWN")
			case age < c.memory:
				a.value = []reply{{int64(21)}, {int64(21)}}
			default:
				a.value = refusal("FENCED")
			}
			age += 17 * time.Second
			return a
		})
		g.record(op{span: during(600, 605), verb: get, value: 6, owner: 6, ttl: -1, outcome: done, got: stamp{21, 21}})
		if g.history.check(g.ledger); o.outcome != c.want || (len(g.Broken) > 0) != c.breach {
			t.Errorf("%s: the write ended as %v, and the breaches were %v", c.name, &o, g.Examples)
		}
	}
}
