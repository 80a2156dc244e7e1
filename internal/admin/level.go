package admin

import (
	"errors"
	"fmt"
)

// moveAndRestoreLevel is the feature level that added moves and restores.
const moveAndRestoreLevel = 2

var errNotUpgraded = errors.New("upgrade every voter first, and restart any that runs with --feature-level or MUSTER_FEATURE_LEVEL without it")

// checkUpgraded returns an error if a slot's process could not take part in a move or a restore.
// The voters would refuse too, but only after the command had rewritten fleet.toml or emptied a group.
func checkUpgraded(groups []*Group) error {
	for _, g := range groups {
		for _, p := range g.Slots {
			if p.status != nil && p.status.FeatureLevel < moveAndRestoreLevel {
				return fmt.Errorf("this needs feature level %d, which slot %d of group %d lacks: %w", moveAndRestoreLevel, p.Slot, g.Number, errNotUpgraded)
			}
		}
	}
	return nil
}
