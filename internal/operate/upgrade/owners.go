package upgrade

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/keyspace"
)

// owners is what the groups say of their hash slots. The witnesses' records will begin from that, so it must give each one owner.
type owners struct {
	client   *admin.Client
	mu       sync.Mutex
	holdings map[int]*keyspace.Holding
	// finished has the moves that are known to have ended.
	finished keyspace.Map
	// partial means that some groups are left out, so that a hash slot may have no owner.
	partial bool
}

func (u *Upgrade) newOwners() *owners {
	return &owners{client: u.Client, holdings: map[int]*keyspace.Holding{}, finished: keyspace.Even(u.Config.FirstGroups), partial: len(u.Without) > 0}
}

func (o *owners) hearLeader(ctx context.Context, g *admin.Group) error {
	h := &keyspace.Holding{Group: g.Number}
	if g.Health != admin.Unformed {
		if g.Leader() == nil {
			return fmt.Errorf("group %d has no leader", g.Number)
		}
		if err := o.client.Ask(ctx, admin.AskTimeout, g.Number, g.Leader().Addr, adminapi.HoldingPath, nil, h); err != nil {
			return err
		}
	}
	return o.add(g.Number, h)
}

func (o *owners) add(group int, h *keyspace.Holding) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.holdings[group] = h
	return h.Check()
}

// A claim is a group's word that it has a hash slot's sessions, as of an epoch.
type claim struct {
	group int
	epoch uint32
	// frozen means that they are in a parcel, which brings the next epoch.
	frozen bool
}

func (o *owners) check() error {
	claims, latest := make([][]claim, keyspace.HashSlots), o.finished
	add := func(r keyspace.Range, c claim) {
		for hashSlot := r.First; hashSlot <= r.Last; hashSlot++ {
			// A parcel counts for nothing once it has arrived, or while its source has yet to freeze it.
			outweighs := func(other claim) bool { return other.epoch > c.epoch || other.group == c.group }
			if !c.frozen || !slices.ContainsFunc(claims[hashSlot], outweighs) {
				claims[hashSlot] = append(claims[hashSlot], c)
			}
		}
	}
	groups := slices.Sorted(maps.Keys(o.holdings))
	for _, group := range groups {
		h := o.holdings[group]
		latest = latest.With(h.Moved...)
		for _, r := range h.Map(o.finished.FirstGroups()).RangesOf(group) {
			add(r, claim{group, r.Epoch, false})
		}
	}
	for _, group := range groups {
		for _, m := range o.holdings[group].Moves {
			for _, r := range m.HashSlots {
				if m.Source == group {
					add(r, claim{group, r.Epoch - 1, true})
				}
			}
		}
	}
	for hashSlot, cs := range claims {
		switch {
		case len(cs) > 1:
			return fmt.Errorf("groups %d and %d both have hash slot %d, so one has been rolled back past a move", cs[0].group, cs[1].group, hashSlot)
		case len(cs) == 0 && !o.partial:
			return fmt.Errorf("no group has hash slot %d: group %d should, so it has been rolled back, or fleet.toml lacks it", hashSlot, latest.Owner(hashSlot))
		case len(cs) == 0:
		case cs[0].epoch < o.finished.Epoch(hashSlot) || !cs[0].frozen && cs[0].epoch < latest.Epoch(hashSlot):
			return fmt.Errorf("group %d has hash slot %d as it was before a move to group %d, so it has been rolled back", cs[0].group, hashSlot, latest.Owner(hashSlot))
		}
	}
	return nil
}

// steadily repeats a check for a moment, since the groups do not answer at one instant, and one may be electing.
func (u *Upgrade) steadily(ctx context.Context, check func() error) error {
	return admin.Insist(ctx, check)
}

// finishedMoves reads the earlier releases' record of moves, both in the folder and in its bundle.
func finishedMoves(f *fleet.Config) (keyspace.Map, error) {
	const name = "moves.json"
	finished := keyspace.Even(f.FirstGroups)
	text, err := os.ReadFile(filepath.Join(f.Dir, name))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return finished, err
	}
	texts := [][]byte{text}
	if b := f.Bundle(); b != nil {
		texts = append(texts, b.File(name))
	}
	for _, text := range texts {
		var record struct {
			Finished struct{ Moved []keyspace.Range }
		}
		if len(text) > 0 && (json.Unmarshal(text, &record) != nil || keyspace.CheckRanges(record.Finished.Moved) != nil) {
			return finished, fmt.Errorf("%s is damaged: put back a copy, or else delete it", filepath.Join(f.Dir, name))
		}
		finished = finished.With(record.Finished.Moved...)
	}
	return finished, nil
}
