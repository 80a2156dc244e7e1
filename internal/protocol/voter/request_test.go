package voter

import (
	"testing"

	"example.com/muster/internal/protocol/replica"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/tuning/timers"
)

// withdrawer withdraws the rest of its line when its own request is refused.
type withdrawer struct{ refusal *Refusal }

func (w *withdrawer) Answer(*session.Result) {}

func (w *withdrawer) Done(r *Request, refusal *Refusal) {
	w.refusal = refusal
	r.WithdrawLater()
}

func TestWithdrawnRequestsLeaveTheQueue(t *testing.T) {
	var q queue
	var requests [3]Request
	var clients [3]withdrawer
	var lines [2]Line
	for i := range requests {
		requests[i].Client = &clients[i]
		requests[i].Add(&session.Op{Kind: session.Set})
		lines[i%2].Join(&requests[i])
		q.push(&requests[i])
	}
	requests[0].lost = true
	q.refuse((&leader{node: &node{Replica: replica.New(0)}}).refusal)
	if clients[0].refusal == nil || clients[1].refusal != nil || clients[2].refusal == nil {
		t.Errorf("the refusals are %+v", clients)
	}
	if len(q.requests) != 1 || q.requests[0] != &requests[1] || q.operations != 1 {
		t.Errorf("the queue is %+v", q)
	}
}

// The timeout of a request that waits grows with suspect_after_ms and with slow disks.
func TestAWriteThatHasWaitedLongJoinsNoRoundWhateverTheTimeouts(t *testing.T) {
	l := &leader{node: &node{env: &env{clock: new(timers.Clock)}, Replica: replica.New(0)}}
	var read, write Request
	read.Add(&session.Op{Kind: session.Get})
	write.Add(&session.Op{Kind: session.Set})
	read.beginWait(0)
	write.beginWait(0)
	l.clock.Now = longestWait + 1
	if r := l.refusal(&write); r == nil || r.Kind != TryAgain || l.refusal(&read) != nil {
		t.Errorf("[late] the write gets %v, and the read %v", r, l.refusal(&read))
	}
}
