package upkeep

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/keyspace"
)

// StillNeeded takes some voters of one group, which run on a host where this client's fleet.toml puts them, and which
// a later reading of that file leaves out. It returns why each must go on running, and omits those that may stop.
//
// A file can be old or wrong, so it is never reason enough. A voter may stop only if another process serves in
// its slot, if it only stands by, or if its group is retired and holds neither a hash slot nor a parcel.
func StillNeeded(
	ctx context.Context, c *admin.Client, latest *fleet.Config, host string, voters ...fleet.Voter,
) map[fleet.Voter]error {
	g := c.Look(ctx, voters[0].Group)[0]
	var why error
	switch {
	case g.Number < latest.Groups:
		why = errors.New("it keeps its slot until `muster replace` gives that to the process at its new address")
	case g.Number < len(latest.Voters):
		why = checkEmpty(ctx, c, g)
	default: // a shrink keeps the rows of the groups that it retires
		why = errors.New("the file is from before its group was added: put the latest fleet.toml back")
	}
	needed := map[fleet.Voter]error{}
	for _, v := range voters {
		home, occupant := c.Config.AddrOn(v, host), g.Slots[v.Slot]
		superseded := occupant.Condition.Serving() && fleet.HostOf(occupant.Status.Self.Addr) != fleet.HostOf(home)
		stopped := occupant.Addr == home && admin.IsRefused(occupant.Err)
		standsBy := slices.ContainsFunc(g.Others, func(p admin.Process) bool { return p.Addr == home && p.Status.Standby })
		if why != nil && !superseded && !stopped && !standsBy {
			needed[v] = why
		}
	}
	return needed
}

// checkEmpty returns an error unless a group is known to hold nothing. Its processes may be too few to know
// their own log, so the routing map must agree. That is asked of group 0 too, which is never retired.
func checkEmpty(ctx context.Context, c *admin.Client, g *admin.Group) error {
	const advice = "if it is not being retired, put the latest fleet.toml back"
	for _, p := range g.Running() {
		if len(p.Status.HashSlots) > 0 || len(p.Status.Moves) > 0 {
			return fmt.Errorf("its group still holds hash slots or a parcel: %s", advice)
		}
	}
	owners := keyspace.Even(c.Config.FirstGroups)
	heard := false
	for _, p := range slices.Concat(g.Running(), c.Look(ctx, 0)[0].Running()) {
		var hint keyspace.Map
		if c.Fetch(ctx, admin.LookTime(ctx), p.Addr, adminapi.MapPath, &hint) == nil {
			owners, heard = owners.With(hint.Moved()...), true
		}
	}
	if !heard || len(owners.RangesOf(g.Number)) > 0 {
		return fmt.Errorf("its group is not known to have given all its hash slots away: %s", advice)
	}
	return nil
}
