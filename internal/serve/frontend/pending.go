package frontend

import (
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

// A pending is a command that awaits the voter.
type pending struct {
	command       *command
	transaction   *transaction  // if the command is EXEC
	unproven      *resp.Failure // see [resp.Call.Unproven]
	ops           int32
	weight        int32 // the burst's weight so far, which bounds the length of this reply
	after         int32 // the length of the burst's ready when it arrived
	hashSlot      int16
	resp3         bool
	writes        bool
	takenForWrite bool // it writes or has an ID, so its client keeps a position for it
	heavy         bool // it is too heavy to be performed
	queued        bool // it is part of a transaction
	unordered     bool // its connection has sent CLIENT UNORDERED
	afterRedirect bool // its connection had been refused its hash slot when it was read
	readsFirst    bool // its ops are a read of a key, and then a write to it
}

// begin starts the command's reply, unless it has been started.
func (a *pending) begin(e resp.Encoder, p *resp.Progress) {
	if p.Answered == 0 {
		*p = resp.Progress{Of: int(a.ops), Start: len(*e.Buf)}
	}
}

// answering returns the command to which the next result belongs. For an EXEC that is one of those queued.
func (a *pending) answering(p *resp.Progress) *command {
	t := a.transaction
	if t == nil || p.Answered == 0 && t.guarded || p.Answered > 0 && p.GivenUp {
		return a.command
	}
	next := t.replied
	for t.queue[next].reply != nil {
		next++
	}
	return t.queue[next].pending.command
}

// answer adds the result of the command's next op to the reply that begin has started,
// and reports whether that was the last.
func (a *pending) answer(s *Service, e resp.Encoder, res *session.Result, p *resp.Progress) (last bool) {
	if res.Status == session.OK {
		p.Found++
	}
	giveUp := func(why resp.Failure) {
		withdrawReply(e, p)
		e.Fail(why)
	}
	switch {
	case p.GivenUp:
	case a.transaction != nil:
		a.transaction.answer(s, e, res, p)
	case res.Status == session.Stale && a.command.Traits&resp.Keyless != 0:
		giveUp(scanAcrossMove)
	case res.Status == session.Stale:
		giveUp(staleAnchor)
	case res.Status == session.Early:
		giveUp(resp.Early)
	case res.Status == session.NotKept:
		giveUp(resp.ReplyNotKept)
	case res.Status == session.WrongType && a.command.Kind == session.Watch:
		giveUp("WRONGTYPE a pool cannot be watched, since no take or release would be noticed")
	case res.Status == session.TooLate:
		giveUp(tooLate)
	case res.Status == session.Revoked && a.command.Kind != session.Atomic: // as any write of a transaction can be
		giveUp(resp.Revoked())
	case res.Status == session.Uncounted:
		giveUp(passingFailure(a.unordered && !a.queued, stillCounting))
	case res.Status == session.OldCursor:
		giveUp(resp.OldCursor)
	case res.Status == session.AliasesClosed:
		giveUp(passingFailure(a.unordered && !a.queued, aliasesClosed))
	case res.Status == session.NotPerformed && a.unproven != nil:
		giveUp(*a.unproven)
	case res.Status == session.NotPerformed && a.heavy:
		giveUp("ERR " + tooHeavy)
	case res.Status == session.NotPerformed:
		giveUp(s.whyNoRoom())
	case p.Answered > 0 && !a.writes && len(*e.Buf)-p.Start+len(res.Value) > maxReply:
		giveUp(resp.ReplyTooBig)
	case a.readsFirst:
		resp.ReplyOldValue(e, a.command.Kind, res, p)
	default:
		a.command.Reply(e, res, p)
	}
	p.Answered++
	if p.Answered == p.Of {
		p.Answered = 0
	}
	return p.Answered == 0
}

// withdrawReply removes what has been written of a reply, so that an error can take its place.
func withdrawReply(e resp.Encoder, p *resp.Progress) { *e.Buf, p.GivenUp = (*e.Buf)[:p.Start], true }

// watched reports whether the command is an EXEC with watched keys. If that is not applied, its reply
// must be a null. After an error a client would resend it without its WATCH, and a null makes it start over.
func (a *pending) watched() bool { return a.transaction != nil && a.transaction.watched }

// refuse gives the command the voter's refusal as its reply. Clients resend by
// themselves on all but UNKNOWN, so that is the only word for a write that may
// have been applied, and for a refusal that this code does not know.
func (a *pending) refuse(e resp.Encoder, r *voter.Refusal) {
	switch notApplied := r.Kind == voter.Moved || r.Kind == voter.TryAgain || r.Kind == voter.Down || !a.writes; {
	case !notApplied:
		e.Fail("UNKNOWN the write may or may not have been applied, so repeat it with the same ID: ", r.Reason)
	case a.watched():
		e.NullArray()
	default:
		askToResend(e, int(a.hashSlot), r)
	}
}

// askToResend replies to a refused command that is safe to send again.
func askToResend(e resp.Encoder, hashSlot int, r *voter.Refusal) {
	switch {
	case r.Kind == voter.Moved && r.Leader != "":
		e.Moved(hashSlot, r.Leader)
	case r.Kind == voter.Down:
		e.Fail("CLUSTERDOWN ", r.Reason)
	default:
		e.Fail("TRYAGAIN ", r.Reason)
	}
}
