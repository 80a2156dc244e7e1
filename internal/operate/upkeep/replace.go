package upkeep

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/witness"
)

const (
	// claimantPatience is how long a claimant that was just started has to show itself.
	claimantPatience = 5 * time.Second
	// reorderEvery is the pace at which an order is given again to a claimant
	// that has not been admitted, in case it has changed its boot key meanwhile.
	reorderEvery = time.Second
)

// A Seating is the outcome of a replacement.
type Seating struct {
	fleet.Voter
	Addr       string
	Generation uint64
}

// Replace gives a slot to the process at addr, and waits until that is seated.
// With no addr it is the slot's only claimant.
func Replace(ctx context.Context, c *admin.Client, v fleet.Voter, addr string) (Seating, error) {
	if _, err := c.Config.OperatorKey(); err != nil {
		return Seating{}, err
	}
	addr, err := findClaimant(ctx, c, v, addr)
	if err != nil {
		return Seating{}, err
	}
	var ordered time.Time
	var cramped error
	last := "it did not answer"
	for ; ctx.Err() == nil; admin.Pause(ctx, admin.PollEvery) {
		s, err := claimantStatus(ctx, c, v, addr)
		switch {
		case err != nil:
			if ctx.Err() == nil {
				last = err.Error()
			}
			continue
		case s.State == voter.Serving && c.Fetch(ctx, admin.AskTimeout, addr, adminapi.ReadyPath, nil) == nil:
			return Seating{v, addr, s.Generation}, nil
		case s.State == voter.RecoveryRequired:
			return Seating{}, fmt.Errorf("%s has no majority to seat anyone: see `%s`", witness.GroupName(v.Group), c.RecoverCommand(v.Group))
		case s.Role == voter.NoRole && time.Since(ordered) > reorderEvery:
			if ordered.IsZero() {
				cramped = checkRoomForCopy(c.Look(ctx, v.Group)[0], addr, s.Usage)
			}
			ordered = time.Now()
			if err := c.Deliver(ctx, addr, orders.ReplaceOrder(c.Config.Name, v.Group, s.Self.Boot)); admin.Forbidden(err) {
				return Seating{}, err
			}
		}
		last = s.Reason
	}
	return Seating{}, errors.Join(fmt.Errorf("%s is not seated yet (%s); the order stands while it runs: see `%s`", addr, last, c.StatusCommand(v.Group)), cramped)
}

// checkRoomForCopy returns an error unless a claimant's disk can surely take its group's sessions. Its old log is set aside, and frees no room.
// That may explain a failure, but is no reason to refuse: the files are compressed, and only the size in memory is known.
func checkRoomForCopy(g *admin.Group, addr string, disk adminapi.Usage) error {
	if leader := g.Leader(); leader != nil && disk.DiskSize > 0 && disk.DiskFree < leader.Status.StoreBytes {
		return fmt.Errorf("%s has %s of disk free, and a copy of %s takes up to %s. If that is too little, free some room: `muster discard` lists the logs that have been set aside there",
			addr, admin.Size(disk.DiskFree), witness.GroupName(g.Number), admin.Size(leader.Status.StoreBytes))
	}
	return nil
}

// findClaimant checks the given claimant, or without one finds it.
func findClaimant(ctx context.Context, c *admin.Client, v fleet.Voter, addr string) (found string, err error) {
	if addr != "" {
		if _, _, err := fleet.SplitAddr(addr); err != nil {
			return "", err
		}
	}
	for began := time.Now(); ; {
		found = addr
		if addr == "" {
			found, err = onlyClaimant(c, c.Look(ctx, v.Group)[0], v.Slot)
		} else {
			_, err = claimantStatus(ctx, c, v, addr)
		}
		if err == nil || time.Since(began) > claimantPatience || !admin.Pause(ctx, admin.PollEvery) {
			return found, err
		}
	}
}

func onlyClaimant(c *admin.Client, g *admin.Group, slot int) (string, error) {
	var addrs []string
	for _, p := range g.Claimants(slot) {
		addrs = append(addrs, p.Addr)
	}
	switch len(addrs) {
	case 0:
		return "", fmt.Errorf("no other process is asking for slot %d of %s. Start the replacement first, then run this again:\n  %s",
			slot, witness.GroupName(g.Number), c.Command("serve", "%s --slot %d --data EMPTY-DIRECTORY --port FREE-PORT", witness.GroupFlag(g.Number), slot))
	case 1:
		return addrs[0], nil
	}
	return "", fmt.Errorf("several processes are asking for slot %d of %s: choose --with %s", slot, witness.GroupName(g.Number), strings.Join(addrs, " or --with "))
}

func claimantStatus(ctx context.Context, c *admin.Client, v fleet.Voter, addr string) (*adminapi.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, admin.LookTime(ctx))
	defer cancel()
	s, err := c.Status(ctx, addr, v.Group)
	if err == nil && s.Slot != v.Slot {
		err = fmt.Errorf("%s was started for slot %d, not %d", addr, s.Slot, v.Slot)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; --with takes the client address of a `muster serve` for this group and slot", err)
	}
	return s, nil
}

// ReplaceStranded replaces every refused voter that is its slot's only process,
// in every group that serves. It calls seated for each, one call at a time.
// A group that does not serve, even after the time for an election, is an error, since it may have such voters.
func ReplaceStranded(ctx context.Context, c *admin.Client, seated func(Seating)) error {
	var mu sync.Mutex
	groups := c.Look(ctx, c.EveryGroupAndWitness()...)
	deadline := time.Now().Add(claimantPatience)
	return admin.ForEach(groups, func(g *admin.Group) error {
		for !g.Health.Serving() && time.Now().Before(deadline) && admin.Pause(ctx, admin.PollEvery) {
			g = c.Look(ctx, g.Number)[0]
		}
		if !g.Health.Serving() {
			return fmt.Errorf("%s is not serving, so none of its voters could be replaced: see `%s`", witness.GroupName(g.Number), c.StatusCommand(g.Number))
		}
		for _, p := range g.Stranded() {
			v, last := fleet.Voter{Group: g.Number, Slot: p.Slot}, g.Roster.Seats[p.Slot].Voter.Addr
			if slices.Contains(c.Config.Homes(v), last) && fleet.HostOf(p.Status.Self.Addr) != fleet.HostOf(last) {
				continue // the slot has moved to another host, and this one is to lose its credentials
			}
			seating, err := Replace(ctx, c, v, p.Addr)
			if err != nil {
				return err
			}
			mu.Lock()
			seated(seating)
			mu.Unlock()
		}
		return nil
	})
}

// nominate orders that a process which has answered is to have its slot.
func nominate(ctx context.Context, c *admin.Client, p admin.Process) error {
	return c.Deliver(ctx, p.Addr, orders.ReplaceOrder(c.Config.Name, p.Status.Group, p.Status.Self.Boot))
}

// Nominate is like Replace, but only gives the order. It suits a group that has no leader to carry that out.
func Nominate(ctx context.Context, c *admin.Client, v fleet.Voter, addr string) error {
	s, err := claimantStatus(ctx, c, v, addr)
	if err != nil {
		return err
	}
	return nominate(ctx, c, admin.Process{Addr: addr, Status: s})
}
