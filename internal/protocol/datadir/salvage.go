package datadir

import (
	"bytes"
	"slices"

	"example.com/muster/internal/protocol/replica"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/storage"
)

// A Salvage is what a member had in memory when its disk failed. If the directory
// was deleted or swapped for an old one, this may be the only good copy.
type Salvage struct {
	*replica.Replica
	Manifest Manifest
	Audience session.Audience
	// Stored is where the data directory's log should end, at the least.
	Stored storage.EntryID
	// Unacknowledged means that it was a learner which had yet to store its first snapshot.
	Unacknowledged bool
	// saved is set once a copy has been kept, beside whatever damage was there. Only the best log must be sound then.
	saved bool
}

// intactIn reports whether a data directory still holds all that the member acknowledged.
func (s *Salvage) intactIn(c *Contents) bool {
	manifestKept := c.Holds(s.Manifest.Seal()) && (c.Seated || !s.Manifest.Seated)
	sound := c.Damage == "" || s.saved && c.Log != nil && !c.Log.Damaged
	return manifestKept && sound && c.Last.Compare(s.Stored) >= 0
}

// WriteSalvage writes the log first and the seals last, so that a salvage that
// is interrupted is never taken for a complete one.
//
// If the directory has lost no acknowledged entry, as when the disk was only full, the copy
// is deleted again. It has shown that there is room for the one that joining
// will make, and keeping it would take that room.
func (d *Dir) WriteSalvage(s *Salvage, segmentReplies uint64) error {
	if err := d.Begin(Manifest{Term: s.Manifest.Term, Seals: []roster.Seal{d.NewSeal()}, Trial: true}); err != nil {
		return err
	}
	found, err := d.ScanLogs()
	needless := err == nil && s.intactIn(&found)
	if s.Applied.Index > 0 {
		snapshot, view := s.Snapshot(segmentReplies, s.Audience)
		defer view.Close()
		record := storage.Record{Term: s.Manifest.Term, Commit: s.Applied.Index, Entries: s.Tail}
		if err := d.Own.Reset(snapshot, record); err != nil {
			return err
		}
	}
	if needless {
		d.Discard()
		return nil
	}
	if s.Unacknowledged {
		d.Discard()
		return d.Begin(s.Manifest)
	}
	if err := d.endTrial(s.Manifest); err != nil || !d.WasFull || s.saved {
		return err
	}
	// The copy stays, and may have taken the room that was made for rejoining. So try another.
	s.saved = true
	return d.WriteSalvage(s, segmentReplies)
}

// endTrial replaces a trial's manifest. That can fail with the new one in place, and another process may then have
// deleted the older log in favour of this one. So unless it is still a trial, the subdirectory is put beyond Discard.
func (d *Dir) endTrial(final Manifest) error {
	trial := binfmt.JSON(d.Manifest)
	err := d.Amend(func(m *Manifest) { *m = final })
	if err != nil {
		found, unread := d.Disk.ReadManifests()
		if unread != nil || !slices.ContainsFunc(found.Manifests, func(m []byte) bool { return bytes.Equal(m, trial) }) {
			d.Close()
		}
	}
	return err
}
