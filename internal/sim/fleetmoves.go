package sim

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"example.com/muster/internal/courier"
	"example.com/muster/internal/keyspace"
	"example.com/muster/internal/session"
	"example.com/muster/internal/voter"
)

// records is the fleet's folder, where the operator keeps track of moves.
type records struct {
	ledger keyspace.Ledger
	// While a recover holds the lock, no move is recorded. What a command saw before
	// that does not count afterwards, so locks counts how often it has been taken.
	locked bool
	locks  int
	// operating keeps a random run's operator at work.
	operating bool
	// strandsEvents is set if a recover may have frozen a group's last hash slots while it had events.
	strandsEvents bool
}

func (f *records) lock() (unlock func()) {
	f.locked = true
	f.locks++
	return func() { f.locked = false }
}

// ledgerFor returns what a form or a recover carries to a group.
func (f *Fleet) ledgerFor(w *World) *keyspace.Ledger {
	l := f.ledger
	if len(l.Finished.Moved()) == 0 && len(l.Unfinished) == 0 && w.group < l.Finished.FirstGroups() {
		return nil
	}
	after := l.Finished
	for _, m := range l.Unfinished {
		if m.Source == w.group {
			after = after.With(m.HashSlots...)
			f.strandsEvents = f.strandsEvents || len(after.RangesOf(w.group)) == 0
		}
	}
	l.Unfinished = slices.Clone(l.Unfinished)
	return &l
}

// Record writes a move in the folder, unless one of its hash slots has an unfinished one.
func (f *Fleet) Record(target int, hashSlots ...keyspace.Range) *keyspace.Move {
	m, err := keyspace.NewMove(fleetName, f.ledger.Finished, target, hashSlots...)
	if err != nil || f.locked || slices.ContainsFunc(f.ledger.Unfinished, func(other keyspace.Move) bool { return other.Overlaps(&m) }) {
		return nil
	}
	f.ledger.Unfinished = append(f.ledger.Unfinished, m)
	f.tracef("operator", "orders %v", m)
	return &m
}

// hashSlotOf returns the range that is just a key's hash slot.
func hashSlotOf(key []byte) keyspace.Range {
	return keyspace.Range{First: keyspace.HashSlot(key), Last: keyspace.HashSlot(key)}
}

// Instruct gives an order to a process of its source or its target, and calls then with the stage, if it gets one.
func (f *Fleet) Instruct(m *keyspace.Move, group int, then func(keyspace.Stage)) {
	kind, p := session.Arrival, f.leaderOrAny(f.Groups[group])
	if group == m.Source {
		kind = session.Freeze
	}
	p.world.Send(p, session.MoveOp(kind, m), timeout, func(reply Reply) {
		if reply.Stage == keyspace.Conflicting && !f.rolledBack {
			f.Fail("conflict", "%v says that %v contradicts what it knows", p, m)
		}
		then(reply.Stage)
	})
}

// attempt is one run of the operator's command for a move. It calls then whether or not that finishes it.
func (f *Fleet) attempt(m *keyspace.Move, then func()) {
	locks := f.locks
	f.Instruct(m, m.Source, func(source keyspace.Stage) {
		if f.tally["move: the source says "+cmp.Or(string(source), "nothing")]++; source != keyspace.Dropped {
			then()
			return
		}
		f.Instruct(m, m.Target, func(target keyspace.Stage) {
			if target == keyspace.Installed && !f.locked && f.locks == locks && !f.finished(m) {
				f.ledger.Finished = f.ledger.Finished.With(m.HashSlots...)
				f.ledger.Unfinished = slices.DeleteFunc(f.ledger.Unfinished, func(other keyspace.Move) bool { return other.Equal(m) })
				f.note("operator", "move: finished")
			}
			then()
		})
	})
}

func (f *Fleet) finished(m *keyspace.Move) bool {
	return !slices.ContainsFunc(f.ledger.Unfinished, func(other keyspace.Move) bool { return other.Equal(m) })
}

// Finish repeats an order until the move is on record as finished.
func (f *Fleet) Finish(m *keyspace.Move) {
	var again func()
	again = func() {
		if !f.finished(m) {
			f.attempt(m, func() { f.After(50*ms, again) })
		}
	}
	again()
	f.Await(m.String()+" is finished", func() bool { return f.finished(m) || f.rolledBack })
}

// A parcelNetwork carries batches and receipts between groups. Partitions within a group do not
// apply to it, so it can reach a leader that has been cut off.
type parcelNetwork struct {
	// BatchBytes is what the next process starts with.
	BatchBytes int
	// catch, if set, is shown each batch, and says whether it is lost.
	catch func(*courier.Batch) bool
}

var errNoReceipt = errors.New("no receipt")

// newCourier gives a process the production courier.
func (f *Fleet) newCourier(p *Process) *courier.Courier {
	return courier.New(courier.Config{
		Sessions: p.voter.LeaderSessions, Eras: p.voter.Eras, HasMarked: p.voter.HasMarked, BatchBytes: f.BatchBytes,
		Submit: func(r *voter.Request) { p.voter.Submit(p.now(), r) },
		Background: func(work, done func()) {
			f.After(f.delay(p.world), func() { work(); p.input(func(time.Duration) { done() }) })
		},
		Send: func(b *courier.Batch, done func(courier.Receipt, error)) {
			ended := false
			end := func(r courier.Receipt, err error) {
				if !ended {
					ended = true
					p.input(func(time.Duration) { done(r, err) })
				}
			}
			f.After(timeout, func() { end(courier.Receipt{}, errNoReceipt) })
			if f.catch == nil || !f.catch(b) {
				f.After(f.delay(p.world), func() { f.Deliver(b, end) })
			}
			if m := p.world.adversary; m != nil && f.rng.chance(5*m.repeat) {
				f.tally["move: a batch comes again, late"]++
				f.After(f.rng.span(ms, second, 10*second), func() { f.Deliver(b, end) })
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
	w := f.Groups[b.Move.Target]
	p := f.leaderOrAny(w)
	w.Send(p, op, timeout, func(reply Reply) {
		receipt := courier.Receipt{Stage: reply.Stage, Staged: int(reply.N)}
		receipt.Unmarked = receipt.Stage == keyspace.Installed && !p.voter.HasMarked(&b.Move)
		var err error
		if reply.Refusal != nil || w.adversary != nil && f.rng.chance(w.adversary.loss) {
			err = errNoReceipt
		}
		f.After(f.delay(w), func() { done(receipt, err) })
	})
}
