package sites

import (
	"context"
	"fmt"
	"slices"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/store/witness"
)

// checkHeldBack returns an error unless the old witness will wait for the zone that goes on. Only one that has no quorum
// outside the second zone does (see [fleet.Config.RollCallPlaces]), and it takes a voter in any other zone for one of the first.
func (l *Layout) checkHeldBack(witness *Group) error {
	x := l.Crossing
	if witness.shape().Commits(witness.count(func(s Slot) bool { return s.Home.In(x.Second) && slices.Contains(l.untold, s.Home.Name) })) {
		return admin.Permanent(fmt.Errorf("%v may never have got the files that make it wait for %s, so %s could bring old data back. "+
			"Bring that zone back and run `muster apply`, or switch it off and see `muster recover --all`. After that, run this again", witness, x.First, x.Second))
	}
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
	for slot := range witness.Slots {
		if at := l.unheardPlace(witness, slot, survey.Slots[slot]); at.exists() {
			advice := "Start that host"
			if at.Unmounted {
				advice = "Mount that disk, or if it is destroyed, remove its line of /etc/fstab or its mount unit"
			} else if at.HasFiles {
				advice = "See in that host's logs why the heir does not run"
			} else if l.isLost(at) && at.Addr == witness.Slots[slot].Heir.Addr { // a lost host is given no stand-in
				advice += " and run `muster site return " + at.Name + "`"
			}
			return admin.Permanent(fmt.Errorf("%s may have the latest disk of %v, which would not hear that %s is given up, and could help it to serve old data. "+
				"%s, or switch %[3]s off and see `muster recover --all`. After that, run this again", at.Name, witness.voter(slot), l.Crossing.Second, advice))
		}
	}
	return nil
}

// unheardPlace returns a silent place, outside the second zone, that may have a slot's latest disk.
// The second zone can pass a slot on alone, so a disk that is current by the survey only shows that no later one has answered.
func (l *Layout) unheardPlace(witness *Group, slot int, surveyed orders.PlanSlot) Post {
	s, isCurrent := witness.Slots[slot], surveyed.Condition == evidence.Current
	hasOnePlace := !s.Second.exists() && !s.Heir.exists()
	isKnown := s.Voter.exists() || s.Holder.exists() || hasOnePlace
	// A stand-in is seated only after the mark, and a home that is marked lost does not speak for its zone.
	hasStandIn := l.isLost(s.Home) && s.Second.exists() && (!s.Heir.exists() || surveyed.Process.Addr != s.Heir.Addr)
	isSilent := func(p Post) bool { return p.exists() && !p.In(l.Crossing.Second) && (!p.runs() || p.Unmounted) }
	switch at := s.place(); {
	case !isCurrent && !at.In(l.Crossing.Second) && (!isKnown || !at.runs() || l.isLost(at)):
		return at
	case isSilent(s.Home) && !hasStandIn && !(isCurrent && hasOnePlace):
		return s.Home
	case isSilent(s.Second) && !l.isLost(s.Home):
		return s.Second
	case isSilent(s.Heir) && (s.Heir.Unmounted || s.Heir.HasFiles || !witness.runsOn(s.Heir.Name)): // another process there speaks for an idle heir
		return s.Heir
	}
	return Post{}
}

// runsOn reports whether some process of a group answers on a host.
func (g *Group) runsOn(host string) bool {
	return g.count(func(s Slot) bool {
		return slices.ContainsFunc(append(s.posts(), s.Heir), func(p Post) bool { return p.Name == host && p.runs() })
	}) > 0
}

// mustHear reports whether the loss of the second zone needs a sign of life from the host of one of a witness's heirs.
// An idle host listens nowhere, so it is given one of that witness's stand-ins.
func (l *Layout) mustHear(g *Group, host string) bool {
	return witness.Is(g.Number) && g.Condition < Electing && l.hasLostOneOfTwo() && l.Sites[l.Crossing.Second] == fleet.Lost &&
		!g.runsOn(host) && g.hasHeirOn(host)
}

func (g *Group) hasHeirOn(host string) bool {
	return g.count(func(s Slot) bool { return s.Heir.Name == host }) > 0
}

// checkHeirsMet returns an error if an heir may run that the look has missed, since a survey would miss it too.
func (o *Operator) checkHeirsMet(ctx context.Context, l *Layout, witness *Group) error {
	for slot, s := range witness.Slots {
		if !s.Heir.exists() || s.Heir.In(l.Crossing.Second) || s.Heir.runs() || s.Heir.Addr == s.Second.Addr {
			continue
		}
		brief, cancel := context.WithTimeout(ctx, admin.LookTime(ctx))
		_, err := o.client.Status(brief, s.Heir.Addr, witness.Number)
		cancel()
		if !admin.IsRefused(err) {
			return fmt.Errorf("the heir of %v may be running at %s, and its other voters have not heard from it", witness.voter(slot), s.Heir.Addr)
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
