package client

import (
	"errors"
	"testing"
)

// OOM is not remembered under an ID, so the attempt that got no answer may still be applied.
func TestATransactionThatGetsOOMAfterAnUnansweredAttemptIsInDoubt(t *testing.T) {
	c := newClient(Options{})
	defer c.cancel()
	const full, lookalike = "*2\r\n*1\r\n:1\r\n-OOM the group is full\r\n", "*2\r\n$6\r\n\r\n-OOM\r\n:1\r\n"
	for _, step := range []struct {
		reply               string
		unanswered, inDoubt bool
	}{{full, true, true}, {full, false, false}, {lookalike, true, false}, {"*-1\r\n", true, false}} {
		r := course{call: &call{effect: lasting, interimReplies: 3}, group: newGroup(c, 0, []string{"127.0.0.1:1"}), maybeApplied: step.unanswered}
		c.settle(t.Context(), &r, []byte(step.reply), true, nil, false)
		if errors.Is(r.err, ErrUnknown) != step.inDoubt {
			t.Errorf("%+v: got %v", step, r.err)
		}
	}
}
