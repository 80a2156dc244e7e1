package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
)

const (
	// hearingPatience is how long a group that has a majority of its processes is asked before it counts as silent.
	hearingPatience = 3 * time.Second
	// routingMapsAsked is how many groups are asked for the deeds of others, which may be silent or rolled back.
	routingMapsAsked = 8
)

// A Hearing asks one group for its holding. It returns nil if the group is silent. It may
// also return deeds, which are worth having even from a group that has not been heard in full.
type Hearing func(*Client, context.Context, *Group) (*keyspace.Holding, []*keyspace.Deed)

// HearNothing leaves a record to the folder, and to the deeds that voters have seen in routes.
func (*Client) HearNothing(context.Context, *Group) (*keyspace.Holding, []*keyspace.Deed) {
	return nil, nil
}

// HearQuorum is the hearing of a group that has a leader.
func (c *Client) HearQuorum(ctx context.Context, g *Group) (*keyspace.Holding, []*keyspace.Deed) {
	return c.hearLeader(ctx, g, adminapi.HoldingPath), nil
}

func (c *Client) hearLeader(ctx context.Context, g *Group, uri string) *keyspace.Holding {
	h := new(keyspace.Holding)
	if g.Leader() == nil || c.Ask(ctx, LookTimeout, g.Number, g.Leader().Addr, uri, nil, h) != nil {
		return nil
	}
	return h
}

// HearAnyhow is hearQuorum, or else the best log of its five slots. It outlasts an election.
func (c *Client) HearAnyhow(ctx context.Context, g *Group) (h *keyspace.Holding, deeds []*keyspace.Deed) {
	for began := time.Now(); ; g = c.Look(ctx, g.Number)[0] {
		if g.Leader() != nil {
			h = c.hearLeader(ctx, g, adminapi.HoldingPath+"?"+adminapi.RecallParameter)
		} else {
			h, deeds = c.hearLogs(ctx, g)
		}
		if h != nil || g.CountSlots(Process.Runs) < roster.Quorum || time.Since(began) > hearingPatience || !Pause(ctx, 4*PollEvery) {
			return h, deeds
		}
	}
}

// hearLogs needs every slot, as a roll call does: an entry that is on only one disk may yet win.
func (c *Client) hearLogs(ctx context.Context, g *Group) (*keyspace.Holding, []*keyspace.Deed) {
	var mu sync.Mutex
	var best voter.Logged
	var deeds []*keyspace.Deed
	slots := map[int]bool{}
	_ = ForEach(g.Running(), func(p Process) error {
		var log voter.Logged
		if err := c.Ask(ctx, AskTimeout, g.Number, p.Addr, adminapi.LoggedPath, nil, &log); err != nil {
			return err
		}
		mu.Lock()
		defer mu.Unlock()
		slots[p.Slot], deeds = true, append(append(deeds, log.Holding.Deed), log.Holding.Proofs...)
		if log.Last.Compare(best.Last) >= 0 {
			best = log
		}
		return nil
	})
	if len(slots) < fleet.Slots {
		return nil, deeds
	}
	return &best.Holding, deeds
}

// routedDeeds returns the deeds that the voters of a few groups have seen in routes, those that serve first.
// It asks all their voters, since a deed that no route shows any more is not passed on to one with a new disk.
func (c *Client) routedDeeds(ctx context.Context, groups []*Group) []*keyspace.Deed {
	groups = slices.DeleteFunc(slices.Clone(groups), func(g *Group) bool { return !g.Answers() })
	slices.SortStableFunc(groups, func(a, b *Group) int { return b.Health.Severity() - a.Health.Severity() })
	var addrs []string
	for _, g := range groups[:min(len(groups), routingMapsAsked)] {
		for _, p := range g.Running() {
			addrs = append(addrs, p.Addr)
		}
	}
	deeds := make([][]*keyspace.Deed, len(addrs))
	_ = ForEach(addrs, func(addr string) error {
		return c.Fetch(ctx, LookTimeout, addr, adminapi.DeedsPath, &deeds[slices.Index(addrs, addr)])
	})
	return slices.Concat(deeds...)
}
