package main

import "testing"

func TestAResendIsRefusedOnlyAfterAnUnansweredWrite(t *testing.T) {
	pop := func(r any) *Op {
		o := cellOp("key", []string{"LPOP", "key"})
		o.Via, o.From = "proxy", -1
		o.absorb(r)
		return &o
	}
	refused := pop(failure("ERR RESENT this write was refused"))
	if refused.Outcome != "refused" {
		t.Errorf("the outcome is %q", refused.Outcome)
	}
	for first, breaches := range map[any]int{unheard: 0, "element": 1} {
		v := newVerdict(&Record{})
		if v.judgeResends([]*Op{pop(first), refused}); v.broken[81] != breaches {
			t.Errorf("after %v there are %d breaches, want %d", first, v.broken[81], breaches)
		}
	}
}
