package admin

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/writeid"
)

// rollCallPatience is how long an ordered roll call has before the group is
// surveyed again.
const rollCallPatience = 2 * time.Second

// A Recovery is the plan for one or more groups.
type Recovery struct {
	// ID changes whenever the evidence of any group does, or the set of groups.
	ID     string
	Groups []GroupRecovery
	// Silent are the groups that could not be asked which hash slots they hold.
	Silent []int
	// WrongDisks are the groups outside the plan that answered from disks which may lack a move to them.
	WrongDisks []int
	// Outdated, if set, says that voters have other files than this folder, and so may know of other groups.
	Outdated error

	record *record
	// horizonAt is when lostBirths was last called, if ever.
	horizonAt atomic.Pointer[time.Time]
}

// A GroupRecovery is one group's part in a Recovery.
type GroupRecovery struct {
	Group int
	Plan  orders.Plan
	// Obstacle, if set, is why the group is left out.
	Obstacle error
	// Losses are the hash slots that it would empty, and Kept those that would go on from its old copy.
	// Sessions is how many it has in all those.
	keyspace.Losses
	Kept     []keyspace.Range
	Sessions int
	// Moves are its unfinished ones, with any that the plan would reopen.
	Moves []keyspace.Move
	// After are the groups that are recovered before it, since they could otherwise drop the only copy of some hash slots.
	After []int

	coordinator string // where the process that made the plan was found
}

// Feasible returns the groups that the plan would recover.
func (r *Recovery) Feasible() []GroupRecovery {
	return slices.DeleteFunc(slices.Clone(r.Groups), func(g GroupRecovery) bool { return g.Obstacle != nil })
}

func (r *Recovery) includes(group int) bool {
	return slices.ContainsFunc(r.Groups, func(g GroupRecovery) bool { return g.Group == group && g.Obstacle == nil })
}

// Latched returns the groups that only a recovery, or the return of their disks, will start.
func (r *Report) Latched() (numbers []int) {
	for _, g := range r.Groups {
		if g.Health == Latched || g.Health == Emptied {
			numbers = append(numbers, g.Number)
		}
	}
	return numbers
}

// PlanRecovery surveys the groups, and then rebuilds the record of moves. It changes nothing.
//
// A group that serves needs no roll call. It has a plan only if it is out of line with the record.
// The plan begins with the groups that were asked for, and goes on with any that must be recovered before them.
func (c *Client) PlanRecovery(ctx context.Context, numbers ...int) (*Recovery, error) {
	for asked := len(numbers); ; {
		r, err := c.planGroups(ctx, numbers)
		if err != nil || r.record == nil {
			return r, err
		}
		sources := slices.DeleteFunc(r.sources(), func(source int) bool { return slices.Contains(numbers, source) })
		if len(sources) == 0 {
			r.settleSources(asked)
			r.WrongDisks = c.findWrongDisks(ctx, r)
			r.name()
			return r, nil
		}
		numbers = slices.Concat(numbers, sources)
	}
}

// planGroups plans for just these groups, and leaves the plan without an ID.
func (c *Client) planGroups(ctx context.Context, numbers []int) (*Recovery, error) {
	r := &Recovery{Groups: make([]GroupRecovery, len(numbers))}
	winners := make([]*keyspace.Holding, len(numbers))
	_ = forEach(numbers, func(number int) error {
		i := slices.Index(numbers, number)
		plan, coordinator, err := c.planOne(ctx, number)
		if err == nil {
			winners[i], err = c.hearWinner(ctx, plan)
		}
		r.Groups[i] = GroupRecovery{Group: number, Plan: plan, Obstacle: err, coordinator: coordinator}
		return nil
	})
	if !slices.ContainsFunc(r.Groups, func(g GroupRecovery) bool { return g.Obstacle == nil || g.Plan.Serving }) {
		return r, nil
	}
	hear := func(c *Client, ctx context.Context, g *Group) (*keyspace.Holding, []*keyspace.Deed) {
		if i := slices.Index(numbers, g.Number); i >= 0 && r.Groups[i].Obstacle == nil {
			return winners[i], nil
		}
		return c.hearAnyhow(ctx, g)
	}
	var err error
	r.record, err = c.rebuild(ctx, c.lookTwice(ctx), hear)
	if err != nil {
		return nil, err
	}
	r.record.salvage(numbers)
	for i := range r.Groups {
		r.Groups[i].foretell(r.record)
		if g := &r.Groups[i]; g.Plan.Serving && g.Obstacle != nil {
			g.Obstacle = c.withWhatIsLeft(g, r.record)
		}
	}
	r.awaitOwners()
	r.Silent = r.record.silent()
	if layout, err := c.fleet.Layout(); err == nil {
		r.Outdated = checkLayouts(r.record.groups[:c.fleet.Groups], layout)
	}
	return r, nil
}

// name gives the plan its ID.
func (r *Recovery) name() {
	digest := sha256.New()
	fmt.Fprintln(digest, r.Silent)
	for _, g := range r.Feasible() {
		fmt.Fprintln(digest, g.Group, g.Plan.ID, g.Losses, g.Kept, g.Moves)
		if g.Plan.Serving { // it has no survey, and a later rollback to the same disks would list the same losses
			fmt.Fprintln(digest, r.record.groups[g.Group].stamp())
		}
	}
	r.ID = hex.EncodeToString(digest.Sum(nil)[:6])
}

// foretell adds what would become of the group's hash slots.
func (g *GroupRecovery) foretell(r *record) {
	if h := r.Holdings[g.Group]; h != nil {
		g.Losses, g.Kept = r.keeping(g.Group).Losses(h), r.kept[g.Group]
		g.Sessions = h.SessionsIn(g.Deleted...) + h.SessionsIn(g.Kept...)
	}
	if g.Plan.Serving && r.serves(g.Group) && (!g.None() || len(g.Kept) > 0) {
		g.Obstacle = nil
	}
	if g.Obstacle == nil {
		g.Obstacle = r.checkProven(func(claimant, owner int) bool { return owner == g.Group && claimant != g.Group })
	}
	for _, m := range r.Unfinished {
		if m.Source == g.Group || m.Target == g.Group {
			g.Moves = append(g.Moves, m)
		}
	}
	g.After = slices.DeleteFunc(r.SourcesAtRisk(&r.unsalvaged, &r.Ledger, g.Group, r.keptBy), func(source int) bool { return !r.canKeep(source) })
}

// withWhatIsLeft adds the next step to the obstacle of a group that serves. An earlier recover may have been
// interrupted, or the group may be waiting for an old copy that another has.
func (c *Client) withWhatIsLeft(g *GroupRecovery, r *record) error {
	for _, m := range g.Moves {
		switch {
		case m.Target != g.Group || len(r.kept[m.Source]) == 0:
		case m.Source >= c.fleet.Groups:
			return fmt.Errorf("%w. It lacks hash slots whose only copy is in the retired group %d: run `%s`, and then `%s`",
				g.Obstacle, m.Source, c.Command("resize", "--groups %d", len(c.fleet.Voters)), c.recoverCommand(m.Source))
		default:
			return fmt.Errorf("%w. It lacks hash slots whose only copy is in group %d: see `%s`", g.Obstacle, m.Source, c.recoverCommand(m.Source))
		}
	}
	switch {
	case len(g.Moves) > 0:
		return fmt.Errorf("%w. It has unfinished moves: run `%s`, and then `%s`", g.Obstacle, c.Command("move", "--finish"), c.Command("status", ""))
	case g.Group < len(r.groups) && len(r.groups[g.Group].unrepaired()) > 0: // a retired source may no longer be needed
		return fmt.Errorf("%w. It refuses commands on aliases until they are repaired: run `%s --aliases`", g.Obstacle, c.recoverCommand(g.Group))
	}
	return g.Obstacle
}

// planOne returns a group's plan, and an error if it cannot be carried out.
//
// A survey reads five whole logs, so only the operator's timeout bounds it. It
// gets half of what is left, so that one hung disk leaves time for the other groups.
func (c *Client) planOne(ctx context.Context, number int) (plan orders.Plan, coordinator string, err error) {
	if deadline, ok := ctx.Deadline(); ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	for again, began := true, time.Now(); again; {
		g := c.Look(ctx, number)[0]
		plan, coordinator, err = c.survey(ctx, g)
		if err == nil && !plan.Serving {
			err = c.checkStandbys(g, plan)
		}
		if slot, ok := stalledAndMissing(g, plan); ok && err == nil {
			err = fmt.Errorf("slot %d of group %d %w", slot, number, errStalled)
		}
		mayYetAnswer := len(silentWitnesses(plan)) > 0 && time.Since(began) < witnessPatience
		again = (mayYetAnswer || busy(err) || errors.Is(err, errStalled)) && pause(ctx, pollEvery)
	}
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("%w; if a disk is slow, run this again with a longer --timeout", err)
	}
	if err == nil {
		_, err = plan.Order(orders.Recover, time.Now())
	}
	if err == nil || errors.Is(err, orders.ErrNameASide) {
		err = errors.Join(c.checkWitnesses(plan), c.checkSide(plan))
	}
	return plan, coordinator, err
}

// checkStandbys returns an error if a slot has only a process that stands by. A plan must not name that: the
// group could then restart by itself, with an empty disk in place of one that may have the only copy of a write.
func (c *Client) checkStandbys(g *Group, plan orders.Plan) error {
	for _, p := range g.Others {
		if p.status.Standby && !plan.Slots[p.Slot].Present && g.Slots[p.Slot].Condition == Down {
			return fmt.Errorf("slot %d of group %d has only an empty process that stands by, and its voter's disk may have "+
				"writes that no other has. Start the voter at %s. If its host is dead for good, run `%s`",
				p.Slot, g.Number, g.Slots[p.Slot].Addr, c.Command("host remove", "%s --gone", fleet.HostOf(g.Slots[p.Slot].Addr)))
		}
	}
	return nil
}

var errStalled = errors.New("is running, but is too busy with its disk to answer")

// stalledAndMissing finds a slot that a plan lacks only because its process is slow.
func stalledAndMissing(g *Group, plan orders.Plan) (slot int, found bool) {
	for slot, s := range plan.Slots {
		if !plan.Serving && !s.Present && g.Slots[slot].Stalled {
			return slot, true
		}
	}
	return 0, false
}

// Recover carries out a confirmed plan, and waits until its groups serve. The caller holds the folder's lock.
func (c *Client) Recover(ctx context.Context, r *Recovery) error {
	if len(r.Feasible()) == 0 {
		return nil
	}
	if err := c.save(r.record); err != nil {
		return err
	}
	sources := r.sources()
	first := slices.DeleteFunc(r.Feasible(), func(g GroupRecovery) bool { return !slices.Contains(sources, g.Group) })
	rest := slices.DeleteFunc(r.Feasible(), func(g GroupRecovery) bool { return slices.Contains(sources, g.Group) })
	err := c.recoverGroups(ctx, r, first)
	if err == nil {
		err = forEach(first, func(g GroupRecovery) error { return c.checkKept(ctx, r.record, g) })
	}
	if err != nil {
		return fmt.Errorf("%w. The groups that count on its old copy have not been recovered: run this again without --confirm", err)
	}
	return c.recoverGroups(ctx, r, rest)
}

// recoverGroups carries out some groups' parts of a plan, side by side.
func (c *Client) recoverGroups(ctx context.Context, r *Recovery, groups []GroupRecovery) error {
	return forEach(groups, func(g GroupRecovery) (err error) {
		switch {
		case g.Plan.Serving && r.mayLose(g):
			err = c.raiseHorizon(ctx, r.record.groups[g.Group], r.lostBirths())
			if err == nil {
				err = c.alignWithLoss(ctx, r.record, c.Look(ctx, g.Group)[0])
			}
		case g.Plan.Serving:
			err = c.align(ctx, r.record, c.Look(ctx, g.Group)[0])
		default:
			err = c.recoverOne(ctx, g.Plan, g.coordinator, func(o *orders.Order) { c.completeOrder(o, r, g) })
		}
		if err != nil {
			return fmt.Errorf("group %d: %w", g.Group, err)
		}
		return nil
	})
}

// completeOrder adds to a group's order what its plan does not say.
func (c *Client) completeOrder(o *orders.Order, r *Recovery, g GroupRecovery) {
	all, lossy := r.record.groups, r.mayLose(g)
	seen := all[g.Group]
	o.Ledger, o.Level = c.ledgerFor(r.record, seen), foundingLevel(all, seen, false)
	o.Lossy, o.Lossless = lossy, !lossy
	var lost writeid.Span
	if lossy {
		lost = r.lostBirths()
	}
	orderHorizon(o, seen, fleetDatesIDs(all, true), lost)
}

// FinishReopened finishes the moves that a recovery has reopened, as far as their groups serve by now.
func (m *Mover) FinishReopened(ctx context.Context, r *Recovery) error {
	var reopened []keyspace.Move
	for _, move := range r.record.Unfinished {
		ours := slices.ContainsFunc(r.Feasible(), func(g GroupRecovery) bool {
			return g.Group == move.Source || g.Group == move.Target
		})
		if ours && !r.record.cached.IsUnfinished(&move) && max(move.Source, move.Target) < m.fleet.Groups &&
			total(m.Look(ctx, move.Source, move.Target)).GroupsServing == 2 {
			reopened = append(reopened, move)
		}
	}
	if len(reopened) == 0 {
		return nil
	}
	if err := m.carryOutAll(ctx, reopened); err != nil {
		return err
	}
	return m.RenewDeeds(ctx)
}

// ErrEvidenceChanged means that a plan was confirmed against evidence that no longer holds.
var ErrEvidenceChanged = errors.New("the evidence is not what was confirmed: look at the new plan, and confirm that")

// recoverOne orders the roll call, and again for as long as it fails and the
// evidence stays exactly what was confirmed.
func (c *Client) recoverOne(ctx context.Context, confirmed orders.Plan, coordinator string, complete func(*orders.Order)) error {
	for plan := confirmed; ; {
		order, err := plan.Order(orders.Recover, time.Now())
		if err != nil {
			return err
		}
		complete(&order)
		if err := c.deliver(ctx, coordinator, order); forbidden(err) {
			return err
		}
		if err := c.awaitRollCall(ctx, plan.Group); !errors.Is(err, errNoFounding) {
			return err
		}
		plan, coordinator, err = c.planOne(ctx, plan.Group)
		if plan.Serving {
			return nil
		} else if err != nil {
			return err
		} else if plan.ID != confirmed.ID || !writtenOff(confirmed).Covers(writtenOff(plan)) {
			return ErrEvidenceChanged
		}
	}
}

var errNoFounding = errors.New("the roll call did not end in a founding")

// awaitRollCall waits for as long as a roll call is under way.
func (c *Client) awaitRollCall(ctx context.Context, number int) error {
	for began := time.Now(); pause(ctx, pollEvery); {
		g := c.Look(ctx, number)[0]
		underWay := g.Health.Serving() || g.count(func(p Process) bool { return p.is(voter.Joining) }) > 0
		switch {
		case g.settled() && g.isNoted():
			return nil
		case !underWay && time.Since(began) > rollCallPatience:
			return errNoFounding
		}
	}
	return fmt.Errorf("it is not serving yet: see `%s`", c.statusCommand(number))
}
