package sim

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/serve/courier"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// Sign returns the order for a script's move. Settle finishes it, if the script does not.
func (f *Fleet) Sign(target int, hashSlots ...keyspace.Range) *keyspace.Move {
	m := f.signFor(f.Owners, target, hashSlots)
	f.unfinished = append(f.unfinished, m)
	return m
}

func (f *Fleet) signFor(known keyspace.Map, target int, hashSlots []keyspace.Range) *keyspace.Move {
	m, err := keyspace.NewMove(fleetName, known, target, hashSlots...)
	if err != nil {
		f.Fail("script", "%v", err)
	}
	f.tracef("operator", "orders %v from group %d", m.HashSlots, m.Source)
	f.ordered = append(f.ordered, &m)
	return moves.Sign(m, known, operatorKey)
}

// hashSlotOf returns the range that is just a key's hash slot.
func hashSlotOf(key []byte) keyspace.Range {
	return keyspace.Range{First: keyspace.HashSlot(key), Last: keyspace.HashSlot(key)}
}

// awaitsAgain reports whether a move takes a hash slot onward from an epoch that a recover has had sent again, and which a process of its source has yet to get.
func (f *Fleet) awaitsAgain(p *Process, m *keyspace.Move) bool {
	return slices.ContainsFunc(f.awaitedAgain, func(r keyspace.Range) bool {
		return r.Group == m.Source && slices.ContainsFunc(m.HashSlots, func(ordered keyspace.Range) bool {
			both := keyspace.Range{First: max(r.First, ordered.First), Last: min(r.Last, ordered.Last), Group: r.Group, Epoch: r.Epoch}
			return both.First <= both.Last && ordered.Epoch > r.Epoch && p.voter.Sessions().OwnershipIn(m.FirstGroups, m.Source).Map.IsBehind(both)
		})
	})
}

// Instruct gives an order to a process of its source, and calls then with the stage, if it gets one.
func (f *Fleet) Instruct(m *keyspace.Move, then func(keyspace.Stage)) {
	p := f.leaderOrAny(f.Groups[m.Source])
	if p.up() && p.voter.CheckRecords() != nil && p.voter.Sessions().OwnershipIn(m.FirstGroups, m.Source).Map.IsBehind(m.HashSlots...) {
		f.After(ms, func() { then(keyspace.Draining) })
		return
	}
	isEarly := p.up() && f.awaitsAgain(p, m)
	p.world.Send(p, session.MoveOp(session.Freeze, m), timeout, func(reply Reply) {
		isRival := func(other *keyspace.Move) bool { return areRivals(m, other) }
		if reply.Stage == keyspace.Conflicting && !f.rolledBack && !isEarly && !slices.ContainsFunc(f.ordered, isRival) {
			f.Fail("conflict", "%v says that the move of %v contradicts what it knows", p, m.HashSlots)
		}
		if reply.Stage == keyspace.Frozen && p.up() {
			p.courier.Renew(m)
		}
		f.tally["move: the source says "+cmp.Or(string(reply.Stage), "nothing")]++
		then(reply.Stage)
	})
}

func areRivals(a, b *keyspace.Move) bool {
	return !a.Equal(b) && slices.ContainsFunc(a.HashSlots, func(r keyspace.Range) bool {
		return slices.ContainsFunc(b.HashSlots, func(other keyspace.Range) bool {
			return r.Epoch == other.Epoch && r.First <= other.Last && other.First <= r.Last
		})
	})
}

// Finish repeats an order until its source has dropped the parcel.
func (f *Fleet) Finish(m *keyspace.Move) {
	var stage keyspace.Stage
	var again func()
	again = func() {
		if stage != keyspace.Dropped {
			f.Instruct(m, func(s keyspace.Stage) { stage = s; f.After(50*ms, again) })
		}
	}
	again()
	f.Await(m.String()+" is finished", func() bool { return stage == keyspace.Dropped })
	f.Owners = f.Owners.With(m.HashSlots...)
	f.unfinished = slices.DeleteFunc(f.unfinished, m.Equal)
}

// A parcelNetwork carries batches and receipts between groups. Partitions within a group do not
// apply to it, so it can reach a leader that has been cut off.
type parcelNetwork struct {
	// BatchBytes is what the next process starts with.
	BatchBytes int
	// catch, if set, is shown each batch, and says whether it is lost.
	catch func(*courier.Batch) bool
	// holdReceipt, if set, is shown each receipt, and says whether it will deliver that itself.
	holdReceipt func(r courier.Receipt, deliver func()) bool
}

var errNoReceipt = errors.New("no receipt")

// newCourier gives a process the production courier.
func (f *Fleet) newCourier(p *Process) *courier.Courier {
	return courier.New(courier.Config{
		Sessions: p.voter.LeaderSessions, Eras: p.voter.Eras, HasSettled: p.voter.HasSettled, Confirm: p.voter.Ready, BatchBytes: f.BatchBytes,
		Submit: func(r *voter.Request) { p.voter.Submit(p.now(), r) },
		Background: func(work, done func()) {
			f.After(f.delay(p.world), func() { work(); p.input(func(time.Duration) { done() }) })
		},
		Send: func(b *courier.Batch, done func(courier.Receipt, error)) {
			// A founding applies the tail of its log, and so may freeze before its era has committed an entry.
			if sessions := p.voter.LeaderSessions(); sessions != nil && p.live.Era > p.world.referee.roster.Era {
				f.checkListedAlias(p.world, sessions)
			}
			ended := false
			end := func(r courier.Receipt, err error) {
				if !ended {
					ended = true
					p.input(func(time.Duration) { done(r, err) })
				}
			}
			deliver := func() { f.Deliver(b, end) }
			f.After(timeout, func() { end(courier.Receipt{}, errNoReceipt) })
			if f.catch == nil || !f.catch(b) {
				f.After(f.delay(p.world), deliver)
			}
			if m := p.world.adversary; m != nil && f.rng.chance(5*m.repeat) {
				f.tally["move: a batch comes again, late"]++
				f.After(f.rng.span(ms, second, 10*second), deliver)
			}
		},
	})
}

func (f *Fleet) delay(w *World) time.Duration {
	if m := w.adversary; m != nil && f.rng.chance(m.late+m.lateCall) {
		return f.rng.span(20*ms, 500*ms, 4*second)
	}
	return w.latency()
}

// Deliver hands a batch to a process of its target.
func (f *Fleet) Deliver(b *courier.Batch, done func(courier.Receipt, error)) {
	op, err := b.Op()
	if err != nil {
		f.Fail("bad-parcel", "%v: %v", b.Move, err)
	}
	if !b.Move.SignedBy(operators()) {
		f.note("courier", "move: a batch is refused as unsigned")
		return
	}
	w := f.Groups[b.Move.Target]
	p := f.leaderOrAny(w)
	if p.up() {
		op = b.Admit(op, p.voter)
	}
	w.Send(p, op, timeout, func(reply Reply) {
		receipt := courier.Receipt{Stage: reply.Stage, Staged: int(reply.N)}
		if reply.Refusal == nil {
			receipt = receipt.From(p.voter)
		}
		var err error
		if reply.Refusal != nil || w.adversary != nil && f.rng.chance(w.adversary.loss) {
			err = errNoReceipt
		}
		if deliver := func() { done(receipt, err) }; f.holdReceipt == nil || !f.holdReceipt(receipt, deliver) {
			f.After(f.delay(w), deliver)
		}
	})
}
