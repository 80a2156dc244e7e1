package voter

import (
	"bytes"
	"cmp"
	"math"

	"example.com/muster/internal/roster"
	"example.com/muster/internal/storage"
)

// A salvage is what a node knew when its disk failed it. If the directory was
// deleted or swapped for an old one, this may be the only good copy.
type salvage struct {
	*replica
	note note
	// stored is where the data directory's log should end, at the least.
	stored storage.Position
}

// intactIn reports whether a data directory still holds all that the node acknowledged.
func (s *salvage) intactIn(h *Holding) bool {
	notesKept := h.holds(s.note.newest()) && (h.Seated || !s.note.Seated)
	return notesKept && h.Damage == "" && h.Last.Compare(s.stored) >= 0
}

// diskFailed ends the incarnation. Local checks may take authority away, and never grant it.
func (v *Voter) diskFailed(err error) {
	v.log.Error("giving up this incarnation: its storage cannot be trusted", "error", err)
	v.counters.DiskFailures++
	v.diskWasFull = v.diskWasFull || storage.IsFull(err)
	if n := v.node; n != nil {
		n.pump()
		if n.running() {
			v.claimant.salvage = n.salvage()
		}
	}
	v.becomeClaimant()
	v.claimant.trouble, v.claimant.nextAsk = err, v.now+v.timing.Retry
}

func (n *node) salvage() *salvage {
	s := &salvage{replica: n.replica, note: n.note, stored: cmp.Or(n.journal.durable, n.journal.found)}
	s.note.Term = max(s.note.Term, n.term)
	if last, _ := n.entries.LastIndex(); last > n.applied.Index {
		var err error
		s.tail, err = n.entries.Entries(n.applied.Index+1, last+1, math.MaxUint64)
		must(err)
	}
	return s
}

// roomForNotes is enough for the subdirectories of a claim, a promise and a join.
const roomForNotes = 64 << 10

// checkRoom writes and deletes a padded note. A process with room to claim and
// none to promise would spoil every roll call, and never say that it needs space.
func (v *Voter) checkRoom() (err error) {
	v.block(func() {
		var trial *storage.Own
		if trial, err = v.cfg.Disk.Begin(append(encode(note{}), bytes.Repeat([]byte{' '}, roomForNotes)...)); err == nil {
			trial.Discard()
		}
	})
	return err
}

// writeSalvage writes the log first and the seals last, so that a salvage cut
// short never passes for the whole.
//
// If the directory has lost nothing, as when the disk was only full, the copy
// is deleted again. It has shown that there is room for the one that joining
// will make, and keeping it would take that room.
func (v *Voter) writeSalvage(s *salvage) error {
	if err := v.begin(note{Term: s.note.Term, Seals: []roster.Seal{v.newSeal()}}); err != nil {
		return err
	}
	held, err := v.look()
	needless := err == nil && s.intactIn(&held)
	if s.applied.Index > 0 {
		snapshot, view := s.snapshot(v.limits)
		defer view.Close()
		record := storage.Record{Term: s.note.Term, Commit: s.applied.Index, Entries: s.tail}
		if err := v.own.Reset(snapshot, record); err != nil {
			return err
		}
	}
	if needless {
		v.discardOwn()
		return nil
	}
	return v.amend(func(n *note) { *n = s.note })
}
