package datadir

import (
	"encoding/json"
	"slices"

	"example.com/muster/internal/protocol/replica"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/storage"
)

// Reclaim frees the room that earlier attempts to join have left in use, for a process that has no subdirectory.
func (d *Dir) Reclaim() (err error) {
	d.Timer.Block(func() { err = d.Disk.Reclaim(covering(d.Disk)) })
	return err
}

// Reclaimer returns a call that does so for the present subdirectory, on any goroutine.
func (d *Dir) Reclaimer() func() error {
	own, disk := d.Own, d.Disk
	return func() error { return own.Reclaim(covering(disk)) }
}

// covering lets a log go only for one that continues it. While the older subdirectories
// are all to be set aside, only the copies that have been made since then may go, and only for a log
// of the same operator's founding. A later one, such as a restore, may have given up what they hold.
func covering(disk Disk) storage.Covers {
	return func(kept, other storage.Copy) bool {
		var keeper, owner Manifest
		if json.Unmarshal(kept.Manifest, &keeper) != nil || json.Unmarshal(other.Manifest, &owner) != nil || keeper.Trial {
			return false
		}
		r, err := replica.RosterAtEnd(kept.LogInfo)
		if err != nil || owner.Seated && keeper.Seated && !keeper.holdsASeatIn(r) {
			return false // the other may be the successor, whose owner is pruning. An older build does not fence what it prunes
		}
		return continues(r, kept.Last, other.LogInfo) && (owner.followsTheOrder(r, other) || !maySetAllAside(disk))
	}
}

// followsTheOrder reports whether this manifest's copy was made after the order to set logs aside, and so is none of those.
func (m *Manifest) followsTheOrder(r *roster.Roster, other storage.Copy) bool {
	return m.SetAside && noOperatorSince(r, other.LogInfo)
}

// noOperatorSince reports whether only automatic roll calls have led from another log's era to this roster.
func noOperatorSince(r *roster.Roster, other *storage.LogInfo) bool {
	theirs, err := replica.RosterAtEnd(other)
	return err == nil && slices.Contains(r.Foundings, theirs.Founding())
}

func (m *Manifest) holdsASeatIn(r *roster.Roster) bool {
	return slices.ContainsFunc(m.Seals, func(seal roster.Seal) bool {
		return slices.ContainsFunc(r.Seats.All(), func(s roster.Seat) bool { return s.Voter.Seal == seal.Hash() })
	})
}

func maySetAllAside(disk Disk) bool {
	found, err := disk.ReadManifests()
	return err != nil || slices.ContainsFunc(found.Manifests, func(raw []byte) bool {
		var m Manifest
		return json.Unmarshal(raw, &m) != nil || m.setsAllAside()
	})
}

// continues reports whether the log that has this roster and this end holds every entry of another log that
// can have been committed. It does if it has passed through the other's era, and came at least as far in it.
func continues(r *roster.Roster, end storage.EntryID, other *storage.LogInfo) bool {
	theirs, err := replica.RosterAtEnd(other)
	if err != nil {
		return false
	}
	for _, f := range slices.Backward(slices.Concat(r.Earlier, r.Foundings)) {
		if f == theirs.Founding() {
			return other.Last.Compare(end) <= 0
		}
		end = storage.EntryID{Term: f.LastTerm, Index: f.Index - 1}
	}
	return false
}

// Pruner returns a call that deletes the older subdirectories or sets them aside,
// on any goroutine. This process's own log must durably hold the roster and the entry.
func (d *Dir) Pruner(r roster.Roster, applied storage.EntryID) func() error {
	own, m := d.Own, d.Manifest
	return func() error {
		if !m.SetAside {
			return own.Prune(false)
		}
		return own.SetAsideUnless(func(other storage.Copy) bool {
			if other.LogInfo == nil {
				return m.UnlessContinued
			}
			var owner Manifest
			isLaterCopy := json.Unmarshal(other.Manifest, &owner) == nil && owner.followsTheOrder(&r, other)
			return continues(&r, applied, other.LogInfo) && (m.UnlessContinued || isLaterCopy)
		})
	}
}
