package recovery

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
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/writeid"
)

// RollCallPatience is how long an ordered roll call has before the group is
// surveyed again.
const RollCallPatience = 2 * time.Second

// A Plan is the plan for one or more groups.
type Plan struct {
	// ID changes whenever the evidence of any group does, or the set of groups.
	ID     string
	Groups []GroupPlan
	// Silent are the groups that could not be asked which hash slots they hold.
	Silent []int
	// WrongDisks are the groups outside the plan that answered from disks which may lack a move to them.
	WrongDisks []int
	// Outdated, if set, says that voters have other files than this folder, and so may know of other groups.
	Outdated error

	Ownership *admin.Ownership
	// horizonAt is when lostBirths was last called, if ever.
	horizonAt atomic.Pointer[time.Time]
}

// A GroupPlan is one group's part in a Recovery.
type GroupPlan struct {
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
func (r *Plan) Feasible() []GroupPlan {
	return slices.DeleteFunc(slices.Clone(r.Groups), func(g GroupPlan) bool { return g.Obstacle != nil })
}

func (r *Plan) includes(group int) bool {
	return slices.ContainsFunc(r.Groups, func(g GroupPlan) bool { return g.Group == group && g.Obstacle == nil })
}

// Latched returns the groups that only a recovery, or the return of their disks, will start.
func Latched(r *health.Report) (numbers []int) {
	for _, g := range r.Groups {
		if g.Health == admin.Latched || g.Health == admin.Emptied {
			numbers = append(numbers, g.Number)
		}
	}
	return numbers
}

// NewPlan surveys the groups, and then rebuilds the record of moves. It changes nothing.
//
// A group that serves needs no roll call. It has a plan only if it is out of line with the record.
// The plan begins with the groups that were asked for, and goes on with any that must be recovered before them.
func NewPlan(ctx context.Context, c *admin.Client, numbers ...int) (*Plan, error) {
	for asked := len(numbers); ; {
		r, err := planGroups(ctx, c, numbers)
		if err != nil || r.Ownership == nil {
			return r, err
		}
		sources := slices.DeleteFunc(r.sources(), func(source int) bool { return slices.Contains(numbers, source) })
		if len(sources) == 0 {
			r.settleSources(asked)
			r.WrongDisks = findWrongDisks(ctx, c, r)
			r.name()
			return r, nil
		}
		numbers = slices.Concat(numbers, sources)
	}
}

// planGroups plans for just these groups, and leaves the plan without an ID.
func planGroups(ctx context.Context, c *admin.Client, numbers []int) (*Plan, error) {
	r := &Plan{Groups: make([]GroupPlan, len(numbers))}
	winners := make([]*keyspace.Holding, len(numbers))
	_ = admin.ForEach(numbers, func(number int) error {
		i := slices.Index(numbers, number)
		plan, coordinator, err := planOne(ctx, c, number)
		if err == nil {
			winners[i], err = c.HearWinner(ctx, plan)
		}
		r.Groups[i] = GroupPlan{Group: number, Plan: plan, Obstacle: err, coordinator: coordinator}
		return nil
	})
	if !slices.ContainsFunc(r.Groups, func(g GroupPlan) bool { return g.Obstacle == nil || g.Plan.Serving }) {
		return r, nil
	}
	hear := func(c *admin.Client, ctx context.Context, g *admin.Group) (*keyspace.Holding, []*keyspace.Deed) {
		if i := slices.Index(numbers, g.Number); i >= 0 && r.Groups[i].Obstacle == nil {
			return winners[i], nil
		}
		return c.HearAnyhow(ctx, g)
	}
	var err error
	r.Ownership, err = c.Rebuild(ctx, c.LookTwice(ctx), hear)
	if err != nil {
		return nil, err
	}
	r.Ownership.SalvageOldCopies(numbers)
	for i := range r.Groups {
		r.Groups[i].foretell(r.Ownership)
		if g := &r.Groups[i]; g.Plan.Serving && g.Obstacle != nil {
			g.Obstacle = withWhatIsLeft(c, g, r.Ownership)
		}
	}
	r.awaitOwners()
	r.Silent = r.Ownership.Silent()
	if layout, err := c.Config.Layout(); err == nil {
		r.Outdated = moves.CheckLayouts(r.Ownership.Groups[:c.Config.Groups], layout)
	}
	return r, nil
}

// name gives the plan its ID.
func (r *Plan) name() {
	digest := sha256.New()
	fmt.Fprintln(digest, r.Silent)
	for _, g := range r.Feasible() {
		fmt.Fprintln(digest, g.Group, g.Plan.ID, g.Losses, g.Kept, g.Moves)
		if g.Plan.Serving { // it has no survey, and a later rollback to the same disks would list the same losses
			fmt.Fprintln(digest, r.Ownership.Groups[g.Group].Stamp())
		}
	}
	r.ID = hex.EncodeToString(digest.Sum(nil)[:6])
}

// foretell adds what would become of the group's hash slots.
func (g *GroupPlan) foretell(r *admin.Ownership) {
	if h := r.Holdings[g.Group]; h != nil {
		g.Losses, g.Kept = r.Keeping(g.Group).Losses(h), r.KeptCopies[g.Group]
		g.Sessions = h.SessionsIn(g.Deleted...) + h.SessionsIn(g.Kept...)
	}
	if g.Plan.Serving && r.Serves(g.Group) && (!g.None() || len(g.Kept) > 0) {
		g.Obstacle = nil
	}
	if g.Obstacle == nil {
		g.Obstacle = r.CheckProven(func(claimant, owner int) bool { return owner == g.Group && claimant != g.Group })
	}
	for _, m := range r.Unfinished {
		if m.Source == g.Group || m.Target == g.Group {
			g.Moves = append(g.Moves, m)
		}
	}
	g.After = slices.DeleteFunc(r.SourcesAtRisk(&r.Unsalvaged, &r.Ledger, g.Group, r.KeptBy), func(source int) bool { return !r.CanKeep(source) })
}

// withWhatIsLeft adds the next step to the obstacle of a group that serves. An earlier recover may have been
// interrupted, or the group may be waiting for an old copy that another has.
func withWhatIsLeft(c *admin.Client, g *GroupPlan, r *admin.Ownership) error {
	for _, m := range g.Moves {
		switch {
		case m.Target != g.Group || len(r.KeptCopies[m.Source]) == 0:
		case m.Source >= c.Config.Groups:
			return fmt.Errorf("%w. It lacks hash slots whose only copy is in the retired group %d: run `%s`, and then `%s`",
				g.Obstacle, m.Source, c.Command("resize", "--groups %d", len(c.Config.Voters)), c.RecoverCommand(m.Source))
		default:
			return fmt.Errorf("%w. It lacks hash slots whose only copy is in group %d: see `%s`", g.Obstacle, m.Source, c.RecoverCommand(m.Source))
		}
	}
	switch {
	case len(g.Moves) > 0:
		return fmt.Errorf("%w. It has unfinished moves: run `%s`, and then `%s`", g.Obstacle, c.Command("move", "--finish"), c.Command("status", ""))
	case g.Group < len(r.Groups) && len(r.Groups[g.Group].Unrepaired()) > 0: // a retired source may no longer be needed
		return fmt.Errorf("%w. It refuses commands on aliases until they are repaired: run `%s --aliases`", g.Obstacle, c.RecoverCommand(g.Group))
	}
	return g.Obstacle
}

// planOne returns a group's plan, and an error if it cannot be carried out.
//
// A survey reads five whole logs, so only the operator's timeout bounds it. It
// gets half of what is left, so that one hung disk leaves time for the other groups.
func planOne(ctx context.Context, c *admin.Client, number int) (plan orders.Plan, coordinator string, err error) {
	if deadline, ok := ctx.Deadline(); ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	for again, began := true, time.Now(); again; {
		g := c.Look(ctx, number)[0]
		plan, coordinator, err = c.Survey(ctx, g)
		if err == nil && !plan.Serving {
			err = checkStandbys(c, g, plan)
		}
		if slot, ok := stalledAndMissing(g, plan); ok && err == nil {
			err = fmt.Errorf("slot %d of group %d %w", slot, number, errStalled)
		}
		mayYetAnswer := len(silentWitnesses(plan)) > 0 && time.Since(began) < witnessPatience
		again = (mayYetAnswer || admin.Busy(err) || errors.Is(err, errStalled)) && admin.Pause(ctx, admin.PollEvery)
	}
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("%w; if a disk is slow, run this again with a longer --timeout", err)
	}
	if err == nil {
		_, err = plan.Order(orders.Recover, time.Now())
	}
	if err == nil || errors.Is(err, orders.ErrNameASide) {
		err = errors.Join(checkWitnesses(c, plan), checkSide(c, plan))
	}
	return plan, coordinator, err
}

// checkStandbys returns an error if a slot has only a process that stands by. A plan must not name that: the
// group could then restart by itself, with an empty disk in place of one that may have the only copy of a write.
func checkStandbys(c *admin.Client, g *admin.Group, plan orders.Plan) error {
	for _, p := range g.Others {
		if p.Status.Standby && !plan.Slots[p.Slot].Present && g.Slots[p.Slot].Condition == admin.Down {
			return fmt.Errorf("slot %d of group %d has only an empty process that stands by, and its voter's disk may have "+
				"writes that no other has. Start the voter at %s. If its host is dead for good, run `%s`",
				p.Slot, g.Number, g.Slots[p.Slot].Addr, c.Command("host remove", "%s --gone", fleet.HostOf(g.Slots[p.Slot].Addr)))
		}
	}
	return nil
}

var errStalled = errors.New("is running, but is too busy with its disk to answer")

// stalledAndMissing finds a slot that a plan lacks only because its process is slow.
func stalledAndMissing(g *admin.Group, plan orders.Plan) (slot int, found bool) {
	for slot, s := range plan.Slots {
		if !plan.Serving && !s.Present && g.Slots[slot].Stalled {
			return slot, true
		}
	}
	return 0, false
}

// Recover carries out a confirmed plan, and waits until its groups serve. The caller holds the folder's lock.
func Recover(ctx context.Context, c *admin.Client, r *Plan) error {
	if len(r.Feasible()) == 0 {
		return nil
	}
	if err := c.SaveOwnership(r.Ownership); err != nil {
		return err
	}
	sources := r.sources()
	first := slices.DeleteFunc(r.Feasible(), func(g GroupPlan) bool { return !slices.Contains(sources, g.Group) })
	rest := slices.DeleteFunc(r.Feasible(), func(g GroupPlan) bool { return slices.Contains(sources, g.Group) })
	err := recoverGroups(ctx, c, r, first)
	if err == nil {
		err = admin.ForEach(first, func(g GroupPlan) error { return checkKept(ctx, c, r.Ownership, g) })
	}
	if err != nil {
		return fmt.Errorf("%w. The groups that count on its old copy have not been recovered: run this again without --confirm", err)
	}
	return recoverGroups(ctx, c, r, rest)
}

// recoverGroups carries out some groups' parts of a plan, side by side.
func recoverGroups(ctx context.Context, c *admin.Client, r *Plan, groups []GroupPlan) error {
	return admin.ForEach(groups, func(g GroupPlan) (err error) {
		switch {
		case g.Plan.Serving && r.mayLose(g):
			err = RaiseHorizon(ctx, c, r.Ownership.Groups[g.Group], r.lostBirths())
			if err == nil {
				err = alignWithLoss(ctx, c, r.Ownership, c.Look(ctx, g.Group)[0])
			}
		case g.Plan.Serving:
			err = c.Align(ctx, r.Ownership, c.Look(ctx, g.Group)[0])
		default:
			err = recoverOne(ctx, c, g.Plan, g.coordinator, func(o *orders.Order) { completeOrder(c, o, r, g) })
		}
		if err != nil {
			return fmt.Errorf("group %d: %w", g.Group, err)
		}
		return nil
	})
}

// completeOrder adds to a group's order what its plan does not say.
func completeOrder(c *admin.Client, o *orders.Order, r *Plan, g GroupPlan) {
	all, lossy := r.Ownership.Groups, r.mayLose(g)
	seen := all[g.Group]
	o.Ledger, o.Level = c.LedgerFor(r.Ownership, seen), admin.FoundingLevel(all, seen, false)
	o.Lossy, o.Lossless = lossy, !lossy
	var lost writeid.Span
	if lossy {
		lost = r.lostBirths()
	}
	OrderHorizon(o, seen, FleetDatesIDs(all, true), lost)
}

// FinishReopened finishes the moves that a recovery has reopened, as far as their groups serve by now.
func FinishReopened(ctx context.Context, m *moves.Mover, r *Plan) error {
	var reopened []keyspace.Move
	for _, move := range r.Ownership.Unfinished {
		ours := slices.ContainsFunc(r.Feasible(), func(g GroupPlan) bool {
			return g.Group == move.Source || g.Group == move.Target
		})
		if ours && !r.Ownership.Cached.IsUnfinished(&move) && max(move.Source, move.Target) < m.Config.Groups &&
			health.Total(m.Look(ctx, move.Source, move.Target)).GroupsServing == 2 {
			reopened = append(reopened, move)
		}
	}
	if len(reopened) == 0 {
		return nil
	}
	if err := m.CarryOutAll(ctx, reopened); err != nil {
		return err
	}
	return m.RenewDeeds(ctx)
}

// ErrEvidenceChanged means that a plan was confirmed against evidence that no longer holds.
var ErrEvidenceChanged = errors.New("the evidence is not what was confirmed: look at the new plan, and confirm that")

// recoverOne orders the roll call, and again for as long as it fails and the
// evidence stays exactly what was confirmed.
func recoverOne(ctx context.Context, c *admin.Client, confirmed orders.Plan, coordinator string, complete func(*orders.Order)) error {
	for plan := confirmed; ; {
		order, err := plan.Order(orders.Recover, time.Now())
		if err != nil {
			return err
		}
		complete(&order)
		if err := c.Deliver(ctx, coordinator, order); admin.Forbidden(err) {
			return err
		}
		if err := awaitRollCall(ctx, c, plan.Group); !errors.Is(err, ErrNoFounding) {
			return err
		}
		plan, coordinator, err = planOne(ctx, c, plan.Group)
		if plan.Serving {
			return nil
		} else if err != nil {
			return err
		} else if plan.ID != confirmed.ID || !WrittenOff(confirmed).Covers(WrittenOff(plan)) {
			return ErrEvidenceChanged
		}
	}
}

var ErrNoFounding = errors.New("the roll call did not end in a founding")

// awaitRollCall waits for as long as a roll call is under way.
func awaitRollCall(ctx context.Context, c *admin.Client, number int) error {
	for began := time.Now(); admin.Pause(ctx, admin.PollEvery); {
		g := c.Look(ctx, number)[0]
		underWay := g.Health.Serving() || g.CountSlots(func(p admin.Process) bool { return p.Is(voter.Joining) }) > 0
		switch {
		case g.Settled() && g.IsNoted():
			return nil
		case !underWay && time.Since(began) > RollCallPatience:
			return ErrNoFounding
		}
	}
	return fmt.Errorf("it is not serving yet: see `%s`", c.StatusCommand(number))
}
