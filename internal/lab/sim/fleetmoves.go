package sim

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"time"

	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/serve/courier"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// Record writes a move in the folder, unless one of its hash slots has an unfinished one, or its source is out of line. It returns the signed order.
func (f *Fleet) Record(target int, hashSlots ...keyspace.Range) *keyspace.Move {
	return f.record(f.Folder, target, hashSlots...)
}

func (f *Fleet) record(folder *Folder, target int, hashSlots ...keyspace.Range) *keyspace.Move {
	l := &folder.ledger
	m, err := keyspace.NewMove(fleetName, l.Finished, target, hashSlots...)
	overlaps := func(other keyspace.Move) bool { return other.Overlaps(&m) }
	if err != nil || folder.locked || folder.outOfLine[m.Source] || slices.ContainsFunc(l.Unfinished, overlaps) {
		return nil
	}
	l.Unfinished, f.ordered = append(l.Unfinished, m), append(f.ordered, m)
	f.contradicted = slices.DeleteFunc(f.contradicted, func(earlier keyspace.Move) bool { return earlier.Equal(&m) })
	f.tracef("operator", "orders %v", withEpochs(m))
	return l.Order(m, operatorKey)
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
	order := &overtakenOrder{move: m}
	if kind == session.Freeze && slices.ContainsFunc(f.contradicted, func(other keyspace.Move) bool { return other.Equal(m) }) {
		f.overtaken = append(f.overtaken, order)
	}
	p.world.Send(p, session.MoveOp(kind, m), timeout, func(reply Reply) {
		f.overtaken = slices.DeleteFunc(f.overtaken, func(other *overtakenOrder) bool { return other == order })
		if reply.Stage == keyspace.Conflicting && !f.rolledBack && !order.mayBeRefused && !f.mayContradict(p.world, m) {
			f.Fail("conflict", "%v says that %v contradicts what it knows", p, withEpochs(*m))
		}
		then(reply.Stage)
	})
}

// An overtakenOrder is a late copy of an order that a plan has since contradicted.
type overtakenOrder struct {
	move *keyspace.Move
	// mayBeRefused is set if its source's map contradicted it when it was committed, and it changed nothing.
	mayBeRefused bool
}

// judgeOvertaken looks at the entry that holds such an order. It must be called before the entry's moves are noted.
func (f *Fleet) judgeOvertaken(w *World, entry []byte, sessions *session.Store) {
	before, known := f.owners[w]
	now := keyspace.Even(f.hints.FirstGroups())
	if o := sessions.Ownership(); o != nil {
		now = o.Map
	}
	f.owners[w] = now
	for _, order := range f.overtaken {
		m := order.move
		if !known || m.Source != w.group || !bytes.Contains(entry, m.Encode()) {
			continue
		}
		isOfOrder := func(t session.Transit) bool { return t.Move.Equal(m) }
		unchanged := slices.ContainsFunc(f.transits[w], isOfOrder) == slices.ContainsFunc(sessions.Transits(), isOfOrder)
		canBegin, isOver := true, true
		for _, ordered := range m.HashSlots {
			unchanged = unchanged && slices.Equal(before.Within(ordered), now.Within(ordered))
			for _, r := range before.Within(ordered) {
				canBegin = canBegin && r.Group == m.Source && r.Epoch+1 == ordered.Epoch
				isOver = isOver && (r.Epoch > ordered.Epoch || r.Epoch == ordered.Epoch && r.Group == ordered.Group)
			}
		}
		order.mayBeRefused = order.mayBeRefused || unchanged && !canBegin && !isOver
	}
}

// mayContradict reports whether a group has a reason to say that an order contradicts what it knows.
// Another operator, or a recover, may have ordered one of its hash slots away at the same epoch.
// Or the group has been recovered with one folder, and the order is from another that is ahead.
// Or a plan has counted on its parcel, and it has yet to unpack that.
func (f *Fleet) mayContradict(w *World, m *keyspace.Move) bool {
	if f.countedOn[w.group] && m.Source == w.group && slices.ContainsFunc(f.transits[w], func(t session.Transit) bool { return t.Move.Overlaps(m) }) {
		return true
	}
	rivalled := slices.ContainsFunc(f.ordered, func(other keyspace.Move) bool { return areRivals(m, &other) })
	destroyed := w.disasters > 0
	if destroyed && m.Source == w.group && slices.ContainsFunc(f.bypassed, func(other keyspace.Move) bool { return other.Equal(m) }) {
		return true // a late copy of an order that no folder has any more, whose hash slots its plan gave to the target
	}
	return rivalled && (f.astray || destroyed) || f.astray && destroyed
}

func areRivals(a, b *keyspace.Move) bool {
	return !a.Equal(b) && slices.ContainsFunc(a.HashSlots, func(r keyspace.Range) bool {
		return slices.ContainsFunc(b.HashSlots, func(other keyspace.Range) bool {
			return r.Epoch == other.Epoch && r.First <= other.Last && other.First <= r.Last
		})
	})
}

// attempt is one run of the operator's command for a move. It calls then whether or not that finishes it.
func (f *Fleet) attempt(folder *Folder, m *keyspace.Move, then func()) {
	locks := folder.locks
	m = folder.ledger.Order(*m, operatorKey)
	f.Instruct(m, m.Source, func(source keyspace.Stage) {
		if f.tally["move: the source says "+cmp.Or(string(source), "nothing")]++; source != keyspace.Dropped {
			then()
			return
		}
		f.Instruct(m, m.Target, func(target keyspace.Stage) {
			if target == keyspace.Installed && !folder.locked && folder.locks == locks && folder.ledger.IsUnfinished(m) {
				folder.ledger.Finish(m)
				f.note("operator", "move: finished")
			}
			then()
		})
	})
}

func (f *Fleet) finished(m *keyspace.Move) bool { return !f.ledger.IsUnfinished(m) }

// Finish repeats an order until the move is on record as finished.
func (f *Fleet) Finish(m *keyspace.Move) {
	var again func()
	again = func() {
		if !f.finished(m) {
			f.attempt(f.Folder, m, func() { f.After(50*ms, again) })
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
	// holdReceipt, if set, is shown each receipt, and says whether it will deliver that itself.
	holdReceipt func(r courier.Receipt, deliver func()) bool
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
	w := f.Groups[b.Move.Target]
	p := f.leaderOrAny(w)
	w.Send(p, op, timeout, func(reply Reply) {
		receipt := courier.Receipt{Stage: reply.Stage, Staged: int(reply.N)}
		receipt.Unmarked = receipt.Stage == keyspace.Installed && !p.voter.HasMarked(&b.Move)
		var err error
		if reply.Refusal != nil || w.adversary != nil && f.rng.chance(w.adversary.loss) {
			err = errNoReceipt
		}
		if deliver := func() { done(receipt, err) }; f.holdReceipt == nil || !f.holdReceipt(receipt, deliver) {
			f.After(f.delay(w), deliver)
		}
	})
}

// deliverEvents lends a hash slot to each group that a recover has left with events and without one, as a resize does.
func (f *Fleet) deliverEvents() {
	for _, w := range f.Groups {
		if f.clients.excused || len(f.ledger.Finished.RangesOf(w.group)) > 0 {
			continue
		}
		var first, end uint64
		w.Await("an emptied group has a leader", func() bool {
			leader := w.Leader()
			if leader == nil || leader.voter.LeaderSessions() == nil {
				return false
			}
			first, end = leader.voter.Sessions().Events()
			return true
		})
		if lender := f.ledger.Finished.Owner(0); first < end {
			f.note("operator", "move: a hash slot is lent, for events")
			f.Finish(f.Record(w.group, keyspace.Range{}))
			f.hints = f.ledger.Finished
			f.drainEvents()
			f.Finish(f.Record(lender, keyspace.Range{}))
			f.hints = f.ledger.Finished
		}
	}
}
