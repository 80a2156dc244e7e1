package sites

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/recovery"
	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

// A TakeOver is the plan by which one of two zones goes on alone. That takes recoveries whose evidence cannot be gathered
// until stand-ins run, or the witnesses have restarted. So an operator confirms their terms, and each is checked against those.
//
// It is the error of a [Operator.Lose] that has not been given its ID.
type TakeOver struct {
	ID string
	// Lost is the zone that is given up, and Left is the other.
	Lost, Left string
	// Forgets means that the lost zone has the witnesses' majority, and so their records.
	Forgets bool
	// Doubted are the groups that will then count as having lost writes, since their voters do not attest their logs.
	// Short are those that have too few voters left to have every write.
	Doubted, Short []int
	// Refusal says why it cannot restart some witness. It then only starts the stand-ins, without which no `recover` could.
	Refusal error

	lastEras []uint64 // by data group
}

func (t *TakeOver) sawEra(group int, era uint64) {
	for len(t.lastEras) <= group {
		t.lastEras = append(t.lastEras, 0)
	}
	t.lastEras[group] = max(t.lastEras[group], era)
}

func (t *TakeOver) Error() string {
	return "a plan must be confirmed before " + t.Left + " goes on alone"
}

// errUnconfirmed is for a step that the confirmed terms, if there are any, do not cover.
var errUnconfirmed = admin.Permanent(errors.New("this needs a plan that has not been confirmed"))

// lacksMajority reports whether one of two zones is lost, and some group or witness has yet to be given a majority in the other.
func (l *Layout) lacksMajority() bool {
	return l.hasLostOneOfTwo() && slices.ContainsFunc(l.Groups, func(g *Group) bool {
		return !g.shape().Commits(g.count(func(s Slot) bool { return l.refuge(s).exists() }))
	})
}

// needsTakeOver reports whether a data group has lost its majority or its records with one of two zones.
func (l *Layout) needsTakeOver(g *Group) bool {
	return l.hasLostOneOfTwo() && !witness.Is(g.Number) && g.Condition < Electing &&
		(l.Confirmed || g.LacksRecord || g.shape().Commits(g.count(func(s Slot) bool { return l.isLost(s.Home) })))
}

// awake counts the slots that would answer a survey.
func (l *Layout) awake(g *Group) int {
	return g.count(func(s Slot) bool { return l.refuge(s).Activity > StandingBy })
}

// hasSeatedQuorum reports whether a majority of a group's voters run on, outside the lost sites.
func (l *Layout) hasSeatedQuorum(g *Group) bool {
	return g.shape().Commits(g.count(func(s Slot) bool { return l.refuge(s).Seated }))
}

// nextToTakeOver wakes only the stand-ins that a roll call needs. The others are seated later, if their machines have room.
func (l *Layout) nextToTakeOver(g *Group) (Step, error) {
	switch {
	case !g.shape().Commits(l.awake(g)):
		if step := l.firstToWake(g); step.Action != Nothing {
			return step, nil
		} else if err := l.checkRunning(g); err != nil {
			return Step{}, err
		}
	case (g.Stuck || l.Confirmed && !l.hasSeatedQuorum(g)) && !l.lacksWitness(g):
		return Step{Action: Recover, Voter: g.voter(0)}, l.checkAllHeard(g)
	}
	return Step{}, errNotServing(g)
}

// planTakeOver changes nothing. One of the layout's two zones is lost.
func (o *Operator) planTakeOver(ctx context.Context, l *Layout) *TakeOver {
	x := l.Crossing
	t := &TakeOver{Lost: x.First, Left: x.Second}
	if l.Sites[x.Second] == fleet.Lost {
		t = &TakeOver{Lost: x.Second, Left: x.First, Forgets: true}
	}
	var restarted []int
	for _, g := range l.Groups {
		if !witness.Is(g.Number) {
			t.sawEra(g.Number, g.Era)
		} else if t.Forgets && t.Refusal == nil && g.Condition < Electing && l.needsSecondZone(g) {
			t.Refusal = l.checkHeldBack(g)
		}
		switch {
		case !t.Forgets || witness.Is(g.Number) || l.hasSeatedQuorum(g):
		case g.shape().Commits(l.awake(g)):
			restarted = append(restarted, g.Number)
		default:
			t.Short = append(t.Short, g.Number)
		}
	}
	for _, f := range recovery.Survey(ctx, o.client, restarted) { // their processes may only have given up their incarnations
		if f.Err == nil && len(f.Survey.Lineage) > 0 {
			t.sawEra(f.Group.Number, f.Survey.Lineage[len(f.Survey.Lineage)-1].Era)
		}
		switch {
		case f.Err == nil && (f.Survey.Attested || f.Survey.Serving):
		case f.Err == nil && !hasThreeDisks(f.Survey):
			t.Short = append(t.Short, f.Group.Number)
		default:
			t.Doubted = append(t.Doubted, f.Group.Number)
		}
	}
	slices.Sort(t.Short)
	t.ID = fmt.Sprintf("%.6x", sha256.Sum256(fmt.Appendln(nil, o.client.Config.Name, l.occasion(), t.Lost, t.Doubted, t.Short, t.Refusal != nil)))
	return t
}

// hasThreeDisks reports whether three disks are current, and no voter remembers more than they have.
func hasThreeDisks(survey *orders.Plan) bool {
	current := slices.DeleteFunc(slices.Clone(survey.Slots.All()), func(s orders.PlanSlot) bool { return s.Condition != evidence.Current })
	return roster.Five.Commits(len(current)) && !survey.Contradicted
}

// checkWitness returns an error unless the terms, which may be nil, let a witness restart with no records.
func (t *TakeOver) checkWitness(l *Layout, part *rescue.GroupPlan) error {
	g := l.group(part.Group.Number)
	var off rescue.Dead
	for slot, s := range g.Slots {
		if l.isStricken(s) {
			off = append(off, g.voter(slot).String())
		}
	}
	switch {
	case !l.hasLostOneOfTwo() || l.Sites[l.Crossing.Second] != fleet.Lost || !off.Covers(part.MustBeDead):
		return admin.Permanent(fmt.Errorf("%v cannot restart with its records, since it lacks three current disks whose last voters are accounted for. "+
			"Bring a lost site back, or see `muster recover --all`. After that, run this again", g))
	case len(part.Survey.Alive) > 0:
		return fmt.Errorf("a voter of %v still runs at %s: switch %s off", g, part.Survey.Alive[0].DirectAddr(), l.Crossing.Second)
	}
	if err := l.checkHeldBack(g); err != nil {
		return err
	} else if t == nil {
		return errUnconfirmed
	}
	return cmp.Or(t.checkOwners(g, part.Survey), l.checkAllHear(g, part.Survey))
}

// checkGroup returns an error unless the terms cover a data group's part of a plan. It is a [couldLose] if no terms would.
func (t *TakeOver) checkGroup(part *rescue.GroupPlan) error {
	number := part.Group.Number
	isOwn := func(name string) bool { return rescue.Dead{admin.GroupName(number)}.Covers(rescue.Dead{name}) }
	switch {
	case part.Obstacle != nil && (part.Survey == nil || len(part.Survey.Sides) == 0):
		return part.Obstacle
	case part.Obstacle != nil, slices.ContainsFunc(part.MustBeDead, isOwn), len(part.Forks)+len(part.Forgone)+len(part.NeededBy) > 0:
		return couldLose(number)
	case len(part.MustBeDead) > 0:
		return fmt.Errorf("group %d cannot restart until %s can be asked", number, strings.Join(part.MustBeDead, ", "))
	case !part.Lossy:
		return nil
	case !t.Forgets || !part.KeepsItsLog() || !hasThreeDisks(part.Survey):
		return couldLose(number)
	case !slices.Contains(t.Doubted, number):
		return errUnconfirmed
	}
	return nil
}

// couldLose is the number of a group that only `muster recover` may restart.
type couldLose int

func (g couldLose) Error() string {
	return fmt.Sprintf("group %d could lose saved writes if it went on from the disks that answer, and maybe others could. "+
		"Start any host that is down, and run this again. Otherwise `muster recover --all` shows what would be lost. After that, run this again", int(g))
}

// takeOver recovers, in one plan, those of some data groups that the confirmed terms cover. It returns how many, and why not all.
func (o *Operator) takeOver(ctx context.Context, l *Layout, groups []int) (recovered int, failure error) {
	if o.confirmed == nil {
		return 0, errUnconfirmed
	}
	ctx, cancel := context.WithTimeout(ctx, o.Patience)
	defer cancel()
	for len(groups) > 0 {
		plan, err := recovery.NewPlan(ctx, o.client, recovery.Choices{Unrivalled: true}, groups...)
		if err != nil {
			return 0, err
		}
		groups = nil
		for _, part := range plan.Groups {
			err := o.confirmed.checkGroup(part)
			if group, is := errors.AsType[couldLose](err); is {
				o.leftOut = append(o.leftOut, int(group))
			} else if err == nil {
				groups = append(groups, part.Group.Number)
			} else if !isPermanent(failure) {
				failure = err
			}
		}
		if len(groups) < len(plan.Groups) {
			continue // the others' parts may depend on those
		} else if err := recovery.Recover(ctx, o.client, plan); err != nil {
			return 0, err
		}
		if slices.ContainsFunc(l.Groups, func(g *Group) bool { return l.needsTakeOver(g) && !slices.Contains(groups, g.Number) }) {
			o.Report("%s recovered and serving.", admin.Count(len(groups), "group"))
		} else {
			o.Recovered(ctx, o.client, plan)
		}
		return len(groups), failure
	}
	return 0, failure
}
