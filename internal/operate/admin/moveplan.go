package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/serve/routes"
	"example.com/muster/internal/store/keyspace"
)

// A move cannot be refused or cancelled once it is ordered. So whatever
// could be wrong with one has to be found here, before anything is frozen.

const (
	// fullAt is the share of a store's limit, in percent, beyond which no move may fill it.
	// Sizes are estimates, and the rest is for their error.
	fullAt = 90
	// copiesOnDisk is how often a parcel may be on a disk at once: in the log, and in two snapshots.
	copiesOnDisk = 3
	// checkPatience is how long a group may be unhealthy before that is an error.
	checkPatience = 5 * time.Second
)

// A MovePlan is what a resize, or a move of chosen hash slots, is to do.
type MovePlan struct {
	// Unfinished were ordered earlier. They come first, and the transfers allow for them.
	Unfinished []keyspace.Move
	Transfers  []keyspace.Transfer
	// Before and After are the maps on either side of the transfers.
	Before, After keyspace.Map

	record *record
}

// PlanMoves rebuilds the record of moves, and has choose pick transfers from its map. It changes nothing.
func (c *Client) PlanMoves(ctx context.Context, choose func(keyspace.Map) []keyspace.Transfer) (*MovePlan, error) {
	r, err := c.rebuildWhole(ctx)
	if err != nil {
		return nil, err
	}
	p := &MovePlan{Unfinished: r.Unfinished, Before: r.Ordered(), record: r}
	p.Transfers = choose(p.Before)
	p.After = p.Before.After(p.Transfers)
	for _, group := range p.groups() {
		if ranges := p.After.RangesOf(group); !routes.ClaimsOf(ranges).Fit() {
			return nil, fmt.Errorf("group %d would have %d separate ranges of hash slots, which is too many for its route to fit in a datagram: "+
				"move longer ranges, or resize in smaller steps", group, len(ranges))
		}
	}
	return p, nil
}

// HashSlots counts those that the transfers move.
func (p *MovePlan) HashSlots() (n int) {
	for _, t := range p.Transfers {
		n += keyspace.Count(t.HashSlots)
	}
	return n
}

// groups returns the sources and targets of the transfers, in order.
func (p *MovePlan) groups() (groups []int) {
	for _, t := range p.Transfers {
		groups = append(groups, t.Source, t.Target)
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// CheckMoves is checkMoves, except that an election or a restart does not fail it.
func (c *Client) CheckMoves(ctx context.Context, p *MovePlan, toBeStarted bool) (bytes int64, err error) {
	for _, g := range p.record.outOfLine() {
		if slices.Contains(p.groups(), g.Number) {
			return 0, c.errOutOfLine(g)
		}
	}
	for began := time.Now(); ; {
		bytes, err = c.checkMoves(ctx, p, toBeStarted)
		if err == nil || errors.Is(err, errNoRoom) || errors.Is(err, errNotUpgraded) ||
			c.fleet.LockIsWanted() || // perhaps by the recover that would mend this
			time.Since(began) > checkPatience || !pause(ctx, checkPatience/20) {
			return bytes, cmp.Or(ctx.Err(), err)
		}
	}
}

// checkMoves returns an error unless the transfers could begin now. It returns about how
// many bytes they will move. With toBeStarted, a target that owns nothing need not be running.
func (c *Client) checkMoves(ctx context.Context, p *MovePlan, toBeStarted bool) (bytes int64, err error) {
	groups := c.lookAtAll(ctx)
	if !slices.ContainsFunc(groups, (*Group).answers) {
		return 0, fmt.Errorf("no voter of this fleet answers, and hash slots move only while it runs: %s", groups[0].Slots[0].Reason)
	}
	if err := checkUpgraded(groups, highestLevel(groups)); err != nil {
		return 0, err
	}
	incoming := map[int]int64{}
	for _, t := range p.Transfers {
		if err := groups[t.Source].checkSource(); err != nil {
			return 0, c.nothingFrozen(err, t.Source)
		}
		// The holders may be among the voters that are yet to be started.
		if err := groups[t.Source].checkMarked(); err != nil && !toBeStarted {
			return 0, c.nothingFrozen(err, t.Source)
		}
		size := groups[t.Source].bytesOf(t.HashSlots, p.Before, p.holding(t.Source))
		incoming[t.Target], bytes = incoming[t.Target]+size, bytes+size
	}
	for _, group := range p.groups() {
		size, isTarget := incoming[group]
		switch isNew := len(p.Before.RangesOf(group)) == 0; {
		case isNew && toBeStarted:
			err = checkRoom(group, size, c.fleet.MaxStoreBytes())
		case isTarget:
			err = groups[group].checkTarget(size)
		}
		if err != nil {
			return 0, c.nothingFrozen(err, group)
		}
	}
	if err := checkDisks(groups, func(g *Group) int64 { return copiesOnDisk * incoming[g.Number] }); err != nil {
		return 0, c.nothingFrozen(err, 0)
	}
	return bytes, nil
}

func (c *Client) nothingFrozen(err error, group int) error {
	if errors.Is(err, errNoRoom) {
		return fmt.Errorf("%w. Nothing has been frozen", err)
	}
	return fmt.Errorf("%w. Nothing has been frozen: see `%s`", err, c.statusCommand(group))
}

// checkSource asks less than checkTarget, so that hash slots can be moved off a sick group.
func (g *Group) checkSource() error {
	if !g.Health.Serving() || g.leader() == nil {
		return fmt.Errorf("group %d is %s, and must be serving to give hash slots away", g.Number, g.Health)
	}
	return nil
}

var errNoRoom = errors.New("there is too little room")

// checkTarget returns an error unless the group is healthy and has room for so many more bytes.
func (g *Group) checkTarget(incoming int64) error {
	if g.Health != Healthy {
		return fmt.Errorf("group %d is %s, and must be healthy to be given hash slots", g.Number, g.Health)
	}
	for _, p := range g.Slots {
		if err := checkRoom(g.Number, p.status.StoreBytes+incoming, p.status.StoreLimit); err != nil {
			return err
		}
	}
	return nil
}

// checkRoom passes a limit of zero, which is that of a group that has not been heard.
func checkRoom(group int, bytes, limit int64) error {
	if limit > 0 && bytes > limit*fullAt/100 {
		return fmt.Errorf("%w: group %d would hold about %s, over %d%% of its limit of %s. Keep more groups, or raise max_store_mib",
			errNoRoom, group, Size(bytes), fullAt, Size(limit))
	}
	return nil
}

// CheckStoreLimit returns an error if a group that answers would be nearly full under this fleet.toml's limit.
func (c *Client) CheckStoreLimit(ctx context.Context) error {
	for _, g := range c.lookAtAll(ctx) {
		if g.latest == nil {
			continue
		}
		if err := checkRoom(g.Number, g.latest.StoreBytes, c.fleet.MaxStoreBytes()); err != nil {
			return err
		}
	}
	return nil
}

// holding returns a group's holding as the plan was made, or nil.
func (p *MovePlan) holding(group int) *keyspace.Holding {
	if p.record == nil {
		return nil
	}
	return p.record.Holdings[group]
}

// bytesOf estimates what some of a serving group's hash slots hold: what its holding, if any, gives for their sessions,
// and an even share of the rest of its store. A group keeps the replies of hash slots that have left until
// their time is over, so those are shared among at least an even share.
func (g *Group) bytesOf(hashSlots []keyspace.Range, m keyspace.Map, h *keyspace.Holding) int64 {
	s, some, owned := g.leader().status, int64(keyspace.Count(hashSlots)), int64(max(keyspace.Count(m.RangesOf(g.Number)), 1))
	rest := max(s.StoreBytes-s.ReplyBytes-h.BytesIn(m.RangesOf(g.Number)...), 0)
	return h.BytesIn(hashSlots...) + rest*some/owned + s.ReplyBytes*some/max(owned, int64(keyspace.HashSlots/m.Groups()))
}

// checkLayouts returns an error unless every voter that answers has the folder's groups and keys.
func checkLayouts(groups []*Group, want *fleet.Layout) error {
	var behind []Process
	for _, g := range groups {
		for _, p := range g.Slots {
			if p.Condition != Down && p.status.Layout != want.Digest {
				behind = append(behind, p)
			}
		}
	}
	if len(behind) > 0 {
		return fmt.Errorf("%s, such as the one at %s, did not have this folder's fleet.toml and routes.pub. %s",
			Count(len(behind), "voter"), behind[0].Addr, layoutAdvice)
	}
	return nil
}
