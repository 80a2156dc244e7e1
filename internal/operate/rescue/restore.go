package rescue

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/owners"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/writeid"
)

// A Stage is a part of a restore. Every group finishes one before any begins the next, so no restored
// session is served while an old one is, or before all have been saved. Each can be repeated.
type Stage int

const (
	// Empty has a roll call end each group's era, and found an empty store that is closed to clients.
	Empty Stage = iota
	// Drain waits until the frozen hash slots have reached their targets.
	Drain
	// Load puts each group's share of the backup through its log.
	Load
	// Outwait keeps the groups closed while a client may repeat a write that the backup holds without its ID.
	Outwait
	// Open has them serve clients again. A group refuses unless it holds its whole share.
	Open
	// Restored ends the restore, once new IDs are accepted.
	Restored
)

// A RestoreStep says what to do before the next call of [Restore.Next].
type RestoreStep struct {
	Stage Stage
	// Groups are those to look at, to load or to open.
	Groups []int

	// In Empty, Deliver and Survey come before the look. In Drain too, a census goes with it.
	Deliver []Delivery
	Survey  []*admin.Group
	// Ask are the groups whose leaders are to be asked for their progress, once each.
	Ask []*admin.Group

	// Load first puts Horizon behind each group's own, and then loads with Floor.
	Horizon writeid.Spans
	Floor   uint64
	// Until is the time to wait for, in Outwait and Restored.
	Until time.Time
}

// A Sighting is what a step of Empty or Drain has observed. The other stages either succeed, or end the restore.
type Sighting struct {
	Groups []*admin.Group
	Census *owners.Census
	// Terms are from the surveys, and Progress from the leaders, by group. Both lack those that did not answer.
	Terms    map[int]uint64
	Progress map[int]adminapi.RestoreProgress
	// Failure is what came of the orders and questions that failed.
	Failure error
}

// ErrMoved means that a restore has planned for other owners of hash slots than there are.
var ErrMoved = errors.New("another command has moved hash slots since this one began: let it finish, and plan the restore again")

// A Restore carries out a confirmed plan. All that another must know to resume it is in the groups.
type Restore struct {
	plan     *RestorePlan
	patience time.Duration
	groups   []emptying // by number

	// stage is that of the last step, and advancedAt is when a group was last found to be emptied.
	stage      Stage
	advancedAt time.Time
	failure    error // the latest
	// floor is any that a group has already, and counter the greatest of the closed groups'.
	floor, counter uint64
	horizonAt      time.Time
}

// An emptying is how far one group has come through the first stage.
type emptying struct {
	// led means that it has been seen to go on with this restore. It gets no further order, since another command may open it.
	led bool
	// confirmed means that a quorum has said so, and open that it had been opened by then.
	confirmed, open bool

	orders    int
	orderedAt time.Time
	term      uint64
}

// Begin returns the restore. patience bounds the wait for the next group. The first sighting for it is empty.
func (p *RestorePlan) Begin(now time.Time, patience time.Duration) *Restore {
	r := &Restore{plan: p, patience: patience, advancedAt: now}
	for _, g := range p.Fleet {
		r.groups = append(r.groups, emptying{led: p.HasEmptied(g)})
	}
	return r
}

// Name returns the ID by which a group knows the restore.
func (p *RestorePlan) Name(group int) string { return p.nameIn(p.Fleet[group]).String() }

// Next returns the step that follows the last one. An error ends the restore, and leaves closed groups closed.
func (r *Restore) Next(now time.Time, seen Sighting) (RestoreStep, error) {
	closed := r.numbersOf(func(e emptying) bool { return !e.open })
	switch r.stage {
	case Empty:
		return r.empty(now, seen)
	case Drain:
		if err := checkDrained(seen.Census); err != nil {
			return RestoreStep{Stage: Drain}, r.unlessPatient(now, err)
		}
		// No group can now apply a write, give out a number, or give hash slots away.
		step := RestoreStep{Stage: Load, Groups: closed, Floor: r.floor, Horizon: slices.Clone(r.plan.backup.Births)}
		step.Horizon.Add(BirthsSoFar(now, r.plan.Fleet))
		if step.Floor == 0 {
			step.Floor = floorAbove(r.plan.backup.Counter, r.counter, now)
		}
		r.stage, r.horizonAt = Load, now
		return step, r.plan.checkOwners(seen.Census)
	case Load, Outwait:
		r.stage = Open
		if now.Before(r.plan.ClosedUntil) {
			r.stage = Outwait
		}
		return RestoreStep{Stage: r.stage, Groups: closed, Until: r.plan.ClosedUntil}, nil
	}
	return RestoreStep{Stage: Restored, Until: r.horizonAt.Add(HorizonLead)}, nil
}

func (r *Restore) numbersOf(chosen func(emptying) bool) (numbers []int) {
	for number, e := range r.groups {
		if chosen(e) {
			numbers = append(numbers, number)
		}
	}
	return numbers
}

func (r *Restore) unlessPatient(now time.Time, err error) error {
	if now.Sub(r.advancedAt) <= r.patience {
		return nil
	}
	return err
}

// empty orders roll calls until a quorum of each group confirms that it belongs to this restore.
func (r *Restore) empty(now time.Time, seen Sighting) (RestoreStep, error) {
	for number, progress := range seen.Progress {
		r.groups[number].confirmed, r.groups[number].open = true, progress.WasOpen
		r.floor, r.counter, r.advancedAt = max(r.floor, progress.Floor), max(r.counter, progress.Counter), now
	}
	r.failure = cmp.Or(seen.Failure, r.failure)
	step := RestoreStep{Groups: r.numbersOf(func(e emptying) bool { return !e.confirmed })}
	var obstacles []error
	for _, g := range seen.Groups {
		e := &r.groups[g.Number]
		e.term = max(e.term, seen.Terms[g.Number])
		if r.isOvertaken(g) {
			return step, fmt.Errorf("group %d: it has been restarted, recovered or restored since this plan was made", g.Number)
		} else if !e.confirmed {
			obstacles = append(obstacles, r.urge(now, g, seen.Census, &step))
		}
	}
	if len(step.Groups) == 0 {
		r.stage = Drain
		return RestoreStep{Stage: Drain}, nil
	}
	if len(step.Deliver) > 0 && r.plan.checkOwners(seen.Census) != nil {
		return step, ErrMoved
	}
	return step, r.unlessPatient(now, errors.Join(cmp.Or(obstacles...), r.failure))
}

// urge adds to a step what an unconfirmed group needs, and returns what to say if that never helps.
func (r *Restore) urge(now time.Time, g *admin.Group, c *owners.Census, step *RestoreStep) error {
	e, slotErr := &r.groups[g.Number], checkEverySlotRuns(g)
	// Another order would undo a roll call that is only slow, so each gets longer than the last.
	mayBeSlow := e.orders > 0 && (isFounding(g) || g.CountSlots(func(p admin.Process) bool { return p.Stalled }) > 0 ||
		now.Sub(e.orderedAt) < rollCallPatience<<min(e.orders-1, 5))
	switch {
	case r.plan.isIn(g) && g.Leader() != nil:
		e.led, step.Ask = true, append(step.Ask, g)
		return fmt.Errorf("group %d: its leader does not confirm this restore", g.Number)
	case e.led, e.orders == 0 && r.plan.HasEmptied(g):
		return fmt.Errorf("group %d: it has no leader that knows of this restore", g.Number)
	case slotErr != nil:
		return slotErr
	case len(c.Silent) > 0: // the group would stop, and be unable to start
		return errSilent(c)
	case !c.IsDecided(g.Number):
		return fmt.Errorf("group %d: it has lost a record since this plan was made, so plan the restore again", g.Number)
	case !mayBeSlow:
		step.Deliver = append(step.Deliver, r.order(now, g, c))
		if e.orders > 0 && g.Leader() == nil { // only a survey shows a claimant's term, which a fast clock may have set
			step.Survey = append(step.Survey, g)
		}
		e.orders, e.orderedAt = e.orders+1, now
	}
	return fmt.Errorf("group %d: the roll call did not end in a founding", g.Number)
}

func (r *Restore) order(now time.Time, g *admin.Group, c *owners.Census) Delivery {
	p, e := r.plan, r.groups[g.Number]
	var five roster.BySlot[roster.Process]
	term := max(e.term, c.Groups[g.Number].Set.Term)
	for slot, process := range g.Slots {
		five[slot], term = process.Status.Self, max(term, process.Status.Term)
	}
	coordinator := (g.Number + e.orders) % roster.DataSlots
	order := orders.RestoreOrder(c.Fleet, g.Number, p.Name(g.Number), five, coordinator, term, now)
	order.Grant = p.operator.grant(c, g.Number, c.HoldingsFor(g.Number, nil))
	if set := p.operator.formerRecords(c, g.Number); set != nil {
		order.Records = &orders.RecordTerms{Take: set.List()}
	}
	order.InPlace = p.IsOfThisFormation()
	order.DatedIDs = FleetDatesIDs(p.Fleet, p.backup.DatedIDs)
	order.Confirmed, order.Level = p.eraOf(g.Number), max(p.foundingLevel(p.operator, g), p.backup.Level)
	return Delivery{g.Slots[coordinator].Addr, order}
}

// isOvertaken reports whether an operator has founded the group anew since the plan, and not for this restore.
// One that has lost its quorum cannot tell, so the first order goes only to a group that is as it was confirmed.
func (r *Restore) isOvertaken(g *admin.Group) bool {
	if e := r.groups[g.Number]; e.orders == 0 && !e.led && !g.HasSlotDown() && !r.plan.HasEmptied(g) {
		return g.Stamp() != r.plan.Fleet[g.Number].Stamp()
	}
	return !r.plan.isIn(g) && g.Roster.WritesOff(r.plan.eraOf(g.Number))
}

// eraOf returns the era in which the plan found a group. If none ran, it returns a term that
// the group's logs have not passed, and that any later order must: its operator's clock, or what records and logs show.
func (p *RestorePlan) eraOf(group int) uint64 {
	if era := p.Fleet[group].Era; era != 0 {
		return era
	}
	term := max(uint64(max(p.madeAt.UnixMilli(), 0)), p.Census.Groups[group].Set.Term)
	for _, f := range p.Found {
		if f.Group.Number == group && f.Survey != nil {
			for _, slot := range f.Survey.Slots.All() {
				term = max(term, slot.Last.Term)
			}
		}
	}
	return term
}

func checkDrained(c *owners.Census) error {
	switch {
	case len(c.Silent) > 0:
		return errSilent(c)
	case len(c.Frozen) > 0:
		return fmt.Errorf("the move of %v does not finish", c.Frozen[0])
	}
	return c.Check()
}

func errSilent(c *owners.Census) error { return fmt.Errorf("witnesses %v do not answer", c.Silent) }

// floorAbove returns a floor above a backup's counter, and that which the emptied groups have kept. It leaps if the first is
// ahead of every clock and record: nothing then says what the fleet that was backed up, or an earlier restore, has given out since.
func floorAbove(backedUp, kept uint64, wall time.Time) uint64 {
	known := max(kept, uint64(max(wall.UnixMicro(), 0)))
	if backedUp > known {
		return session.Leap(backedUp, wall)
	}
	return known + 1
}
