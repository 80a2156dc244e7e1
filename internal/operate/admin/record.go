package admin

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/store/keyspace"
)

// A record is the record of moves as a command has rebuilt it, from the folder's copy and from the groups.
type record struct {
	fleet.Moves
	keyspace.Evidence
	cached *fleet.Moves
	groups []*Group
	// kept has, by group, the old copies that a recovery would go on from.
	kept map[int][]keyspace.Range
	// unsalvaged is the record before those were counted on.
	unsalvaged keyspace.Ledger
	key        ed25519.PrivateKey // the operator's
}

// rebuild merges the folder's copy with what the groups in service hold, and if need be the retired ones.
// It writes nothing.
func (c *Client) rebuild(ctx context.Context, groups []*Group, hear hearing) (*record, error) {
	if err := checkNotOutdated(groups); err != nil {
		return nil, err
	}
	key, err := c.fleet.OperatorKey()
	if err != nil {
		return nil, err
	}
	return c.gather(ctx, &record{groups: groups, key: key}, hear)
}

// gather is rebuild for a record that has its groups, and perhaps no key.
func (c *Client) gather(ctx context.Context, r *record, hear hearing) (*record, error) {
	groups := r.groups
	r.Evidence = keyspace.Evidence{Fleet: c.fleet.Name, Holdings: map[int]*keyspace.Holding{}}
	obeyed, err := c.fleet.Operators()
	if err != nil {
		return nil, err
	}
	r.Operators = slices.Concat(obeyed, c.Trusted)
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
		r.InService = len(groups) // only now, since a retired group might have had the only trace of a move
		r.groups, r.Ledger = slices.Concat(groups, retired), r.Merge(r.cached.Ledger)
	}
	r.Operators = obeyed // whatever only a trusted key has signed must be signed again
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
// Without the operator's key it cannot ask for their holdings, and learns from the deeds in routes.
func (c *Client) LearnMoves(ctx context.Context) error {
	hear := (*Client).hearQuorum
	if _, err := c.fleet.OperatorKey(); err != nil {
		hear = (*Client).hearNothing
	}
	for began := time.Now(); ; {
		r, err := c.gather(ctx, &record{groups: c.lookAtAll(ctx)}, hear)
		if err != nil {
			return err
		}
		// The route of a move that has just ended may have yet to spread.
		unproven := r.checkProven(func(int, int) bool { return true })
		if unproven == nil || time.Since(began) > hearingPatience || !pause(ctx, 4*pollEvery) {
			return cmp.Or(c.save(r), unproven)
		}
	}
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
						"no signature of a key in credentials/operators.pem. Put back the latest "+
						"moves.json. %s", g.Number, known.First, known.Last, trustAdvice)}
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

// salvage has the recovery of some groups go on from old copies of hash slots, where those are the only ones.
func (r *record) salvage(numbers []int) {
	r.Ledger = r.Reopen(r.Ledger, func(group int) bool { return slices.Contains(numbers, group) && !r.serves(group) })
	r.unsalvaged = r.Ledger
	r.Ledger = r.Salvage(r.Ledger, func(source, target int) bool {
		return r.canKeep(source) && (slices.Contains(numbers, source) || slices.Contains(numbers, target))
	})
	r.kept = map[int][]keyspace.Range{}
	for _, g := range r.groups {
		if r.canKeep(g.Number) {
			r.kept[g.Number] = r.OldCopies(r.Holdings[g.Number])
		}
	}
}

// canKeep reports whether a group has been heard, and so could go on from an old copy.
func (r *record) canKeep(group int) bool {
	return group < len(r.groups) && r.Holdings[group] != nil
}

func (r *record) keptBy(group int) []keyspace.Range { return r.kept[group] }

// keeping returns the record as a recovery would give it to one group.
func (r *record) keeping(group int) *keyspace.Ledger {
	l := r.Ledger
	l.Kept = r.kept[group]
	return &l
}

// toldTo is keeping, with the map that the group is to be given.
func (r *record) toldTo(group int) *keyspace.Ledger {
	l := r.keeping(group)
	l.Finished = r.MapFor(l, group, r.keptBy)
	return l
}

// ledgerFor returns what an order to form, recover or restore a group must carry.
func (c *Client) ledgerFor(r *record, g *Group) *keyspace.Ledger {
	if c.fleet.ForOrders(&r.Ledger) == nil {
		return nil
	}
	return r.toldTo(g.Number).SignedFor(g.Number, r.key)
}

// align brings a serving group into line with the record, and renews its deed. It loses what the record's Losses say.
func (c *Client) align(ctx context.Context, r *record, g *Group) error {
	if g.leader() == nil {
		return fmt.Errorf("group %d is %s, with no leader", g.Number, g.Health)
	}
	a := adminapi.Alignment{
		Digest: r.Holdings[g.Number].Map(r.Finished.FirstGroups()).Digest(g.Number),
		Ledger: *r.toldTo(g.Number).ForAlignment(g.Number).SignedFor(g.Number, r.key),
	}
	return c.postOrder(ctx, askTimeout, g.Number, g.leader().Addr, adminapi.AlignPath, a, nil)
}
