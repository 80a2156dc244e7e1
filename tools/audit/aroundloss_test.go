package main

import "testing"

func TestARecoverExcusesNoLossFromBeforeItsFaultOrAfterIt(t *testing.T) {
	for fault, excused := range map[span]bool{during(0, 5): false, during(25, 28): true, during(50, 60): false} {
		h, l := &history{}, dutiful("beyond")
		l.Recovered = only(0)
		h.ops[0] = []op{
			{span: during(10, 20), verb: create, value: 1, outcome: done, got: stamp{10, 10}},
			{span: during(30, 40), outcome: absent},
		}
		h.checkAroundLoss(l, fault)
		h.check(l)
		if line, passed := weigh([]*ledger{l}).lastLine(1); passed != excused {
			t.Errorf("with a fault during %v: %s", fault, line)
		}
	}
}
