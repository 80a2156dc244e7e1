package upkeep

import (
	"context"
	"fmt"
	"slices"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
)

// CheckHeirsIdle is a [fleet.HeirsGuard]. It refuses if one of the heirs holds its slot, or may be about to.
func CheckHeirsIdle(ctx context.Context, f *fleet.Config, voters []fleet.Voter) error {
	c := admin.NewClient(f)
	defer c.Close()
	return checkHeirsIdle(ctx, c, voters)
}

func checkHeirsIdle(ctx context.Context, c *admin.Client, voters []fleet.Voter) error {
	var numbers []int
	for _, v := range voters {
		numbers = append(numbers, v.Group)
	}
	for _, g := range c.LookGently(ctx, slices.Compact(numbers)) {
		for _, v := range voters {
			if v.Group != g.Number {
				continue
			}
			seat, heir, home := g.Roster.Seats[v.Slot], c.Config.Heir(v), fleet.HostOf(c.Config.Addr(v.Group, v.Slot))
			runsAt := func(addr string) bool {
				return slices.ContainsFunc(g.Running(), func(p admin.Process) bool { return p.Addr == addr })
			}
			// A slot's last home may have become its heir's address, and its superseded process may still run there.
			standsAlone := runsAt(heir) && !slices.ContainsFunc(c.Config.Homes(v), runsAt)
			if seat.Voter.Addr == heir || seat.Learner.Addr == heir || standsAlone {
				return fmt.Errorf("%v has passed from %s to its heir at %s, which this change would drop, so nothing has been published. "+
					"First run `%s`; or if that host is gone for good, `%s`",
					v, home, heir, c.Command("site return", "%s", home), c.Command("host remove", "%s --gone", home))
			}
		}
	}
	return ctx.Err()
}
