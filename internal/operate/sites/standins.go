package sites

import (
	"fmt"
	"slices"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

// CheckLoss returns an error if a site does not look lost, as when the operator has named the wrong one.
// Its processes may answer, provided that they are cut off from groups that can do without them.
func (l *Layout) CheckLoss(site string) error {
	runsOutside := func(p Post) bool { return p.runs() && !p.In(site) }
	answers, left := false, 0
	var doomed *Group
	for _, g := range l.Groups {
		for slot, s := range g.Slots {
			if s.Voter.In(site) && !l.isLost(s.Voter) {
				return admin.Permanent(fmt.Errorf("%s is not lost: %v serves at %s. Check the name. To take a live site out of service, "+
					"drain it and switch it off first", site, g.voter(slot), s.Voter.Addr))
			}
			if s.Unreached.In(site) && !l.isLost(s.Unreached) {
				return fmt.Errorf("%s is not lost, though this command cannot reach it: %v still hears its voter at %s. "+
					"Mend the way from this machine, or use another", site, g, s.Unreached.Addr)
			}
			answers = answers || slices.ContainsFunc(s.posts(), func(p Post) bool { return p.In(site) && p.runs() })
		}
		if g.count(func(s Slot) bool { return slices.ContainsFunc(s.posts(), runsOutside) }) < g.shape().Quorum() {
			doomed = g
		} else {
			left++
		}
	}
	after := l.with(site, fleet.Lost)
	switch {
	case l.hasLostOneOfTwo() && !slices.ContainsFunc(l.Places, func(p Place) bool { return after.Sites.Of(p.Host) != fleet.Lost }):
		return admin.Permanent(fmt.Errorf("every host outside %s is lost too, and has no write since then: "+
			"bring %[1]s back, or restore a backup to a new fleet", site))
	case doomed != nil && answers:
		return fmt.Errorf("processes answer in %s, and %v has fewer than %s outside it: check the name", site, doomed, doomed.shape().QuorumInWords())
	case left == 0 && !(after.hasLostOneOfTwo() && slices.ContainsFunc(l.Groups, func(g *Group) bool { return after.awake(g) > 0 })): // its plan says what is down
		return fmt.Errorf("no group has three processes that answer outside %s: start the other hosts first", site)
	}
	return nil
}

// without returns the layout in which some more sites are lost.
func (l *Layout) without(sites ...string) *Layout {
	for _, site := range sites {
		l = l.with(site, fleet.Lost)
	}
	return l
}

// arrivals returns the slots that a move has seated in a lost site, which their groups cannot do without. The file is told
// only after the seating, and everything that follows a loss goes by its homes. The old home's process must bear that out.
func (l *Layout) arrivals() (arrived []fleet.Voter) {
	for _, g := range l.Groups {
		for slot, s := range g.Slots {
			isLeft := s.Home.runs() && !s.Home.Seated && !l.isLost(s.Home)
			if isLeft && l.isLost(s.Second) && s.Holder.Addr == s.Second.Addr && !l.hasSeatedQuorum(g) {
				arrived = append(arrived, g.voter(slot))
			}
		}
	}
	return arrived
}

// isAllHeard reports whether every slot that has a post outside the lost sites has a process there.
func (l *Layout) isAllHeard() bool {
	return !slices.ContainsFunc(l.Groups, func(g *Group) bool {
		return g.count(func(s Slot) bool { return l.refuge(s).exists() && !l.refuge(s).runs() }) > 0
	})
}

// StandIns plans the processes that make up for the lost sites. A group gets them until it could do without any one
// place, which as a rule takes four voters. A witness that has stopped gets one in each lost slot, since its roll call needs five,
// and so does a group that awaits its lost voters.
// A group with fewer than three slots left gets none, since only `muster recover` can help it, unless one of two zones is lost.
func (l *Layout) StandIns() (planned []StandIn) {
	p := l.newPlacer()
	for _, g := range l.Groups {
		needsAll := witness.Is(g.Number) && g.Condition < Electing || g.awaitsLostVoters()
		for slot, s := range g.Slots {
			kept := p.kept[g.Number]
			// Or the group could not spare the place of its other far voter.
			isFar := !witness.Is(g.Number) && l.Crossing.Exists() && s.Home.Zone == l.Crossing.Second && !l.hasLostOneOfTwo()
			isEnough := canSpareAnyOne(g.shape(), kept) && !isFar
			if l.Urgent {
				isEnough = g.shape().Commits(len(slices.DeleteFunc(slices.Clone(kept), func(h fleet.Host) bool { return !p.heard[h.Name] })))
			}
			if l.refuge(s).exists() || l.isBeyondHelp(g) || isEnough && !needsAll {
				continue
			}
			if place, found := p.choose(g, s.Home.Zone, slices.Concat(l.Places, l.Spares)); found {
				p.put(g, place)
				planned = append(planned, StandIn{g.voter(slot), place})
			}
		}
		planned = append(planned, p.moveToUnheard(g)...)
	}
	return planned
}

// moveToUnheard gives a stand-in to each host that must be heard and has none, as when it was lost while they were placed.
// It takes only one that has stored nothing, from the most crowded host that need not be heard through it.
func (p *placer) moveToUnheard(g *Group) (moved []StandIn) {
	for _, to := range p.Places {
		hasOne := slices.Contains(p.kept[g.Number], to.Host) || g.count(func(s Slot) bool { return s.Second.Name == to.Name }) > 0
		if hasOne || !to.ForWitnesses || p.Sites.Of(to.Host) == fleet.Lost || !p.mustHear(g, to.Name) {
			continue
		}
		best, most := -1, 0
		for slot, s := range g.Slots {
			isEmpty := s.Second.runs() && !s.Second.Seated && s.Second.Applied == 0
			isFree := s.Home.In(p.Crossing.Second) && p.refuge(s).Addr == s.Second.Addr &&
				!slices.ContainsFunc(moved, func(m StandIn) bool { return m.Slot == slot })
			sameHost, _ := fleet.CountNear(s.Second.Host, p.kept[g.Number])
			if isEmpty && isFree && sameHost > most && (sameHost > 1 || !g.hasHeirOn(s.Second.Name)) {
				best, most = slot, sameHost
			}
		}
		if best >= 0 {
			from := slices.Index(p.kept[g.Number], g.Slots[best].Second.Host)
			p.kept[g.Number] = slices.Delete(p.kept[g.Number], from, from+1)
			p.put(g, to.Host)
			moved = append(moved, StandIn{g.voter(best), to.Host})
		}
	}
	return moved
}

// canSpareAnyOne reports whether voters in these places are still a majority while any one place restarts.
func canSpareAnyOne(shape roster.Shape, voters []fleet.Host) bool {
	return len(voters) > 0 && !slices.ContainsFunc(voters, func(h fleet.Host) bool {
		sameHost, _ := fleet.CountNear(h, voters)
		return !shape.Commits(len(voters) - sameHost)
	})
}

// A placer keeps the counts by which stand-ins are spread.
type placer struct {
	*Layout
	load  map[string]int       // voters, by place
	heard map[string]bool      // whether some process answers, or it is a spare, by place
	kept  map[int][]fleet.Host // the places of the slots that are not lost, by group
}

func (l *Layout) newPlacer() *placer {
	p := &placer{Layout: l, load: map[string]int{}, heard: map[string]bool{}, kept: map[int][]fleet.Host{}}
	for _, spare := range l.Spares {
		p.heard[spare.Name] = true
	}
	for _, g := range l.Groups {
		for _, s := range g.Slots {
			if post := l.refuge(s); post.exists() {
				p.put(g, post.Host)
				p.heard[post.Name] = p.heard[post.Name] || post.runs()
			}
		}
	}
	return p
}

func (p *placer) put(g *Group, place fleet.Host) {
	p.load[place.Name]++
	p.kept[g.Number] = append(p.kept[g.Number], place)
}

// choose returns the best of some places for one more of a group's voters. In a crossed fleet that is in the zone of its home, while that has any.
func (p *placer) choose(g *Group, home string, places []Place) (_ fleet.Host, found bool) {
	var partner []fleet.Host
	w, isWitness := witness.Of(g.Number)
	if isWitness {
		partner = p.kept[witness.Group(w^1)]
	}
	choices := slices.DeleteFunc(slices.Clone(places), func(place Place) bool {
		return p.Sites.Of(place.Host) == fleet.Lost || isWitness && !place.ForWitnesses || !isWitness && !place.ForGroups
	})
	objections := func(place Place) []int {
		sameHost, sameZone := fleet.CountNear(place.Host, p.kept[g.Number])
		partnersHost, _ := fleet.CountNear(place.Host, partner)
		return []int{
			oneIf(p.Crossing.Has(home) && place.Zone != home), oneIf(sameHost > 0 || !p.mustHear(g, place.Name)),
			oneIf(!p.heard[place.Name]), sameHost / fleet.Spare, oneIf(sameZone >= fleet.Spare), sameHost,
			oneIf(p.Sites.Of(place.Host) == fleet.Drained), sameZone, partnersHost, p.load[place.Name],
		}
	}
	if len(choices) == 0 {
		return fleet.Host{}, false
	}
	return slices.MinFunc(choices, func(a, b Place) int { return slices.Compare(objections(a), objections(b)) }).Host, true
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}
