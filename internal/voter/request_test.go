package voter

import (
	"testing"

	"example.com/muster/internal/session"
)

func TestLargeOrCostlyReadsFillTheBacklog(t *testing.T) {
	for name, op := range map[string]session.Op{
		"large":  {Kind: session.Get, Labels: make([]byte, 128<<10)},
		"costly": {Kind: session.Scan},
	} {
		v := &Voter{limits: DefaultLimits()}
		for range 256 {
			r := new(Request)
			r.Add(&op)
			v.Submit(0, r)
		}
		if v.Pressure() != ShedAll {
			t.Errorf("256 %s reads weigh only %d", name, v.waiting.backlog)
		}
	}
}
