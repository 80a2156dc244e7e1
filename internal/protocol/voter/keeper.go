package voter

import (
	"crypto/ed25519"
	"encoding/json"
	"slices"
	"time"

	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
	"example.com/muster/internal/tuning/timers"
)

// This file is all that a witness's voter does differently from a data group's: its clients are other
// groups' voters, and their requests are about records (package witness).

// A keeper is a witness's voter's own state. None of it is replicated.
type keeper struct {
	receipts timers.LastSeen // by data group
	relayed  timers.LastSeen // likewise, of those that went through a follower
	relays   relays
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

// LeadsSharedWitness reports whether it leads a witness of several groups, and so is sent notes at all times. It only decides when.
func (v *Voter) LeadsSharedWitness() bool { return v.Leads() && v.leader().pacing.Shared }

// RecordCounts returns the counts since the process started.
func (v *Voter) RecordCounts() RecordCounts { return v.keeper.counts }

// Witness hands a witness's voter a request from a process that is known to belong to the group from. It does not keep the request.
// It calls done once, now or from within a later call, and with Unavailable unless it leads or its leader answers. The caller bounds how many are unfinished.
func (v *Voter) Witness(now time.Duration, from int, q *witness.Request, done func(witness.Reply)) {
	v.clock.Now = now
	if from != q.Group || v.isAboveEveryOrder(max(q.Base.Term, q.Base.Founding.Era, q.Owner.Era)) || q.NeedsOperator() && !v.authorizes(q) {
		v.keeper.counts.Refused++
		done(q.Refuse(witness.Forbidden))
		return
	}
	sent := v.keeper.relays.send(v.member(), q, done)
	if sent {
		return
	}
	op := v.Sessions().RecordsOp(q, v.keeper.scratch)
	v.keeper.scratch = op.Value
	c := &recordCall{voter: v, keeper: &v.keeper, clock: v.clock, group: q.Group, reply: q.Refuse(witness.Unavailable), done: done}
	c.Client = c
	c.Add(&op)
	c.electedAt = now
	if l := v.leader(); l != nil && l.ready {
		c.electedAt = l.electedAt
	}
	v.Submit(now, &c.Request)
}

// workOnRelays takes what seated voters have relayed since the last turn.
func (v *Voter) workOnRelays() {
	for _, in := range take(&v.relayed) {
		if in.Request == nil {
			v.keeper.relays.answer(in.Relay)
		} else if v.leader() != nil {
			v.serveRelay(v.member(), in)
		}
	}
	v.keeper.relays.expire()
}

func (v *Voter) serveRelay(m *member, in relayedBy) {
	var q witness.Request
	if err := q.Decode(in.Request); err != nil {
		return
	}
	v.Witness(v.clock.Now, q.Group, &q, func(reply witness.Reply) {
		if reply.Op == witness.Note && reply.Status == witness.OK {
			v.keeper.relayed.See(v.clock, q.Group)
		}
		if !m.stopped {
			m.sendTo(in.sender, &message.Hello{Relay: &message.Relay{Number: in.Number, Reply: reply.Append(nil)}})
		}
	})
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
	voter  *Voter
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
	if c.reply.Op == witness.Read && c.reply.Status == witness.OK {
		c.countFirstZone()
	}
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
		if l := c.voter.leader(); l != nil {
			l.progress.lastReceipt = l.Applied.Index
		}
	} else if c.reply.Op == witness.Read {
		c.reply.Quiet = c.quiet()
		if ago, seen := c.keeper.relayed.Ago(c.clock, c.group); seen {
			c.reply.LinkedQuiet = slices.Repeat([]time.Duration{ago}, roster.DataSlots)
		}
	}
	c.done(c.reply)
}

// countFirstZone has a voter that no longer leads refuse the Read, since it cannot say what the others have stored.
func (c *recordCall) countFirstZone() {
	if l := c.voter.leader(); l != nil {
		l.countFirstZone(c.group, &c.reply)
	} else {
		c.reply = witness.Reply{Number: c.reply.Number, Op: witness.Read, Status: witness.Unavailable}
	}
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
