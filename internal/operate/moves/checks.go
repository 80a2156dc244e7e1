package moves

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/keyspace"
)

// A move cannot be refused or cancelled once it is ordered. So whatever
// could be wrong with one has to be found here, before anything is frozen.

const (
	// FullAt is the share of a store's limit, in percent, beyond which no move may fill it.
	// Sizes are estimates, and the rest is for their error.
	FullAt = 90
	// copiesOnDisk is how often a parcel may be on a disk at once: in the log, and in two snapshots.
	copiesOnDisk = 3
)

// CheckMoves is checkMoves, except that an election or a restart does not fail it.
func CheckMoves(ctx context.Context, c *admin.Client, p *Plan, toBeStarted bool) (bytes int64, err error) {
	for wait := admin.NewWait(admin.CheckPatience); ; {
		bytes, err = checkMoves(ctx, c, p, toBeStarted)
		if _, final := errors.AsType[admin.PermanentError](err); err == nil || final || errors.Is(err, ErrNoRoom) || errors.Is(err, admin.ErrNotUpgraded) ||
			c.Config.LockIsWanted() || // perhaps by the recover that would mend this
			!wait.Again(ctx, err) {
			return bytes, cmp.Or(ctx.Err(), err)
		}
	}
}

// checkMoves returns an error unless the transfers could begin now. It returns about how
// many bytes they will move. With toBeStarted, a target that owns nothing need not be running.
func checkMoves(ctx context.Context, c *admin.Client, p *Plan, toBeStarted bool) (bytes int64, err error) {
	groups := c.LookAtAll(ctx)
	if err := cmp.Or(admin.CheckUpgraded(groups, admin.HighestLevel(groups)), c.CheckPlaced(ctx, groups)); err != nil {
		return 0, err
	}
	incoming := map[int]int64{}
	for _, t := range p.Transfers {
		if err := checkSource(groups[t.Source]); err != nil {
			return 0, nothingFrozen(c, err, t.Source)
		}
		if err := checkRecords(groups[t.Source]); err != nil && !toBeStarted {
			return 0, nothingFrozen(c, err, t.Source)
		}
		size := bytesOf(groups[t.Source], t.HashSlots, p.Before, p.reports[t.Source])
		incoming[t.Target], bytes = incoming[t.Target]+size, bytes+size
	}
	for _, group := range p.Groups() {
		size, isTarget := incoming[group]
		switch isNew := len(p.Before.RangesOf(group)) == 0; {
		case isNew && toBeStarted:
			err = checkRoom(group, size, c.Config.MaxStoreBytes())
		case isTarget:
			err = checkTarget(groups[group], size)
		}
		if err != nil {
			return 0, nothingFrozen(c, err, group)
		}
	}
	if err := CheckDisks(groups, func(g *admin.Group) int64 { return copiesOnDisk * incoming[g.Number] }); err != nil {
		return 0, nothingFrozen(c, err, 0)
	}
	return bytes, nil
}

func nothingFrozen(c *admin.Client, err error, group int) error {
	if errors.Is(err, ErrNoRoom) {
		return fmt.Errorf("%w. Nothing has been frozen", err)
	}
	return fmt.Errorf("%w. Nothing has been frozen: see `%s`", err, c.StatusCommand(group))
}

// checkSource asks less than checkTarget, so that hash slots can be moved off a sick group.
func checkSource(g *admin.Group) error {
	if !g.Health.Serving() || g.Leader() == nil {
		return fmt.Errorf("group %d is %s, and must be serving to give hash slots away", g.Number, g.Health)
	}
	return nil
}

// checkLevel returns an error unless a target can rise to its source's feature level, as a parcel has it do.
func checkLevel(source, target *admin.Group) error {
	return admin.CheckUpgraded([]*admin.Group{target}, admin.UsedLevel(source))
}

var ErrNoRoom = errors.New("there is too little room")

// checkTarget returns an error unless all the group's voters serve, and have room for so many more bytes.
func checkTarget(g *admin.Group, incoming int64) error {
	// A move stops no voter, so one that is behind does not matter.
	if !g.Health.Serving() || g.Leader() == nil || g.CountSlots(admin.Process.Serves) < fleet.Slots {
		return fmt.Errorf("group %d is %s, and must be healthy to be given hash slots", g.Number, g.Health)
	}
	for _, p := range g.Slots {
		if err := checkRoom(g.Number, p.Status.StoreBytes+incoming, p.Status.StoreLimit); err != nil {
			return err
		}
	}
	return nil
}

// checkRoom passes a limit of zero, which is that of a group that has not been heard.
func checkRoom(group int, bytes, limit int64) error {
	if limit > 0 && bytes > limit*FullAt/100 {
		return fmt.Errorf("%w: group %d would hold about %s, over %d%% of its limit of %s. Keep more groups, or raise max_store_mib",
			ErrNoRoom, group, admin.Size(bytes), FullAt, admin.Size(limit))
	}
	return nil
}

// CheckStoreLimit returns an error if a group that answers would be nearly full under this fleet.toml's limit.
func CheckStoreLimit(ctx context.Context, c *admin.Client) error {
	for _, g := range c.LookAtAll(ctx) {
		if g.Latest == nil {
			continue
		}
		if err := checkRoom(g.Number, g.Latest.StoreBytes, c.Config.MaxStoreBytes()); err != nil {
			return err
		}
	}
	return nil
}

// bytesOf estimates what some of a serving group's hash slots hold: what its holding, if any, gives for their records,
// and an even share of the rest of its store. Much of that stays when hash slots leave, such as replies, expiry events
// and spare memory. So it is shared among at least an even share, or the orders would shrink as a group is emptied.
func bytesOf(g *admin.Group, hashSlots []keyspace.Range, m keyspace.Map, h *keyspace.Holding) int64 {
	owned := m.RangesOf(g.Number)
	rest := max(g.Leader().Status.StoreBytes-h.BytesIn(owned...), 0)
	return h.BytesIn(hashSlots...) + rest*int64(keyspace.Count(hashSlots))/int64(max(keyspace.Count(owned), keyspace.HashSlots/m.Groups()))
}

// CheckLayouts returns an error unless every voter that answers has the folder's groups and keys.
func CheckLayouts(groups []*admin.Group, want *fleet.Layout) error {
	var behind []admin.Process
	for _, g := range groups {
		for _, p := range g.Slots {
			if p.Condition != admin.Down && p.Status.Layout != want.Digest {
				behind = append(behind, p)
			}
		}
	}
	if len(behind) > 0 {
		return fmt.Errorf("%s, such as the one at %s, did not have this folder's fleet.toml and routes.pub. %s",
			admin.Count(len(behind), "voter"), behind[0].Addr, admin.LayoutAdvice)
	}
	return nil
}

// checkRecords returns an error if one of a group's records gives no receipts.
// A parcel that it froze would not be sent.
func checkRecords(g *admin.Group) error {
	leader := g.Leader()
	if leader == nil {
		return nil
	}
	for _, r := range leader.Status.Records {
		if r.Trouble != "" {
			return fmt.Errorf("group %d can give no hash slots away until its record at witness %d works or has been dropped: %s",
				g.Number, r.Witness, r.Trouble)
		}
	}
	return nil
}
