package sites

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/witness"
)

// A Step is the next thing to do for one group.
type Step struct {
	Action Action
	fleet.Voter
	// Post is that of the process which is given the order.
	Post Post
}

// An Action is an operator's order.
type Action int

const (
	Nothing Action = iota // the group is as it should be
	Seat                  // give the slot to the process, by handoff
	Wake                  // name a process that stands by, so that it answers a roll call
	Recover               // restart a witness, or in a [TakeOver] a data group
)

// nextSteps returns a step for each group that has one. It also returns
// the first reason to wait, and the first why a group cannot be helped. That holds up no other group.
func (l *Layout) nextSteps(next rule) (steps []Step, wait, hopeless error) {
	for _, g := range l.Groups {
		switch step, err := next(l, g); {
		case isPermanent(err):
			hopeless = cmp.Or(hopeless, err)
		case err != nil:
			wait = cmp.Or(wait, err)
		case step.Action != Nothing:
			steps = append(steps, step)
		}
	}
	return steps, wait, hopeless
}

// Each function below returns a group's next step, or else the reason to wait. That is an [admin.PermanentError] if waiting cannot help.

// NextAfterLoss is for a fleet that has its stand-ins.
func (l *Layout) NextAfterLoss(g *Group) (Step, error) {
	if l.isBeyondHelp(g) {
		return Step{}, admin.Permanent(fmt.Errorf("%v has only %s outside the lost sites: bring one back, or see `muster recover`",
			g, admin.Count(l.slotsLeft(g), "slot")))
	}
	if g.Condition < Electing && witness.Is(g.Number) && g.count(l.isStricken) > 0 {
		return l.nextToRestart(g)
	} else if step := l.firstToWake(g); step.Action != Nothing && (g.awaitsLostVoters() || g.LacksRecord && !g.shape().Commits(l.awake(g))) {
		return step, nil
	} else if g.awaitsLostVoters() {
		return Step{}, l.whyNotServing(g)
	} else if g.LeftOut && g.Condition < Electing {
		return Step{}, admin.Permanent(couldLose(g.Number))
	} else if l.needsTakeOver(g) {
		return l.nextToTakeOver(g)
	} else if g.LacksRecord {
		return Step{}, admin.Permanent(fmt.Errorf("no witness can vouch for the disks of %v, and maybe of others. "+
			"`muster recover --all` shows what a restart could lose. After that, run this again", g))
	} else if g.Condition != Serving || l.lacksWitness(g) {
		return Step{}, l.whyNotServing(g)
	} else if l.Urgent {
		return Step{}, nil
	}
	var wait error
	for slot, s := range g.Slots {
		post, isVacant := l.refuge(s), !s.Voter.exists()
		if l.isHeldByFormerStandIn(g, s) {
			post, isVacant = s.Second, true
		}
		if l.isStricken(s) && post.exists() && isVacant {
			var step Step
			step, wait = seat(g, slot, post)
			if wait == nil {
				return step, nil
			}
		}
	}
	return Step{}, wait
}

// isHeldByFormerStandIn reports whether a witness's restart has seated the process that moveToUnheard left behind, which its host would not start again.
func (l *Layout) isHeldByFormerStandIn(g *Group, s Slot) bool {
	isStray := s.Voter.exists() && !slices.Contains([]string{s.Home.Addr, s.Second.Addr, s.Heir.Addr}, s.Voter.Addr)
	return isStray && witness.Is(g.Number) && l.hasLostOneOfTwo() && l.isLost(s.Home) && s.Second.runs() && !l.isLost(s.Second) && g.hasHeirOn(s.Second.Name)
}

// nextToRestart wakes no empty process until every slot has one, and leaves a witness alone that can restart by itself.
func (l *Layout) nextToRestart(g *Group) (Step, error) {
	for slot, s := range g.Slots {
		if post := l.refuge(s); !post.runs() {
			return Step{}, errSilent(g, slot, post)
		}
	}
	if step := l.firstToWake(g); step.Action != Nothing {
		return step, nil
	} else if g.Condition != Latched {
		return Step{}, errNotServing(g)
	}
	return Step{Recover, g.voter(0), l.refuge(g.Slots[0])}, nil
}

// awaitsLostVoters reports whether a group needs `muster recover`, and has not latched since its silent
// voters could still make a majority with its live ones. It latches once other processes answer in their slots.
func (g *Group) awaitsLostVoters() bool { return g.LeftOut && !g.LacksRecord && g.Condition == Stopped }

// lacksWitness reports whether all of a group's witnesses have stopped. An idle leader may not have noticed, but could seat nobody.
func (l *Layout) lacksWitness(g *Group) bool {
	return len(g.Witnesses) > 0 && !slices.ContainsFunc(l.Groups, func(w *Group) bool {
		return slices.Contains(g.Witnesses, w.Number) && w.Condition >= Electing
	})
}

// checkRunning returns an error if some slot's process is silent, outside the lost sites.
func (l *Layout) checkRunning(g *Group) error {
	for slot, s := range g.Slots {
		if post := l.refuge(s); post.exists() && !post.runs() {
			return errSilent(g, slot, post)
		}
	}
	return nil
}

// whyNotServing also names a silent process. If that is a stand-in, `muster status` would not show it.
func (l *Layout) whyNotServing(g *Group) error {
	if silent := l.checkRunning(g); silent != nil {
		return fmt.Errorf("%w. %w", errNotServing(g), silent)
	}
	return errNotServing(g)
}

// firstToWake names a process that stands by, if there is one.
func (l *Layout) firstToWake(g *Group) Step {
	for slot, s := range g.Slots {
		if post := l.refuge(s); post.Activity == StandingBy {
			return Step{Wake, g.voter(slot), post}
		}
	}
	return Step{}
}

// NextToDrain only waits, since a leader hands over by itself once it reads that its site is drained.
func (l *Layout) NextToDrain(g *Group, site string) (Step, error) {
	for _, s := range g.Slots {
		if s.Voter.Activity == Leading && s.Voter.In(site) {
			return Step{}, fmt.Errorf("%v is still led from %s", g, s.Voter.Addr)
		}
	}
	if g.Condition != Serving {
		return Step{}, errNotServing(g)
	}
	return Step{}, nil
}

// CheckDrain returns an error if some group would have nowhere left to be led from.
func (l *Layout) CheckDrain(site string) error {
	if l.Sites[site] == fleet.Lost {
		return fmt.Errorf("%s is lost, so it leads nothing until `muster site return`", site)
	}
	after := l.with(site, fleet.Drained)
	for _, g := range l.Groups {
		if g.count(func(s Slot) bool {
			return cmp.Or(after.Sites.Of(s.Home.Host), after.Sites.Of(s.place().Host)) == fleet.InService
		}) == 0 {
			return fmt.Errorf("%v would have no voter in service to lead it: return another site first", g)
		}
	}
	return nil
}

// Returning returns the slots of a group that are to serve at their homes once a site has returned. That leaves out
// those on a host that is lost in its own right, and those that `muster rebalance` is moving, unless an heir has taken them meanwhile.
func (l *Layout) Returning(g *Group, site string) (slots []int) {
	after := l.with(site, fleet.InService)
	for slot, s := range g.Slots {
		isMoving := s.Second.exists() && (s.place().Addr == s.Home.Addr || s.place().Addr == s.Second.Addr)
		if s.Home.In(site) && !after.isLost(s.Home) && (l.isLost(s.Home) || !isMoving) {
			slots = append(slots, slot)
		}
	}
	return slots
}

// CheckReturn returns an error for a host whose whole zone is out of service.
func (l *Layout) CheckReturn(site string) error {
	for _, p := range l.Places {
		if state := l.Sites[p.Zone]; p.Name == site && p.Zone != site && state != fleet.InService && l.Sites[site] == fleet.InService {
			return fmt.Errorf("%s is in %s, which is %s: return that zone", site, p.Zone, state)
		}
	}
	return nil
}

// NextToReturn fills a group's vacant slots before it relieves any stand-in, so that the group never has fewer voters than now.
func (l *Layout) NextToReturn(g *Group, site string) (Step, error) {
	returning, targets := l.Returning(g, site), make([]Post, len(g.Slots))
	for slot, s := range g.Slots {
		if slices.Contains(returning, slot) {
			targets[slot] = s.Home
		} else if l.awaitsStandIn(s, site) {
			targets[slot] = s.Second
		}
	}
	if slices.ContainsFunc(targets, Post.exists) && g.Condition != Serving {
		return Step{}, errNotServing(g)
	}
	for _, vacant := range []bool{true, false} {
		for slot, target := range targets {
			if target.exists() && !target.serves() && g.Slots[slot].Voter.exists() != vacant {
				if !vacant && g.Behind != nil {
					return Step{}, g.Behind
				}
				return seat(g, slot, target)
			}
		}
	}
	for _, slot := range returning {
		if second := g.Slots[slot].Second; second.Activity == Claiming { // an unfinished Lose may have left it an order to take the slot
			return Step{}, fmt.Errorf("the stand-in of %v still asks for its slot, at %s", g.voter(slot), second.Addr)
		}
	}
	return Step{}, nil
}

// seat gives no order to a process that will get its slot anyway, since that would set its log aside.
func seat(g *Group, slot int, post Post) (Step, error) {
	switch post.Activity {
	case Silent:
		return Step{}, errSilent(g, slot, post)
	case StandingBy, Refused:
		return Step{Seat, g.voter(slot), post}, nil
	}
	return Step{}, fmt.Errorf("%v has yet to join, at %s", g.voter(slot), post.Addr)
}

func errSilent(g *Group, slot int, post Post) error {
	if !post.exists() {
		return fmt.Errorf("%v has no place to run", g.voter(slot))
	}
	return fmt.Errorf("%v does not answer at %s: start %s, or if it is to stay down, run `muster site lose %[3]s`", g.voter(slot), post.Addr, post.Name)
}

func errNotServing(g *Group) error {
	return fmt.Errorf("%v is not serving: `muster status %s` says why", g, witness.GroupFlag(g.Number))
}
