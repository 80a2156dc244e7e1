package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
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
func (c *Client) Replace(ctx context.Context, v fleet.Voter, addr string) (Seating, error) {
	if _, err := c.fleet.OperatorKey(); err != nil {
		return Seating{}, err
	}
	addr, err := c.findClaimant(ctx, v, addr)
	if err != nil {
		return Seating{}, err
	}
	var ordered time.Time
	last := "it did not answer"
	for ; ctx.Err() == nil; pause(ctx, pollEvery) {
		s, err := c.claimantStatus(ctx, v, addr)
		switch {
		case err != nil:
			if ctx.Err() == nil {
				last = err.Error()
			}
			continue
		case s.State == voter.Serving && c.get(ctx, askTimeout, addr, adminapi.ReadyPath, nil) == nil:
			return Seating{v, addr, s.Generation}, nil
		case s.State == voter.RecoveryRequired:
			return Seating{}, fmt.Errorf("%s has no majority to seat anyone: see `%s`", witness.GroupName(v.Group), c.recoverCommand(v.Group))
		case s.Role == voter.NoRole && time.Since(ordered) > reorderEvery:
			ordered = time.Now()
			if err := c.deliver(ctx, addr, orders.ReplaceOrder(c.fleet.Name, v.Group, s.Self.Boot)); forbidden(err) {
				return Seating{}, err
			}
		}
		last = s.Reason
	}
	return Seating{}, fmt.Errorf("%s is not seated yet (%s); the order stands while it runs: see `%s`", addr, last, c.statusCommand(v.Group))
}

// findClaimant checks the given claimant, or without one finds it.
func (c *Client) findClaimant(ctx context.Context, v fleet.Voter, addr string) (found string, err error) {
	if addr != "" {
		if _, _, err := fleet.SplitAddr(addr); err != nil {
			return "", err
		}
	}
	for began := time.Now(); ; {
		found = addr
		if addr == "" {
			found, err = c.onlyClaimant(c.Look(ctx, v.Group)[0], v.Slot)
		} else {
			_, err = c.claimantStatus(ctx, v, addr)
		}
		if err == nil || time.Since(began) > claimantPatience || !pause(ctx, pollEvery) {
			return found, err
		}
	}
}

func (c *Client) onlyClaimant(g *Group, slot int) (string, error) {
	var addrs []string
	for _, p := range g.claimants(slot) {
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

func (c *Client) claimantStatus(ctx context.Context, v fleet.Voter, addr string) (*adminapi.Status, error) {
	ctx, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	s, err := c.status(ctx, addr, v.Group)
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
func (c *Client) ReplaceStranded(ctx context.Context, seated func(Seating)) error {
	var mu sync.Mutex
	groups := c.Look(ctx, c.everyGroupAndWitness()...)
	deadline := time.Now().Add(claimantPatience)
	return forEach(groups, func(g *Group) error {
		for !g.Health.Serving() && time.Now().Before(deadline) && pause(ctx, pollEvery) {
			g = c.Look(ctx, g.Number)[0]
		}
		if !g.Health.Serving() {
			return fmt.Errorf("%s is not serving, so none of its voters could be replaced: see `%s`", witness.GroupName(g.Number), c.statusCommand(g.Number))
		}
		for _, p := range g.stranded() {
			v, last := fleet.Voter{Group: g.Number, Slot: p.Slot}, g.roster.Seats[p.Slot].Voter.Addr
			if slices.Contains(c.fleet.Homes(v), last) && fleet.HostOf(p.status.Self.Addr) != fleet.HostOf(last) {
				continue // the slot has moved to another host, and this one is to lose its credentials
			}
			seating, err := c.Replace(ctx, v, p.Addr)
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
func (c *Client) nominate(ctx context.Context, p Process) error {
	return c.deliver(ctx, p.Addr, orders.ReplaceOrder(c.fleet.Name, p.status.Group, p.status.Self.Boot))
}
