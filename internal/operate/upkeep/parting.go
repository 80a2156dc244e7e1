package upkeep

import (
	"context"
	"fmt"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

// CheckParted is a [fleet.PartingGuard].
func CheckParted(ctx context.Context, f *fleet.Config, accept func([]roster.Process) error) error {
	c := admin.NewClient(f)
	defer c.Close()
	return checkParted(ctx, c, accept)
}

func checkParted(ctx context.Context, c *admin.Client, accept func([]roster.Process) error) error {
	for _, g := range c.Look(ctx, c.Config.WitnessGroups()[:c.Config.WitnessesInUse()]...) {
		var members []roster.Process
		for _, seat := range g.Roster.Seats.All() {
			members = append(members, seat.Voter.Process)
		}
		if g.Roster.Era == 0 || accept(members) != nil {
			return fmt.Errorf("%s is not seen to have moved to witness_hosts, and until it has, a new credential would stop its groups. "+
				"Nothing has been changed. `%s` shows its voters: start or move them, and run this again", witness.GroupName(g.Number), c.StatusCommand(g.Number))
		}
	}
	return ctx.Err()
}
