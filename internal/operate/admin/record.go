package admin

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"time"

	"example.com/muster/internal/operate/adminapi"
	"example.com/muster/internal/operate/fleet"
	"example.com/muster/internal/protocol/orders"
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

// A record is the record of moves as a command has rebuilt it, from the folder's copy and from the groups.
type record struct {
	fleet.Moves
	keyspace.Evidence
	cached *fleet.Moves
	groups []*Group
	key    ed25519.PrivateKey // the operator's
}

// A hearing asks one group for its holding. It returns nil if the group is silent. It may
// also return deeds, which are worth having even from a group that has not been heard in full.
type hearing func(*Client, context.Context, *Group) (*keyspace.Holding, []*keyspace.Deed)

// rebuild merges the folder's copy with what the groups in service hold, and if need be the retired ones.
// It writes nothing.
func (c *Client) rebuild(ctx context.Context, groups []*Group, hear hearing) (*record, error) {
	key, err := c.fleet.OperatorKey()
	if err != nil {
		return nil, err
	}
	r := &record{groups: groups, key: key}
	r.Evidence = keyspace.Evidence{Fleet: c.fleet.Name, Holdings: map[int]*keyspace.Holding{}}
	r.Operators, err = c.fleet.Operators()
	if err != nil {
		return nil, err
	}
	var mu sync.Mutex
	ask := func(g *Group) error {
		h, deeds := hear(c, ctx, g)
		mu.Lock()
		defer mu.Unlock()
		r.Routed = append(r.Routed, deeds...)
		if h != nil && h.Group == g.Number && h.Check() == nil {
			r.Holdings[g.Number] = h
		}
		return nil
	}
	_ = forEach(groups, ask)
	r.Routed = append(r.Routed, c.routedDeeds(ctx, groups)...)
	r.cached, err = c.fleet.Moves()
	if err != nil {
		return nil, err
	}
	r.Goal, r.Ledger = r.cached.Goal, r.Merge(r.cached.Ledger)
	// Groups do not answer at one instant, so one may only have seemed to be behind another operator's move.
	if behind := r.outOfLine(); len(behind) > 0 {
		_ = forEach(behind, ask)
		r.Ledger = r.Merge(r.cached.Ledger)
	}
	if len(groups) < len(c.fleet.Voters) && r.mayNeedRetired(len(groups)) {
		retired := c.Look(ctx, numbersFrom(len(groups), len(c.fleet.Voters))...)
		_ = forEach(retired, ask)
		r.groups, r.Ledger = slices.Concat(groups, retired), r.Merge(r.cached.Ledger)
	}
	return r, ctx.Err()
}

// mayNeedRetired reports whether sessions may be with a group that is not in service. Another operator may have moved
// them there as it was being retired. Or it has been rolled back along with the rest, and has what another lacks.
func (r *record) mayNeedRetired(inService int) bool {
	for _, h := range r.Holdings {
		if len(r.Losses(h).Missing) > 0 {
			return true
		}
	}
	owners := slices.Concat(r.Finished.Ranges(), r.Ordered().Ranges())
	return slices.ContainsFunc(owners, func(owned keyspace.Range) bool { return owned.Group >= inService })
}

// NeedsRetired reports whether a retired group may have sessions.
func (c *Client) NeedsRetired(ctx context.Context) (bool, error) {
	r, err := c.rebuildFromLeaders(ctx)
	return err == nil && len(r.groups) > c.fleet.Groups, err
}

// LearnMoves brings the folder's record up to date from the groups that serve. The caller holds the folder's lock.
func (c *Client) LearnMoves(ctx context.Context) error {
	r, err := c.rebuildFromLeaders(ctx)
	if err != nil {
		return err
	}
	return c.save(r)
}

// hearQuorum is the hearing of a group that has a leader.
func (c *Client) hearQuorum(ctx context.Context, g *Group) (*keyspace.Holding, []*keyspace.Deed) {
	h := new(keyspace.Holding)
	if g.leader() == nil || c.ask(ctx, lookTimeout, g.Number, g.leader().Addr, adminapi.HoldingPath, nil, h) != nil {
		return nil, nil
	}
	return h, nil
}

// hearAnyhow is hearQuorum, or else the best log of its five slots. It outlasts an election.
func (c *Client) hearAnyhow(ctx context.Context, g *Group) (h *keyspace.Holding, deeds []*keyspace.Deed) {
	for began := time.Now(); ; g = c.Look(ctx, g.Number)[0] {
		if g.leader() != nil {
			h, _ = c.hearQuorum(ctx, g)
		} else {
			h, deeds = c.hearLogs(ctx, g)
		}
		able := g.count(func(p Process) bool { return p.Condition != Down && p.status.FeatureLevel >= recordLevel })
		if h != nil || able < roster.Quorum || time.Since(began) > hearingPatience || !pause(ctx, 4*pollEvery) {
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
	_ = forEach(g.running(), func(p Process) error {
		var log voter.Logged
		if err := c.ask(ctx, askTimeout, g.Number, p.Addr, adminapi.LoggedPath, nil, &log); err != nil {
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

// hearWinner returns the holding of the log from which a plan would go on, or nil if its build cannot tell.
func (c *Client) hearWinner(ctx context.Context, coordinated orders.Plan) (*keyspace.Holding, error) {
	winner, log := coordinated.Slots[coordinated.Winner].Process, new(voter.Logged)
	for {
		g := c.Look(ctx, coordinated.Group)[0]
		i := slices.IndexFunc(g.running(), func(p Process) bool { return p.status.Self.Boot == winner.Boot })
		addr := winner.DirectAddr() // a look misses a process whose name leads to another of its slot
		if i >= 0 {
			addr = g.running()[i].Addr
		} else if !c.runsAt(ctx, g.Number, winner, addr) {
			return nil, fmt.Errorf("the process at %s, whose log wins, does not answer on its HTTP port", winner.Addr)
		}
		err := c.ask(ctx, whileTheCommandWaits, g.Number, addr, adminapi.LoggedPath, nil, log)
		if refusedWith(err, http.StatusNotFound) {
			return nil, nil
		}
		if !busy(err) || g.leader() != nil || !pause(ctx, pollEvery) {
			return &log.Holding, err
		}
	}
}

func (c *Client) runsAt(ctx context.Context, group int, p roster.Process, addr string) bool {
	ctx, cancel := context.WithTimeout(ctx, lookTimeout)
	defer cancel()
	status, err := c.status(ctx, addr, group)
	return err == nil && status.Self.Boot == p.Boot
}

// routedDeeds returns the deeds that the voters of a few groups have seen in routes, those that serve first.
// It asks all their voters, since a deed that no route shows any more is not passed on to one with a new disk.
func (c *Client) routedDeeds(ctx context.Context, groups []*Group) []*keyspace.Deed {
	groups = slices.DeleteFunc(slices.Clone(groups), func(g *Group) bool { return len(g.running()) == 0 })
	slices.SortStableFunc(groups, func(a, b *Group) int { return b.Health.severity() - a.Health.severity() })
	var addrs []string
	for _, g := range groups[:min(len(groups), routingMapsAsked)] {
		for _, p := range g.running() {
			addrs = append(addrs, p.Addr)
		}
	}
	deeds := make([][]*keyspace.Deed, len(addrs))
	_ = forEach(addrs, func(addr string) error {
		return c.get(ctx, lookTimeout, addr, adminapi.DeedsPath, &deeds[slices.Index(addrs, addr)])
	})
	return slices.Concat(deeds...)
}

func (r *record) serves(group int) bool { return r.Holdings[group] != nil && r.Holdings[group].Serving }

// silent returns the groups that were asked and not heard, and the owners that this folder has no addresses for.
func (r *record) silent() (numbers []int) {
	for _, g := range r.groups {
		if r.Holdings[g.Number] == nil {
			numbers = append(numbers, g.Number)
		}
	}
	for _, owned := range r.Ordered().Ranges() {
		if owned.Group >= len(r.groups) {
			numbers = append(numbers, owned.Group)
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// served returns the map by which the groups serve, whatever the record says.
// It reports false unless each hash slot has exactly one serving owner.
func (r *record) served(inService int) (keyspace.Map, bool) {
	first, claimed := r.Finished.FirstGroups(), 0
	owners := keyspace.Even(first).WithGroups(inService)
	for group := range inService {
		if !r.serves(group) {
			return owners, false
		}
		owners = owners.With(r.Holdings[group].Map(first).RangesOf(group)...)
	}
	for group := range inService {
		own := r.Holdings[group].Map(first).RangesOf(group)
		if !slices.Equal(own, owners.RangesOf(group)) {
			return owners, false
		}
		claimed += keyspace.Count(own)
	}
	return owners, claimed == keyspace.HashSlots
}

// outOfLine returns the serving groups that have been rolled back past moves which cannot be made again.
func (r *record) outOfLine() []*Group {
	return slices.DeleteFunc(slices.Clone(r.groups), func(g *Group) bool {
		return !r.serves(g.Number) || r.Losses(r.Holdings[g.Number]).None()
	})
}

// errOutOfLine is the error for one of those.
func (c *Client) errOutOfLine(g *Group) error {
	return permanentError{fmt.Errorf("group %d has been rolled back past a move that cannot be made again: "+
		"`%s` shows what it would lose", g.Number, c.recoverCommand(g.Number))}
}

// checkProven returns an error if a group says that it has been given hash slots, and nothing proves
// that. If it is right, the record is behind. It could be a thief, though, so its word is never signed.
func (r *record) checkProven(matters func(claimant, owner int) bool) error {
	ordered := r.Ordered()
	for _, g := range r.groups {
		var claims []keyspace.Range
		if h := r.Holdings[g.Number]; h != nil {
			claims = h.Map(ordered.FirstGroups()).RangesOf(g.Number)
		} else if g.latest != nil && keyspace.CheckRanges(g.latest.HashSlots) == nil {
			claims = g.latest.HashSlots
		}
		for _, claim := range claims {
			for _, known := range ordered.Within(claim) {
				if known.Epoch < claim.Epoch && matters(g.Number, known.Group) {
					return permanentError{fmt.Errorf("group %d says that hash slots %d-%d have moved to it, and shows "+
						"no signature of a key in credentials/operators.pem. Finish any upgrade, list the key that "+
						"ordered the move, or put back the latest moves.json", g.Number, known.First, known.Last)}
				}
			}
		}
	}
	return nil
}

// checkWhole returns an error unless a command that works on the whole fleet can go by the record.
func (c *Client) checkWhole(r *record) error {
	// A retired group that serves can still send what it has.
	held := slices.DeleteFunc(r.Finished.Ranges(), func(owned keyspace.Range) bool { return r.serves(owned.Group) })
	for _, owned := range slices.Concat(held, r.Ordered().Ranges()) {
		switch {
		case owned.Group >= len(c.fleet.Voters):
			return fmt.Errorf("group %d owns hash slots, and is not in service in this fleet.toml: "+
				"fetch the latest with `muster pull`, and start any voters that are missing", owned.Group)
		case owned.Group >= c.fleet.Groups:
			return fmt.Errorf("group %d owns hash slots, and is retired in this fleet.toml: keep its voters and "+
				"their disks, and run `%s`", owned.Group, c.Command("resize", "--groups %d", len(c.fleet.Voters)))
		}
	}
	return r.checkProven(func(int, int) bool { return true })
}

// rebuildFromLeaders is rebuild, from every group that serves.
func (c *Client) rebuildFromLeaders(ctx context.Context) (*record, error) {
	return c.rebuild(ctx, c.lookAtAll(ctx), (*Client).hearQuorum)
}

// rebuildWhole is rebuildFromLeaders, and then checkWhole.
func (c *Client) rebuildWhole(ctx context.Context) (*record, error) {
	r, err := c.rebuildFromLeaders(ctx)
	if err != nil {
		return nil, err
	}
	return r, c.checkWhole(r)
}

// save brings the folder's copy up to date. The caller holds the folder's lock.
func (c *Client) save(r *record) error {
	if reflect.DeepEqual(r.Moves, *r.cached) {
		return nil
	}
	return c.fleet.RecordMoves(&r.Moves)
}

// ledgerFor returns what an order to form, recover or restore a group must carry.
func (c *Client) ledgerFor(r *record, g *Group) *keyspace.Ledger {
	if c.fleet.ForOrders(&r.Ledger) == nil {
		return nil
	}
	return r.SignedFor(g.Number, r.key, !g.hasSlotDown() && checkUpgraded([]*Group{g}, recordLevel) == nil)
}

// align brings a serving group into line with the record, and renews its deed. It loses what the record's Losses say.
func (c *Client) align(ctx context.Context, r *record, g *Group) error {
	if g.leader() == nil {
		return fmt.Errorf("group %d is %s, with no leader", g.Number, g.Health)
	}
	if err := checkUpgraded([]*Group{g}, recordLevel); err != nil {
		return err
	}
	a := adminapi.Alignment{
		Digest: r.Holdings[g.Number].Map(r.Finished.FirstGroups()).Digest(g.Number),
		Ledger: *(keyspace.Ledger{Finished: r.Finished}).SignedFor(g.Number, r.key, true),
	}
	return c.postOrder(ctx, askTimeout, g.Number, g.leader().Addr, adminapi.AlignPath, a, nil)
}
