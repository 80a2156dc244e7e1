package sites

import (
	"fmt"
	"slices"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/orders"
)

// checkHeldBack returns an error unless the old witness will wait for the zone that goes on. Only one that has no quorum
// outside the second zone does (see [fleet.Config.RollCallPlaces]), and it takes a voter in any other zone for one of the first.
func (l *Layout) checkHeldBack(witness *Group) error {
	x := l.Crossing
	isLostElsewhere := func(p Post) bool { return l.isLost(p) && p.Zone != "" && !x.Has(p.Zone) }
	if l.needsSecondZone(witness) && witness.count(func(s Slot) bool { return slices.ContainsFunc(s.posts(), isLostElsewhere) }) == 0 {
		return nil
	}
	return admin.Permanent(fmt.Errorf("%v could go on in the lost sites with no word from %s, and bring old data back. "+
		"Bring one back, or switch them off and see `muster recover --all`. After that, run this again", witness, x.First))
}

func (l *Layout) needsSecondZone(witness *Group) bool {
	return witness.count(func(s Slot) bool { return s.Home.In(l.Crossing.Second) }) > fleet.Spare
}

// checkAllHear returns an error unless each of the old witness's voters outside the second zone has a part in its restart.
// A disk that missed it could later tell the second zone that nothing has happened, just as a restored one would.
func (l *Layout) checkAllHear(witness *Group, survey *orders.Plan) error {
	for slot, s := range witness.Slots {
		at := s.place()
		hasOnePlace := !s.Second.exists() && l.config.Heir(witness.voter(slot)) == ""
		isKnown := s.Voter.exists() || s.Holder.exists() || hasOnePlace
		switch {
		case survey.Slots[slot].Condition == evidence.Current, at.In(l.Crossing.Second):
		case !isKnown || !at.runs() || l.isLost(at):
			return admin.Permanent(fmt.Errorf("the latest disk of %v, on %s or its heir's or stand-in's host, would not hear that %s is given up, and could help it to serve old data. "+
				"Start that host, or switch %[3]s off and see `muster recover --all`. After that, run this again", witness.voter(slot), at.Name, l.Crossing.Second))
		}
	}
	return nil
}

// checkAllHeard is for a data group that is to go on without the second zone. It returns an error until those voters serve in the witnesses' new eras.
func (l *Layout) checkAllHeard(g *Group) error {
	x := l.Crossing
	for _, w := range l.Groups {
		if l.Sites[x.Second] != fleet.Lost || !slices.Contains(g.Witnesses, w.Number) || !l.needsSecondZone(w) {
			continue
		}
		for slot, s := range w.Slots {
			if !s.Home.In(x.Second) && !s.Voter.exists() {
				return fmt.Errorf("%v may not have stored that %s is given up: start %s, or switch %[2]s off and see `muster recover --all`", w.voter(slot), x.Second, s.place().Name)
			}
		}
	}
	return nil
}

// checkOwners returns an error if a witness's log shows that some group has begun an era of which the remaining zone
// has no disk. That era may be serving in the zone that is given up, and forgetting the records would not fence it.
func (t *TakeOver) checkOwners(witness *Group, survey *orders.Plan) error {
	if !slices.ContainsFunc(survey.Slots.All(), func(s orders.PlanSlot) bool { return s.Condition == evidence.Current }) {
		return admin.Permanent(fmt.Errorf("%v has no disk left that could show whether %s has gone on alone. "+
			"Bring a lost site back, or switch that zone off and see `muster recover --all`. After that, run this again", witness, t.Lost))
	}
	owners := survey.Owners
	for group, era := range t.lastEras {
		if era != 0 && group < len(owners) && owners[group] > era {
			return admin.Permanent(fmt.Errorf("%v shows that group %d has begun era %d, which its voters in %s lack, so it may be serving in %s. "+
				"Bring that zone back, or switch it off and see `muster recover --all`. After that, run this again", witness, group, owners[group], t.Left, t.Lost))
		}
	}
	return nil
}
