package voter

import (
	"example.com/muster/internal/protocol/replica"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/tuning/timers"
)

// progress is a leader's part in recording how far each voter has come. With that on two honest disks,
// a survey can tell that the other three have gone back in time, even in a witness.
//
// The record is a configuration entry, since a survey reads those without loading the sessions.
type progress struct {
	// unrecorded is set from when a round has writes until lastWrite is brought up to date.
	unrecorded bool
	// lastWrite is an index at or after the latest write. Nothing later is recorded, so an idle group logs nothing.
	lastWrite uint64
	// lastReceipt is, in a witness, the index that it had applied when it last gave one.
	lastReceipt uint64
	next        timers.Timer
}

// recordProgress logs each voter's progress now and then, if there is news. Call it after everything else
// that proposes a change, or on slow disks these records would take every turn.
func (l *leader) recordProgress() {
	p := &l.progress
	if !p.next.Over() || l.changing || l.resigning || l.transferring() {
		return
	}
	p.next = l.clock.NextProgressRecord()
	if p.unrecorded {
		p.unrecorded = false
		p.lastWrite, _ = l.entries.LastIndex()
	}
	change := roster.Change{Step: roster.Progress, Proposer: l.me.RaftID(), Vouched: l.mayVouch(), StoreLimits: l.unrecordedStoreLimits()}
	news := change.Vouched || change.StoreLimits != roster.BySlot[int64]{}
	for slot := range l.Roster.Seats.All() {
		// An entry that is not committed may yet be cut from an honest log.
		change.Reached[slot] = min(l.match(l.Roster.VoterOf(slot)), l.Applied.Index, p.lastWrite)
		news = news || change.Reached[slot] > l.Roster.Seats[slot].Reached
	}
	if news {
		l.changing = l.raft.ProposeConfChange(replica.ConfChange(&l.Roster, change)) == nil
	}
}
