package voter

import (
	"fmt"
	"slices"

	"example.com/muster/internal/protocol/datadir"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/replica"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/witness"
)

// A takeover carries out an [evidence.Takeover] for a founder, which writes nothing until that has ended.
type takeover struct {
	*inquiry
	evidence.Takeover
	order      *orders.Order // nil in an automatic roll call
	pass       witness.Pass
	gaveUpTail bool
}

// newTakeover returns nil if the group has no witnesses.
func newTakeover(e *env, era witness.Founding, firstZoneNeeds int, log *datadir.Contents, order *orders.Order) *takeover {
	t := &takeover{inquiry: newInquiry(e), order: order}
	t.includeRoster(log.Roster)
	if order != nil && order.Records != nil {
		t.includeList(order.Records.Take)
	}
	if len(t.readings) == 0 {
		return nil
	}
	t.pass = replica.PassOf(log.Log, log.Last.Index)
	if t.pass == (witness.Pass{}) {
		e.fillRandom(t.pass[:])
	}
	t.Takeover = evidence.Takeover{Log: log.End(), Founding: era, Admit: order.Admits, Dead: order.DeadWitnesses()}
	t.Automatic, t.FirstZoneNeeds, t.Ceilings = order == nil, firstZoneNeeds, order.Ceilings()
	t.Holdings, t.Configured = t.firstHoldings(), e.configuredWitnesses()
	for _, w := range t.Configured {
		if fresh := (witness.Ref{Witness: w}); !slices.Contains(t.Dead, w) {
			t.include(w) // the settings may just have changed
			e.fillRandom(fresh.ID[:])
			t.Fresh = t.Fresh.With(fresh)
		}
	}
	return t
}

// advance takes a witness's reply, and reports whether the era now owns its records.
func (t *takeover) advance(w int, reply witness.Reply) (owned bool, err error) {
	awaited := t.receive(w, reply)
	if !awaited {
		return false, nil
	}
	if !slices.Contains([]witness.Status{witness.OK, witness.Changed, witness.Missing}, reply.Status) {
		return false, fmt.Errorf("witness %d refuses to %v a record: %v", w, reply.Op, reply.Status)
	}
	if reply.Pass != (witness.Pass{}) && t.List().Has(reply.ID) {
		t.pass = reply.Pass
	}
	steps, owned, err := t.Next(t.readings)
	for _, step := range steps {
		if step.Later {
			t.askLater(step.Witness, step.Request)
			continue
		}
		if step.Op == witness.Read {
			delete(t.pending, step.Witness) // one that is under way began too early
			t.ask(step.Witness, step.Request)
			continue
		}
		step.Pass, step.Ceilings.Consumers = t.pass, "" // which a new record's witness has not invited
		if t.order != nil {
			step.Proof = binfmt.JSON(t.order)
		}
		t.ask(step.Witness, step.Request)
	}
	if owned {
		t.leftovers = t.Leftovers(t.readings)
	}
	return owned, err
}

// appendTails gives a log what it lacks of the records' tails. An entry that cannot be decrypted may
// have been acknowledged, so only an order that lists a loss goes on without it. Later surveys are told of it.
func (t *takeover) appendTails(state *replica.Replica, dir *datadir.Dir) error {
	unreadable, err := state.AppendTails(t.Set.Tails())
	if !slices.ContainsFunc(t.Set.Records, func(r evidence.Record) bool { return r.HasInTail(unreadable) }) {
		unreadable, err = witness.Position{}, nil // it is only a stray's, on which no plan counts
	}
	dir.Unreadable = unreadable
	if err == nil || !t.order.GivesUp(unreadable) {
		return err
	}
	t.gaveUpTail = true
	t.log.Warn("going on without the rest of the records' tails", "error", err)
	return nil
}

// consumers returns those that the records have for the group's last arrival, or nothing. The takeover may be nil.
func (t *takeover) consumers() string {
	for i := 0; t != nil && i < len(t.Set.Records); i++ {
		if c := &t.Set.Records[i].Ceilings; c.Restores == t.Set.Ceilings.Restores && c.Consumers != "" {
			return c.Consumers
		}
	}
	return ""
}

// isRoutine reports whether the founding takes nothing from an order or the records but their tails.
func (t *takeover) isRoutine() bool {
	return t.order == nil && t.Set.Whole() && t.Set.Fits(t.Log) && !t.gaveUpTail
}

// enlist completes a founding.
func (t *takeover) enlist(state *replica.Replica) {
	var key roster.TailKey
	t.fillRandom(key[:])
	copy(key[:], t.pass[:])
	state.Enlist(t.List(), key)
	if t.order.Migrates() {
		return // no record has given a receipt, and the log lacks nothing
	}
	if t.order.Restores() || !t.Set.Whole() || !t.Set.Fits(t.Log) || t.gaveUpTail {
		state.RiseAbove(t.Set.Ceilings)
	}
}
