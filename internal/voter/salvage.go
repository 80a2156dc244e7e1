package voter

import (
	"example.com/muster/internal/replica"
	"example.com/muster/internal/roster"
	"example.com/muster/internal/storage"
)

// A salvage is what a member had in memory when its disk failed. If the directory
// was deleted or swapped for an old one, this may be the only good copy.
type salvage struct {
	*replica.Replica
	manifest manifest
	// stored is where the data directory's log should end, at the least.
	stored storage.Position
	// unacknowledged means that it was a learner which had yet to store its first snapshot.
	unacknowledged bool
}

// intactIn reports whether a data directory still holds all that the member acknowledged.
func (s *salvage) intactIn(c *contents) bool {
	manifestKept := c.Holds(s.manifest.seal()) && (c.Seated || !s.manifest.Seated)
	return manifestKept && c.Damage == "" && c.Last.Compare(s.stored) >= 0
}

// writeSalvage writes the log first and the seals last, so that a salvage that
// is interrupted is never taken for a complete one.
//
// If the directory has lost no acknowledged entry, as when the disk was only full, the copy
// is deleted again. It has shown that there is room for the one that joining
// will make, and keeping it would take that room.
func (d *dataDir) writeSalvage(s *salvage) error {
	if err := d.begin(manifest{Term: s.manifest.Term, Seals: []roster.Seal{d.newSeal()}}); err != nil {
		return err
	}
	found, err := d.scanLogs()
	needless := err == nil && s.intactIn(&found)
	if s.Applied.Index > 0 {
		snapshot, view := s.Snapshot(d.cfg.Limits.SegmentReplies)
		defer view.Close()
		record := storage.Record{Term: s.manifest.Term, Commit: s.Applied.Index, Entries: s.Tail}
		if err := d.own.Reset(snapshot, record); err != nil {
			return err
		}
	}
	if needless {
		d.discard()
		return nil
	}
	if s.unacknowledged {
		d.discard()
		return d.begin(s.manifest)
	}
	return d.amend(func(m *manifest) { *m = s.manifest })
}
