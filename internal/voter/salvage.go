package voter

import (
	"math"

	"example.com/muster/internal/roster"
	"example.com/muster/internal/storage"
)

// A salvage is what a node knew when its disk failed it. If the directory was
// deleted or swapped for an old one, this may be the only good copy.
type salvage struct {
	*replica
	note note
}

// diskFailed ends the incarnation. Local checks may take authority away, and never grant it.
func (v *Voter) diskFailed(err error) {
	v.log.Error("giving up this incarnation: its storage cannot be trusted", "error", err)
	v.counters.DiskFailures++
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
	s := &salvage{replica: n.replica, note: n.note}
	s.note.Term = max(s.note.Term, n.term)
	if last, _ := n.entries.LastIndex(); last > n.applied.Index {
		var err error
		s.tail, err = n.entries.Entries(n.applied.Index+1, last+1, math.MaxUint64)
		must(err)
	}
	return s
}

// writeSalvage writes the log first and the seals last, so that a salvage cut
// short never passes for the whole.
func (v *Voter) writeSalvage(s *salvage) error {
	if err := v.begin(note{Term: s.note.Term, Seals: []roster.Seal{v.newSeal()}}); err != nil {
		return err
	}
	if s.applied.Index > 0 {
		snapshot, view := s.snapshot(v.limits)
		defer view.Close()
		record := storage.Record{Term: s.note.Term, Commit: s.applied.Index, Entries: s.tail}
		if err := v.own.Reset(snapshot, record); err != nil {
			return err
		}
	}
	return v.amend(func(n *note) { *n = s.note })
}
