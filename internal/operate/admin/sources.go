package admin

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"example.com/muster/internal/store/keyspace"
)

// A plan may count on a parcel that its source could drop at any moment: see [keyspace.Evidence.SourcesAtRisk].
// That source is then part of the plan, and is recovered first, which makes a new parcel that only the
// owner can give a receipt for. So the command can be killed at any point, and leaves nothing to be released.

// sources returns the groups that go first.
func (r *Recovery) sources() (numbers []int) {
	for _, g := range r.Feasible() {
		numbers = append(numbers, g.After...)
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// settleSources leaves out each group whose source is left out. Then it removes
// the sources that no group needs any more, unless they are among the first few, which were asked for.
func (r *Recovery) settleSources(asked int) {
	for range r.Groups { // a source may have a source
		for _, source := range r.Groups {
			for i := range r.Groups {
				if g := &r.Groups[i]; g.Obstacle == nil && source.Obstacle != nil && slices.Contains(g.After, source.Group) {
					g.Obstacle = fmt.Errorf("group %d could drop the only copy of some hash slots, so it must be recovered first, "+
						"but cannot be yet: %w", source.Group, source.Obstacle)
				}
			}
		}
	}
	for range slices.Clone(r.Groups[asked:]) {
		sources := r.sources()
		added := slices.DeleteFunc(slices.Clone(r.Groups[asked:]), func(g GroupRecovery) bool { return !slices.Contains(sources, g.Group) })
		r.Groups = append(r.Groups[:asked], added...)
	}
}

// refuseToGiveUpCopies leaves out each group whose recovery would give up the latest copy of some sessions,
// only because the group that has them is below the feature level at which it could keep them.
func (r *Recovery) refuseToGiveUpCopies() {
	upgraded := r.record.Salvage(r.record.Ledger, func(int, int) bool { return true })
	for _, source := range r.record.groups {
		h := r.record.Holdings[source.Number]
		if h == nil || r.record.canKeep(source.Number) {
			continue
		}
		for _, old := range upgraded.OldCopies(h) {
			for i := range r.Groups {
				if g := &r.Groups[i]; g.Obstacle == nil && h.SessionsIn(old) > 0 && r.record.wouldGiveUp(g.Group, h, old) {
					g.Obstacle = fmt.Errorf("that would give up the latest copy of hash slots %d-%d, with %s. Group %d has it, and can keep it only at feature level %d. "+
						"Restart its voters, and those of any other group that owns these hash slots, on this build, "+
						"without --feature-level or MUSTER_FEATURE_LEVEL, and plan again. Those groups then cannot be rolled back",
						old.First, old.Last, Count(h.SessionsIn(old), "session"), h.Group, salvageLevel)
				}
			}
		}
	}
}

// awaitOwners leaves out each group that would give a receipt for an old parcel while the
// present owner of its hash slots is silent. Only that owner can show that the parcel is not the only copy.
func (r *Recovery) awaitOwners() {
	for i := range r.Groups {
		if g := &r.Groups[i]; g.Obstacle == nil {
			g.Obstacle = r.record.checkOwnersHeard(g.Group)
		}
	}
}

func (r *record) checkOwnersHeard(target int) error {
	for _, source := range slices.Sorted(maps.Keys(r.Holdings)) {
		h := r.Holdings[source]
		for _, parcel := range h.Moves {
			if parcel.Source != source || parcel.Target != target || !r.unsalvaged.HasFinished(&parcel) {
				continue
			}
			for _, hashSlots := range parcel.HashSlots {
				for _, owned := range r.unsalvaged.Finished.Within(hashSlots) {
					if owned.Group != target && owned.Group < len(r.groups) && r.Holdings[owned.Group] == nil && h.SessionsIn(owned) > 0 {
						return fmt.Errorf("group %d would then drop what may be the only copy of hash slots %d-%d, with %s. Their owner, group %d, could not be asked. "+
							"Start its five voters on this build, on empty disks if theirs are lost, and plan again",
							source, owned.First, owned.Last, Count(h.SessionsIn(owned), "session"), owned.Group)
					}
				}
			}
		}
	}
	return nil
}

// wouldGiveUp reports whether a group's recovery would be the end of an old copy that h has and does not keep.
// The group would delete it, go on without it, or give a receipt for the parcel that it is in.
func (r *record) wouldGiveUp(group int, h *keyspace.Holding, old keyspace.Range) bool {
	owns := func(owned keyspace.Range) bool { return owned.Group == group }
	awaitsReceipt := func(parcel keyspace.Move) bool {
		return parcel.Target == group && parcel.Overlaps(&keyspace.Move{HashSlots: []keyspace.Range{old}})
	}
	return group == h.Group || slices.ContainsFunc(h.Moves, awaitsReceipt) ||
		slices.ContainsFunc(slices.Concat(r.Finished.Within(old), r.Ordered().Within(old)), owns)
}

// checkKept returns an error unless a source has taken up its old copies. One that
// had no leader may have come back by itself during its roll call, and so without them.
func (c *Client) checkKept(ctx context.Context, r *record, g GroupRecovery) error {
	h, _ := c.hearQuorum(ctx, c.Look(ctx, g.Group)[0])
	for h == nil && pause(ctx, pollEvery) {
		h, _ = c.hearQuorum(ctx, c.Look(ctx, g.Group)[0])
	}
	if h == nil || h.Check() != nil || !h.HasKept(g.Kept, r.Finished.FirstGroups()) {
		return fmt.Errorf("group %d does not show that it has kept its old copy of hash slots", g.Group)
	}
	return nil
}
