package voter

import (
	"encoding/binary"
	"time"

	"example.com/muster/internal/protocol/datadir"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/replica"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/storage"
	"example.com/muster/internal/store/witness"
)

// A founding is the entry that a promiser has been told to make.
type founding struct {
	*env
	*message.BeginEra
	id       roster.FoundingID
	order    *orders.Order // nil in an automatic roll call, and in a migration
	takeover *takeover     // nil unless the group has witnesses
	pieces   [][]byte      // of the sessions that the order has salvaged
}

func newFounding(e *env, b *message.BeginEra, log *datadir.Contents, order *orders.Order, salvaged [][]byte) *founding {
	f := &founding{env: e, BeginEra: b, order: order, pieces: salvaged}
	e.fillRandom(f.id[:])
	f.takeover = newTakeover(e, witness.Founding{Era: b.Term, ID: f.id}, b.FirstZoneNeeds, log, order)
	if order.Migrates() {
		f.order = nil
	}
	return f
}

// apply begins the era on a log, with all that the order asks for. It reports whether that gave up sessions which the log holds.
func (f *founding) apply(state *replica.Replica) (gaveUp bool) {
	ownCeiling, mayLog := state.Sessions.LossCeiling(), state.Roster.Level >= replica.KeepLevel // before its level rises
	if f.order.Accounts() && !state.MayHideLoss() {
		state.Roster.AccountedEra = f.Term
		state.Roster.BeganAccounted = state.Roster.BeganAccounted || len(state.Roster.Foundings) == 0
	}
	if f.order != nil {
		state.KeepHorizon(f.order.DatedIDs, f.order.Horizon)
	}
	wall := f.latestDate()
	state.Found(f.id, f.Term, f.order != nil, f.Voters, wall)
	state.Sessions.RaiseLevel(foundingLevel(f.order, f.Voters))
	recovers := f.order != nil && f.order.Kind == orders.Recover
	notesLoss := (f.order.Restores() || recovers && !f.order.Lossless) && f.takeover != nil
	state.RecordLevel()
	if witness.Is(f.cfg.Group) && f.Last == (storage.EntryID{}) {
		f.fillRandom(state.TailKey[:]) // a later pass would be unknown to the forks of earlier disks
		state.Roster.Rebuilt = recovers
	}
	if recovers && len(f.order.EndsErasUpTo) > 0 {
		state.Roster.GivenUp = roster.GivenUp{Before: f.Term, Owners: f.order.EndsErasUpTo}
	}
	var witnessed witness.Ceilings
	if f.takeover != nil {
		f.takeover.enlist(state)
		witnessed = f.takeover.Set.Ceilings
	}
	if f.order != nil {
		// These records never saw the consumers of another formation.
		whole := (!f.order.Restores() || f.order.InPlace) && f.takeover != nil && f.takeover.Set.Whole() && f.takeover.Set.Noted && len(f.takeover.Set.Silent) == 0
		state.Sessions.AccountForConsumers(ownCeiling, witnessed.Restores, f.takeover.consumers(), f.order.Restores() || notesLoss, whole)
	}
	if f.order.Restores() || notesLoss {
		state.Sessions.NumberRestore(witnessed.Restores, binary.LittleEndian.Uint64(f.id[:]))
	}
	if recovers || f.order.Restores() {
		state.LeapIfAhead(wall)
	}
	if recovers {
		state.Sessions.RenumberEvents()
	}
	if recovers && f.order.Lossless && f.takeover != nil && f.takeover.Set.IsRetired() {
		state.Sessions.AbandonRestore()
	}
	if recovers && !f.order.Lossless {
		state.Sessions.ReportLostEvents()
	}
	if witness.Is(f.cfg.Group) && recovers && f.order.DoubtsRecords {
		state.DoubtRecords()
	} else if witness.Is(f.cfg.Group) && f.order != nil && !(recovers && f.order.Lossless) {
		state.ForgetRecords()
	} else if f.order != nil && f.order.Lossy {
		state.Sessions.CloseAliases(f.cfg.Group, f.Term, binary.LittleEndian.Uint64(f.id[:]))
		state.RecordLevel()
	}
	if f.order == nil && (f.takeover == nil || f.takeover.isRoutine()) && mayLog {
		state.LogFounding()
		return false
	}
	return f.takeover != nil && f.takeover.adoptHoldings(state, f.pieces)
}

// latestDate is the promisers' date, or the one by which the order's horizon was set if that is later.
// Where clocks stand in for a lost record, a few slow ones must not lower the fences.
func (f *founding) latestDate() time.Time {
	date := f.Date()
	if f.order != nil && f.order.HorizonDate().After(date) {
		return f.order.HorizonDate()
	}
	return date
}
