package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"example.com/muster/internal/config/fleet"
)

// CheckHostsAnswer returns an error if a grow would add a voter to a host whose voters are all silent.
// A host that has none yet cannot be asked, since it starts only once the grow has written its join file.
func (c *Client) CheckHostsAnswer(ctx context.Context, next *fleet.Config) error {
	answers := map[string]bool{}
	for _, g := range c.lookTwice(ctx) {
		for slot, p := range g.Slots {
			host := fleet.HostOf(c.fleet.Addr(g.Number, slot))
			answers[host] = answers[host] || p.runs()
		}
	}
	for _, addr := range slices.Concat(next.Voters[c.fleet.Groups:next.Groups]...) {
		if answered, asked := answers[fleet.HostOf(addr)]; asked && !answered {
			return fmt.Errorf("no voter on %s answers, and the new groups would have voters there. Start that host, or if it is dead for good, "+
				"run `%s`. Nothing has been changed", fleet.HostOf(addr), c.Command("host remove", "%s --gone", fleet.HostOf(addr)))
		}
	}
	return ctx.Err()
}

// revocations is made only while a host that has been called dead still has its keys.
func (in *inspection) revocations() (Result, []Problem) {
	hosts := in.fleet.Gone()
	if len(hosts) == 0 {
		return notMade, nil
	}
	return Failed, []Problem{{
		Group: WholeFleet, Health: Degraded,
		What:    fmt.Sprintf("The removal of %s has not finished, so the keys on those disks are still good", FirstFew(hosts)),
		Advice:  "Unless that command is still running, run it again once every group serves:",
		Command: in.Command("host remove", "%s --gone", strings.Join(hosts, " ")),
	}}
}
