package voter

import (
	"crypto/ed25519"
	"encoding/json"
	"slices"
	"time"

	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
	"example.com/muster/internal/tuning/timers"
)

// This file is all that a witness's voter does differently from a data group's: its clients are other
// groups' voters, and their requests are about records (package witness).

// A keeper is a witness's voter's own state. None of it is replicated.
type keeper struct {
	receipts timers.LastSeen // by data group
	counts   RecordCounts
	scratch  []byte
}

// RecordCounts count the requests that a witness's voter has answered.
type RecordCounts struct {
	// Logged and Unlogged count those that ended in OK, by whether they took a log entry.
	Logged      uint64 `json:"logged"`
	Unlogged    uint64 `json:"unlogged"`
	Refused     uint64 `json:"refused"`
	Unavailable uint64 `json:"unavailable"`
}

// RecordCounts returns the counts since the process started.
func (v *Voter) RecordCounts() RecordCounts { return v.keeper.counts }

// Witness hands a witness's voter a request from a process that is known to belong to the group from. It does not keep the request.
// It calls done once, now or from within a later call, and with Unavailable unless it leads. The caller bounds how many are unfinished.
func (v *Voter) Witness(now time.Duration, from int, q *witness.Request, done func(witness.Reply)) {
	if from != q.Group || v.isAboveEveryOrder(max(q.Base.Term, q.Base.Founding.Era, q.Owner.Era)) || q.NeedsOperator() && !v.authorizes(q) {
		v.keeper.counts.Refused++
		done(q.Refuse(witness.Forbidden))
		return
	}
	op := v.Sessions().RecordsOp(q, v.keeper.scratch)
	v.keeper.scratch = op.Value
	c := &recordCall{keeper: &v.keeper, clock: v.clock, group: q.Group, reply: q.Refuse(witness.Unavailable), done: done}
	c.Client = c
	c.Add(&op)
	c.electedAt = now
	if l := v.leader(); l != nil && l.ready {
		c.electedAt = l.electedAt
	}
	v.Submit(now, &c.Request)
	if l := v.leader(); l != nil {
		l.pacing.AskedBy(from)
	}
}

// authorizes reports whether a request's proof is the operator's. An order that founds an era of a group may give that era its records.
func (e *env) authorizes(q *witness.Request) bool {
	var order orders.Order
	if len(q.Proof) == ed25519.SignatureSize {
		text := q.SignedText()
		return slices.ContainsFunc(e.cfg.Operators(), func(key ed25519.PublicKey) bool { return ed25519.Verify(key, text, q.Proof) })
	}
	err := json.Unmarshal(q.Proof, &order)
	era := q.Base.Founding.Era
	if q.Op == witness.Take {
		era = q.Owner.Era
	}
	ordered := era == order.Ballot.Term && (q.Op == witness.Take || q.Op == witness.Delete || q.Op == witness.Create)
	if order.Kind == orders.Enrol {
		ordered = q.Op == witness.Create
	}
	return err == nil && ordered && order.Kind != orders.Replace && order.Verify(e.cfg.Fleet, q.Group, e.cfg.Operators()) == nil
}

// A recordCall is one request on its way through a round.
type recordCall struct {
	Request
	keeper *keeper
	clock  *timers.Clock
	group  int
	reply  witness.Reply
	done   func(witness.Reply)
	// electedAt is when this voter began to lead, or when the request arrived if that was earlier.
	electedAt time.Duration
}

func (c *recordCall) Answer(result *session.Result) {
	if result.Records != nil {
		c.reply = *result.Records
	}
}

func (c *recordCall) Done(*Request, *Refusal) {
	switch counts := &c.keeper.counts; {
	case c.reply.Status == witness.Unavailable:
		counts.Unavailable++
	case c.reply.Status != witness.OK:
		counts.Refused++
	case len(c.Writes()) > 0:
		counts.Logged++
	default:
		counts.Unlogged++
	}
	if c.reply.Op == witness.Note && c.reply.Status == witness.OK {
		c.keeper.receipts.See(c.clock, c.group)
	} else if c.reply.Op == witness.Read {
		c.reply.Quiet = c.quiet()
	}
	c.done(c.reply)
}

// quiet returns how long the group is known to have had no receipt. The last leader may have given one just before the election.
func (c *recordCall) quiet() time.Duration {
	ago, seen := c.keeper.receipts.Ago(c.clock, c.group)
	if !seen {
		ago = witness.Never
	}
	if slices.ContainsFunc(c.reply.Records, func(r witness.Record) bool { return r.Noted && !r.Closed() }) {
		return c.clock.AtMostSince(c.electedAt, ago)
	}
	return ago
}
