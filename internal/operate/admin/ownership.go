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

// A Ownership is the record of moves as a command has rebuilt it, from the folder's copy and from the groups.
type Ownership struct {
	fleet.Moves
	keyspace.Evidence
	Cached *fleet.Moves
	Groups []*Group
	// KeptCopies has, by group, the old copies that a recovery would go on from.
	KeptCopies map[int][]keyspace.Range
	// Unsalvaged is the record before those were counted on.
	Unsalvaged keyspace.Ledger
	key        ed25519.PrivateKey // the operator's
}

// Rebuild merges the folder's copy with what the groups in service hold, and if need be the retired ones.
// It writes nothing.
func (c *Client) Rebuild(ctx context.Context, groups []*Group, hear Hearing) (*Ownership, error) {
	if err := CheckNotOutdated(groups); err != nil {
		return nil, err
	}
	key, err := c.Config.OperatorKey()
	if err != nil {
		return nil, err
	}
	return c.gather(ctx, &Ownership{Groups: groups, key: key}, hear)
}

// gather is rebuild for a record that has its groups, and perhaps no key.
func (c *Client) gather(ctx context.Context, r *Ownership, hear Hearing) (*Ownership, error) {
	groups := r.Groups
	r.Evidence = keyspace.Evidence{Fleet: c.Config.Name, Holdings: map[int]*keyspace.Holding{}}
	obeyed, err := c.Config.Operators()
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
	_ = ForEach(groups, ask)
	r.Routed = append(r.Routed, c.routedDeeds(ctx, groups)...)
	r.Cached, err = c.Config.Moves()
	if err != nil {
		return nil, err
	}
	r.Goal, r.Ledger = r.Cached.Goal, r.Merge(r.Cached.Ledger)
	// Groups do not answer at one instant, so one may only have seemed to be behind another operator's move.
	if behind := r.OutOfLine(); len(behind) > 0 {
		_ = ForEach(behind, ask)
		r.Ledger = r.Merge(r.Cached.Ledger)
	}
	if len(groups) < len(c.Config.Voters) && r.mayNeedRetired(len(groups)) {
		retired := c.Look(ctx, numbersFrom(len(groups), len(c.Config.Voters))...)
		_ = ForEach(retired, ask)
		r.InService = len(groups) // only now, since a retired group might have had the only trace of a move
		r.Groups, r.Ledger = slices.Concat(groups, retired), r.Merge(r.Cached.Ledger)
	}
	r.Operators = obeyed // whatever only a trusted key has signed must be signed again
	return r, ctx.Err()
}

// mayNeedRetired reports whether sessions may be with a group that is not in service. Another operator may have moved
// them there as it was being retired. Or it has been rolled back along with the rest, and has what another lacks.
func (r *Ownership) mayNeedRetired(inService int) bool {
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
	r, err := c.RebuildFromLeaders(ctx)
	return err == nil && len(r.Groups) > c.Config.Groups, err
}

// LearnMoves brings the folder's record up to date from the groups that serve. The caller holds the folder's lock.
// Without the operator's key it cannot ask for their holdings, and learns from the deeds in routes.
func (c *Client) LearnMoves(ctx context.Context) error {
	hear := (*Client).HearQuorum
	if _, err := c.Config.OperatorKey(); err != nil {
		hear = (*Client).HearNothing
	}
	for began := time.Now(); ; {
		r, err := c.gather(ctx, &Ownership{Groups: c.LookAtAll(ctx)}, hear)
		if err != nil {
			return err
		}
		// The route of a move that has just ended may have yet to spread.
		unproven := r.CheckProven(func(int, int) bool { return true })
		if unproven == nil || time.Since(began) > hearingPatience || !Pause(ctx, 4*PollEvery) {
			return cmp.Or(c.SaveOwnership(r), unproven)
		}
	}
}

func (r *Ownership) Serves(group int) bool {
	return r.Holdings[group] != nil && r.Holdings[group].Serving
}

// Silent returns the groups that were asked and not heard, and the owners that this folder has no addresses for.
func (r *Ownership) Silent() (numbers []int) {
	for _, g := range r.Groups {
		if r.Holdings[g.Number] == nil {
			numbers = append(numbers, g.Number)
		}
	}
	for _, owned := range r.Ordered().Ranges() {
		if owned.Group >= len(r.Groups) {
			numbers = append(numbers, owned.Group)
		}
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

// Served returns the map by which the groups serve, whatever the record says.
// It reports false unless each hash slot has exactly one serving owner.
func (r *Ownership) Served(inService int) (keyspace.Map, bool) {
	first, claimed := r.Finished.FirstGroups(), 0
	owners := keyspace.Even(first).WithGroups(inService)
	for group := range inService {
		if !r.Serves(group) {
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

// OutOfLine returns the serving groups that have been rolled back past moves which cannot be made again.
func (r *Ownership) OutOfLine() []*Group {
	return slices.DeleteFunc(slices.Clone(r.Groups), func(g *Group) bool {
		return !r.Serves(g.Number) || r.Losses(r.Holdings[g.Number]).None()
	})
}

// ErrOutOfLine is the error for one of those.
func (c *Client) ErrOutOfLine(g *Group) error {
	return Permanent(fmt.Errorf("group %d has been rolled back past a move that cannot be made again: "+
		"`%s` shows what it would lose", g.Number, c.RecoverCommand(g.Number)))
}

// CheckProven returns an error if a group says that it has been given hash slots, and nothing proves
// that. If it is right, the record is behind. It could be a thief, though, so its word is never signed.
func (r *Ownership) CheckProven(matters func(claimant, owner int) bool) error {
	ordered := r.Ordered()
	for _, g := range r.Groups {
		var claims []keyspace.Range
		if h := r.Holdings[g.Number]; h != nil {
			claims = h.Map(ordered.FirstGroups()).RangesOf(g.Number)
		} else if g.Latest != nil && keyspace.CheckRanges(g.Latest.HashSlots) == nil {
			claims = g.Latest.HashSlots
		}
		for _, claim := range claims {
			for _, known := range ordered.Within(claim) {
				if known.Epoch < claim.Epoch && matters(g.Number, known.Group) {
					return Permanent(fmt.Errorf("group %d says that hash slots %d-%d have moved to it, and shows "+
						"no signature of a key in credentials/operators.pem. Put back the latest "+
						"moves.json. %s", g.Number, known.First, known.Last, TrustAdvice))
				}
			}
		}
	}
	return nil
}

// CheckWhole returns an error unless a command that works on the whole fleet can go by the record.
func (c *Client) CheckWhole(r *Ownership) error {
	// A retired group that serves can still send what it has.
	held := slices.DeleteFunc(r.Finished.Ranges(), func(owned keyspace.Range) bool { return r.Serves(owned.Group) })
	for _, owned := range slices.Concat(held, r.Ordered().Ranges()) {
		switch {
		case owned.Group >= len(c.Config.Voters):
			return fmt.Errorf("group %d owns hash slots, and is not in service in this fleet.toml: "+
				"fetch the latest with `muster pull`, and start any voters that are missing", owned.Group)
		case owned.Group >= c.Config.Groups:
			return fmt.Errorf("group %d owns hash slots, and is retired in this fleet.toml: keep its voters and "+
				"their disks, and run `%s`", owned.Group, c.Command("resize", "--groups %d", len(c.Config.Voters)))
		}
	}
	return r.CheckProven(func(int, int) bool { return true })
}

// RebuildFromLeaders is rebuild, from every group that serves.
func (c *Client) RebuildFromLeaders(ctx context.Context) (*Ownership, error) {
	return c.Rebuild(ctx, c.LookAtAll(ctx), (*Client).HearQuorum)
}

// RebuildWhole is rebuildFromLeaders, and then checkWhole.
func (c *Client) RebuildWhole(ctx context.Context) (*Ownership, error) {
	r, err := c.RebuildFromLeaders(ctx)
	if err != nil {
		return nil, err
	}
	return r, c.CheckWhole(r)
}

// SaveOwnership brings the folder's copy up to date. The caller holds the folder's lock.
func (c *Client) SaveOwnership(r *Ownership) error {
	if reflect.DeepEqual(r.Moves, *r.Cached) {
		return nil
	}
	return c.Config.RecordMoves(&r.Moves)
}

// SalvageOldCopies has the recovery of some groups go on from old copies of hash slots, where those are the only ones.
func (r *Ownership) SalvageOldCopies(numbers []int) {
	r.Ledger = r.Reopen(r.Ledger, func(group int) bool { return slices.Contains(numbers, group) && !r.Serves(group) })
	r.Unsalvaged = r.Ledger
	r.Ledger = r.Salvage(r.Ledger, func(source, target int) bool {
		return r.CanKeep(source) && (slices.Contains(numbers, source) || slices.Contains(numbers, target))
	})
	r.KeptCopies = map[int][]keyspace.Range{}
	for _, g := range r.Groups {
		if r.CanKeep(g.Number) {
			r.KeptCopies[g.Number] = r.OldCopies(r.Holdings[g.Number])
		}
	}
}

// CanKeep reports whether a group has been heard, and so could go on from an old copy.
func (r *Ownership) CanKeep(group int) bool {
	return group < len(r.Groups) && r.Holdings[group] != nil
}

func (r *Ownership) KeptBy(group int) []keyspace.Range { return r.KeptCopies[group] }

// Keeping returns the record as a recovery would give it to one group.
func (r *Ownership) Keeping(group int) *keyspace.Ledger {
	l := r.Ledger
	l.Kept = r.KeptCopies[group]
	return &l
}

// toldTo is keeping, with the map that the group is to be given.
func (r *Ownership) toldTo(group int) *keyspace.Ledger {
	l := r.Keeping(group)
	l.Finished = r.MapFor(l, group, r.KeptBy)
	return l
}

// LedgerFor returns what an order to form, recover or restore a group must carry.
func (c *Client) LedgerFor(r *Ownership, g *Group) *keyspace.Ledger {
	if c.Config.ForOrders(&r.Ledger) == nil {
		return nil
	}
	return r.toldTo(g.Number).SignedFor(g.Number, r.key)
}

// Align brings a serving group into line with the record, and renews its deed. It loses what the record's Losses say.
func (c *Client) Align(ctx context.Context, r *Ownership, g *Group) error {
	if g.Leader() == nil {
		return fmt.Errorf("group %d is %s, with no leader", g.Number, g.Health)
	}
	a := adminapi.Alignment{
		Digest: r.Holdings[g.Number].Map(r.Finished.FirstGroups()).Digest(g.Number),
		Ledger: *r.toldTo(g.Number).ForAlignment(g.Number).SignedFor(g.Number, r.key),
	}
	return c.PostOrder(ctx, AskTimeout, g.Number, g.Leader().Addr, adminapi.AlignPath, a, nil)
}

const TrustAdvice = "If a key that has since been replaced ordered that move, and no thief did, run " +
	"`muster move --finish --trust-keys FILE`, with an earlier operators.pem. " +
	"`muster rotate operator` keeps one in " + fleet.ReplacedOperatorsPath
