package voter

import (
	"time"

	"example.com/muster/internal/session"
)

// A Request is a run of operations from one connection. They take effect in
// order, and after those of any request submitted before it.
type Request struct {
	session.Batch
	Client Client

	arrived time.Duration
	weight  int
}

// A Client is told what became of its Request, from within a call to the voter.
type Client interface {
	// Answer gives the result of the next operation.
	Answer(*session.Result)
	// Done comes once: after every Answer, or with a refusal instead of any.
	Done(*Request, *Refusal)
}

// A RefusalKind says whether a request may have taken effect, and what to do next.
type RefusalKind int

const (
	// Moved means that it was not applied, and that Leader should be asked.
	Moved RefusalKind = iota
	// TryAgain means that it was not applied: the group is between leaders.
	TryAgain
	// Down means that it was not applied: no quorum, refused or latched.
	Down
	// Unknown means that its writes were proposed, and may or may not be applied.
	Unknown
)

// A Refusal ends a whole request without results.
type Refusal struct {
	Kind   RefusalKind
	Leader string
	Reason string
}

// A queue holds requests until a round takes them.
type queue struct {
	requests []*Request
	// backlog is the weight of every request that is not done, here or in a round.
	backlog int
}

// Submit hands the voter a request.
func (v *Voter) Submit(now time.Duration, r *Request) {
	v.now = now
	r.arrived, r.weight = now, r.Cost()+r.Size()>>10
	v.waiting.requests = append(v.waiting.requests, r)
	v.waiting.backlog += r.weight
	if n := v.node; n != nil && n.lead != nil && len(n.rounds) > 0 {
		n.lead.pacer.overlap()
	}
}

func (v *Voter) finish(r *Request, refusal *Refusal) {
	v.waiting.backlog -= r.weight
	r.Client.Done(r, refusal)
}

// pop removes the first n requests, appending them to dst.
func (q *queue) pop(dst []*Request, n int) []*Request {
	dst = append(dst, q.requests[:n]...)
	rest := copy(q.requests, q.requests[n:])
	clear(q.requests[rest:])
	q.requests = q.requests[:rest]
	return dst
}

// turnAway refuses the waiting requests that will not be served here. During
// an election it holds them for a moment instead, since clients use up their
// retries faster than a leader can be elected.
func (v *Voter) turnAway() {
	q := &v.waiting
	if len(q.requests) == 0 {
		return
	}
	refusal, count := v.certainRefusal(), len(q.requests)
	if refusal == nil {
		for count = 0; count < len(q.requests) && v.due(q.requests[count].arrived+v.timing.Hold); {
			count++
		}
		if count == 0 {
			return
		}
		refusal = &Refusal{Kind: TryAgain, Reason: "the group is busy or between leaders"}
	}
	for _, r := range q.pop(nil, count) {
		v.finish(r, refusal)
	}
}

// certainRefusal returns nil if waiting might help.
func (v *Voter) certainRefusal() *Refusal {
	if v.node != nil && v.node.lead != nil {
		return nil
	}
	state, reason := v.state()
	if leader, ok := v.leaderHint(); ok && state != Refused {
		return &Refusal{Kind: Moved, Leader: leader.Addr}
	}
	if v.stopped || state == Refused || state == RecoveryRequired || state == Unformed || v.now-v.leaderAt > v.timing.Round {
		return &Refusal{Kind: Down, Reason: reason}
	}
	return nil
}

// Pressure tells the front end what to turn away before submitting it.
type Pressure int

const (
	Calm Pressure = iota
	// ShedCreates keeps what capacity there is for sessions that exist.
	ShedCreates
	ShedAll
)

// Pressure reports how far behind the voter is.
func (v *Voter) Pressure() Pressure {
	switch backlog := v.waiting.backlog; {
	case backlog >= v.limits.Backlog:
		return ShedAll
	case backlog >= v.limits.Backlog/2:
		return ShedCreates
	}
	return Calm
}

// StoreBytes returns the approximate size of the group's sessions.
func (v *Voter) StoreBytes() int64 {
	if v.node == nil {
		return 0
	}
	return v.node.sessions.Bytes()
}

// ReplyBytes returns the part of StoreBytes that is remembered replies.
func (v *Voter) ReplyBytes() int64 {
	if v.node == nil {
		return 0
	}
	return v.node.sessions.ReplyBytes()
}

// Reservations returns the number of aliases reserved in the group.
func (v *Voter) Reservations() int {
	if v.node == nil {
		return 0
	}
	return v.node.sessions.Reservations()
}
