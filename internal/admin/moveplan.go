package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"example.com/muster/internal/adminapi"
	"example.com/muster/internal/fleet"
	"example.com/muster/internal/keyspace"
	"example.com/muster/internal/routes"
)

// A move cannot be refused or cancelled once it is ordered. So whatever
// could be wrong with one has to be found here, before anything is frozen.

const (
	// fullAt is the share of a store's limit, in percent, beyond which no move may fill it.
	// Sizes are estimated as if hash slots were even, and the rest is for that error.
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
}

// PlanMoves has choose pick transfers from the folder's map. It asks no voter.
func (c *Client) PlanMoves(choose func(keyspace.Map) []keyspace.Transfer) (*MovePlan, error) {
	record, err := c.fleet.Moves()
	if err != nil {
		return nil, err
	}
	p := &MovePlan{Unfinished: record.Unfinished, Before: record.Ordered()}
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
	for began := time.Now(); ; {
		bytes, err = c.checkMoves(ctx, p, toBeStarted)
		if err == nil || errors.Is(err, errNoRoom) || errors.Is(err, ErrStaleFolder) || errors.Is(err, errNotUpgraded) ||
			time.Since(began) > checkPatience || !pause(ctx, checkPatience/20) {
			return bytes, cmp.Or(ctx.Err(), err)
		}
	}
}

// checkMoves returns an error unless the transfers could begin now. It returns about how
// many bytes they will move. With toBeStarted, a target that owns nothing need not be running.
func (c *Client) checkMoves(ctx context.Context, p *MovePlan, toBeStarted bool) (bytes int64, err error) {
	groups := c.lookGently(ctx, c.everyGroup())
	if !slices.ContainsFunc(groups, func(g *Group) bool { return len(g.running()) > 0 }) {
		return 0, fmt.Errorf("no voter of this fleet answers, and hash slots move only while it runs: %s", groups[0].Slots[0].Reason)
	}
	if err := cmp.Or(checkUpgraded(groups, highestLevel(groups)), c.checkFolder(ctx, groups)); err != nil {
		return 0, err
	}
	incoming := map[int]int64{}
	for _, t := range p.Transfers {
		if t.Source >= len(groups) {
			return 0, fmt.Errorf("group %d is retired, and still owns hash slots: put back the fleet.toml that has it, and start its voters", t.Source)
		}
		if err := groups[t.Source].checkSource(); err != nil {
			return 0, c.nothingFrozen(err, t.Source)
		}
		size := groups[t.Source].bytesOf(t.HashSlots, p.Before)
		incoming[t.Target], bytes = incoming[t.Target]+size, bytes+size
	}
	for _, group := range p.groups() {
		size, isTarget := incoming[group]
		switch isNew := len(p.Before.RangesOf(group)) == 0; {
		case isNew && toBeStarted:
			err = checkRoom(group, size, c.fleet.MaxStoreBytes())
		case isTarget:
			err = errors.Join(groups[group].checkTarget(size), c.checkAgreement(groups[group], p))
		default:
			err = c.checkAgreement(groups[group], p)
		}
		if err != nil {
			return 0, c.nothingFrozen(err, group)
		}
	}
	return bytes, nil
}

func (c *Client) nothingFrozen(err error, group int) error {
	if errors.Is(err, errNoRoom) {
		return fmt.Errorf("%w. Nothing has been frozen", err)
	}
	return fmt.Errorf("%w. Nothing has been frozen: see `%s`", err, c.Command("status", "--group %d", group))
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
		if u := p.Usage; u.DiskSize > 0 && u.DiskFree < copiesOnDisk*incoming {
			return fmt.Errorf("%w: slot %d of group %d has %s of disk free, and needs %s",
				errNoRoom, p.Slot, g.Number, Size(u.DiskFree), Size(copiesOnDisk*incoming))
		}
	}
	return nil
}

// checkRoom passes a limit of zero, which is a build that cannot move hash slots. checkLayouts tells of that.
func checkRoom(group int, bytes, limit int64) error {
	if limit > 0 && bytes > limit*fullAt/100 {
		return fmt.Errorf("%w: group %d would hold about %s, over %d%% of its limit of %s. Keep more groups, or raise max_store_mib",
			errNoRoom, group, Size(bytes), fullAt, Size(limit))
	}
	return nil
}

// bytesOf estimates what some of a serving group's hash slots hold. A group keeps the replies of
// hash slots that have left until their time is over, so those are shared among at least an even share.
func (g *Group) bytesOf(hashSlots []keyspace.Range, m keyspace.Map) int64 {
	s, some, owned := g.leader().status, int64(keyspace.Count(hashSlots)), int64(max(keyspace.Count(m.RangesOf(g.Number)), 1))
	return (s.StoreBytes-s.ReplyBytes)*some/owned + s.ReplyBytes*some/max(owned, int64(keyspace.HashSlots/m.Groups()))
}

// checkAgreement finds a serving group that is behind the folder, as after a rollback that nobody noticed.
func (c *Client) checkAgreement(g *Group, p *MovePlan) error {
	busy := slices.ContainsFunc(p.Unfinished, func(m keyspace.Move) bool { return m.Source == g.Number || m.Target == g.Number })
	if g.leader() == nil || busy {
		return nil
	}
	served := g.leader().status.HashSlots
	if served == nil {
		served = keyspace.Even(c.fleet.FirstGroups).RangesOf(g.Number)
	}
	if !slices.Equal(served, p.Before.RangesOf(g.Number)) {
		return fmt.Errorf("group %d serves other hash slots than this folder gives it, so its disks must have been restored from before a move. "+
			"Stop its voters, start them on empty disks, and recover it", g.Number)
	}
	return nil
}

// ErrStaleFolder means that the fleet has been changed through another copy of its folder.
var ErrStaleFolder = errors.New("this folder is not the latest")

// CheckFolder returns ErrStaleFolder if a process of the given groups, or with
// none of any group, knows of a move that the folder has no record of.
func (c *Client) CheckFolder(ctx context.Context, numbers ...int) error {
	if len(numbers) == 0 {
		numbers = c.everyGroup()
	}
	return c.checkFolder(ctx, c.Look(ctx, numbers...))
}

func (c *Client) checkFolder(ctx context.Context, groups []*Group) error {
	// The folder is read last. It is written first, so a command that is at work cannot make it look stale.
	maps := c.maps(ctx, groups)
	record, err := c.fleet.Moves()
	if err != nil {
		return err
	}
	ordered := record.Ordered()
	for i, g := range groups {
		known := maps[i].Moved()
		for _, p := range g.running() {
			known = append(known, p.status.HashSlots...)
			for _, m := range p.status.Moves {
				known = append(known, m.Move.HashSlots...)
			}
		}
		if r, lacks := ordered.Lacks(known); lacks {
			return fmt.Errorf("%w: group %d knows that hash slots %d-%d have gone to group %d, and %s has no record of that. "+
				"Use the folder from which they were moved, or restore its latest backup", ErrStaleFolder, g.Number, r.First, r.Last, r.Group, c.fleet.Dir)
		}
	}
	return nil
}

// maps returns the routing map of one process of each group, the leader if there is
// one. It is the zero map if that does not answer, or is of a build from before moves.
func (c *Client) maps(ctx context.Context, groups []*Group) []keyspace.Map {
	maps := make([]keyspace.Map, len(groups))
	_ = forEach(groups, func(g *Group) error {
		ctx, cancel := context.WithTimeout(ctx, lookTimeout)
		defer cancel()
		asked := g.running()
		if leader := g.leader(); leader != nil {
			asked = slices.Insert(asked, 0, *leader)
		}
		for _, p := range asked {
			if c.call(ctx, http.MethodGet, p.Addr, adminapi.MapPath, nil, &maps[slices.Index(groups, g)]) == nil {
				break
			}
		}
		return nil
	})
	return maps
}

// checkLayouts returns an error unless every voter that answers has the folder's groups and keys.
func checkLayouts(groups []*Group, want *fleet.Layout) error {
	var behind []Process
	for _, g := range groups {
		for _, p := range g.Slots {
			if p.Condition != Down && p.status.Layout == "" {
				return fmt.Errorf("the voter at %s is of a build that cannot move hash slots: upgrade every voter first", p.Addr)
			} else if p.Condition != Down && p.status.Layout != want.Digest {
				behind = append(behind, p)
			}
		}
	}
	if len(behind) > 0 {
		return fmt.Errorf("%s, such as the one at %s, did not have this folder's fleet.toml and routes.pub. Copy both to every host; "+
			"after `muster rotate routes`, restart the voters too", Count(len(behind), "voter"), behind[0].Addr)
	}
	return nil
}

// Size writes a number of bytes for people.
func Size(bytes int64) string {
	if bytes < 1<<20 {
		return fmt.Sprintf("%d KiB", (bytes+1<<10-1)>>10)
	}
	return fmt.Sprintf("%.1f MiB", float64(bytes)/(1<<20))
}
