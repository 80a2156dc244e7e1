package main

import "testing"

func TestAResendIsRefusedOnlyAfterTheSameWriteWentUnanswered(t *testing.T) {
	call := func(pipe int, command string, r any) Op {
		o := cellOp("key", []string{command, "key"})
		o.Via, o.From, o.Pipe = "proxy", -1, pipe
		o.absorb(r)
		return o
	}
	refused := call(2, "LPOP", failure("ERR RESENT this write was refused"))
	if refused.Outcome != "refused" {
		t.Errorf("the outcome is %q", refused.Outcome)
	}
	for _, c := range []struct {
		first    Op
		breaches int
	}{{call(1, "LPOP", unheard), 0}, {call(1, "LPOP", "element"), 1}, {call(1, "RPOP", unheard), 1}} {
		v := newVerdict(&Record{Ops: []Op{c.first, refused}})
		if v.judgeResends(); v.broken[81] != c.breaches {
			t.Errorf("after %v there are %d breaches, want %d", &c.first, v.broken[81], c.breaches)
		}
	}
}
