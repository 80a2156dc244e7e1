package recovery

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"example.com/muster/internal/operate/admin"
)

// A plan may count on a parcel that its source could drop at any moment: see [keyspace.Evidence.SourcesAtRisk].
// That source is then part of the plan, and is recovered first, which makes a new parcel that only the
// owner can give a receipt for. So the command can be killed at any point, and leaves nothing to be released.

// sources returns the groups that go first.
func (r *Plan) sources() (numbers []int) {
	for _, g := range r.Feasible() {
		numbers = append(numbers, g.After...)
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// settleSources leaves out each group whose source is left out. Then it removes
// the sources that no group needs any more, unless they are among the first few, which were asked for.
func (r *Plan) settleSources(asked int) {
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
		added := slices.DeleteFunc(slices.Clone(r.Groups[asked:]), func(g GroupPlan) bool { return !slices.Contains(sources, g.Group) })
		r.Groups = append(r.Groups[:asked], added...)
	}
}

// awaitOwners leaves out each group that would give a receipt for an old parcel while the
// present owner of its hash slots is silent. Only that owner can show that the parcel is not the only copy.
func (r *Plan) awaitOwners() {
	for i := range r.Groups {
		if g := &r.Groups[i]; g.Obstacle == nil {
			g.Obstacle = checkOwnersHeard(r.Ownership, g.Group)
		}
	}
}

func checkOwnersHeard(r *admin.Ownership, target int) error {
	for _, source := range slices.Sorted(maps.Keys(r.Holdings)) {
		h := r.Holdings[source]
		for _, parcel := range h.Moves {
			if parcel.Source != source || parcel.Target != target || !r.Unsalvaged.HasFinished(&parcel) {
				continue
			}
			for _, hashSlots := range parcel.HashSlots {
				for _, owned := range r.Unsalvaged.Finished.Within(hashSlots) {
					if owned.Group != target && owned.Group < len(r.Groups) && r.Holdings[owned.Group] == nil && h.SessionsIn(owned) > 0 {
						return fmt.Errorf("group %d would then drop what may be the only copy of hash slots %d-%d, with %s. Their owner, group %d, could not be asked. "+
							"Start its five voters on this build, on empty disks if theirs are lost, and plan again",
							source, owned.First, owned.Last, admin.Count(h.SessionsIn(owned), "session"), owned.Group)
					}
				}
			}
		}
	}
	return nil
}

// checkKept returns an error unless a source has taken up its old copies. One that
// had no leader may have come back by itself during its roll call, and so without them.
func checkKept(ctx context.Context, c *admin.Client, r *admin.Ownership, g GroupPlan) error {
	h, _ := c.HearQuorum(ctx, c.Look(ctx, g.Group)[0])
	for h == nil && admin.Pause(ctx, admin.PollEvery) {
		h, _ = c.HearQuorum(ctx, c.Look(ctx, g.Group)[0])
	}
	if h == nil || h.Check() != nil || !h.HasKept(g.Kept, r.Finished.FirstGroups()) {
		return fmt.Errorf("group %d does not show that it has kept its old copy of hash slots", g.Group)
	}
	return nil
}
