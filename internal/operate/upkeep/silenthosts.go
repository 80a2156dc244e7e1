package upkeep

import (
	"context"
	"fmt"
	"slices"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
)

// CheckHostsAnswer returns an error if a grow would add a voter to a host whose voters are all silent.
// A host that has none yet cannot be asked, since it starts only once the grow has written its join file.
func CheckHostsAnswer(ctx context.Context, c *admin.Client, next *fleet.Config) error {
	answers := map[string]bool{}
	for _, g := range c.LookTwice(ctx) {
		for slot, p := range g.Slots {
			host := fleet.HostOf(c.Config.Addr(g.Number, slot))
			answers[host] = answers[host] || p.Runs() && !g.IsInherited(c.Config, slot)
		}
	}
	for _, addr := range slices.Concat(next.Voters[c.Config.Groups:next.Groups]...) {
		if answered, asked := answers[fleet.HostOf(addr)]; asked && !answered {
			return fmt.Errorf("no voter on %s answers, and the new groups would have voters there. Start that host, or if it is dead for good, "+
				"run `%s`. Nothing has been changed", fleet.HostOf(addr), c.Command("host remove", "%s --gone", fleet.HostOf(addr)))
		}
	}
	return ctx.Err()
}
