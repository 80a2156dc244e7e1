package sites

import (
	"fmt"
	"slices"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
)

// A zone may return without one of its hosts. That host's stand-ins are then still in other zones, where they may
// make a majority that saves writes alone. So each is recalled: it gives its slot to a new stand-in in its home's zone.

// Recalls plans the stand-ins that take the place of such strays, once a site has returned.
func (l *Layout) Recalls(site string) (planned []StandIn) {
	after := l.with(site, fleet.InService)
	p, placement := after.newPlacer(), after.placement()
	for _, g := range l.Groups {
		for slot, s := range g.Slots {
			isStray := func(post Post) bool {
				if !post.exists() || post.Zone == "" || post.Zone == s.Home.Zone || after.isLost(post) {
					return false
				}
				return l.Crossing.Has(s.Home.Zone) || placement[g.Number].In(post.Zone) > fleet.Spare
			}
			if !after.isLost(s.Home) || after.hasStandInAtHome(s) || !isStray(s.place()) && !isStray(s.Second) {
				continue
			}
			atHome := slices.DeleteFunc(slices.Concat(l.Places, l.Spares), func(place Place) bool { return place.Zone != s.Home.Zone })
			if place, found := p.choose(g, s.Home.Zone, atHome); found {
				p.put(g, place)
				planned = append(planned, StandIn{g.voter(slot), place})
			}
		}
	}
	return planned
}

// hasStandInAtHome reports whether a slot's home is lost, and its second home is in service in the same zone.
func (l *Layout) hasStandInAtHome(s Slot) bool {
	return l.isLost(s.Home) && s.Second.exists() && !l.isLost(s.Second) && s.Second.Zone == s.Home.Zone
}

// awaitsStandIn reports whether a site's return is to give a slot to the process at its second home.
func (l *Layout) awaitsStandIn(s Slot, site string) bool {
	return l.with(site, fleet.InService).hasStandInAtHome(s) && (s.Second.In(site) || s.place().Zone != s.Home.Zone)
}

// settled returns the slots that stand-ins in their homes' zones serve, and will keep once a site has returned.
func (l *Layout) settled(site string) (voters []fleet.Voter) {
	after := l.with(site, fleet.InService)
	for _, g := range l.Groups {
		for slot, s := range g.Slots {
			if g.Condition == Serving && after.hasStandInAtHome(s) && s.Second.serves() {
				voters = append(voters, g.voter(slot))
			}
		}
	}
	return voters
}

// heldAtSecondHomes returns those of some recalled slots whose present stand-in is the voter of a serving group, so that no earlier one is.
func (l *Layout) heldAtSecondHomes(recalls []StandIn) (voters []fleet.Voter) {
	for _, r := range recalls {
		g := l.group(r.Group)
		if s := g.Slots[r.Slot]; g.Condition == Serving && s.place().Addr == s.Second.Addr {
			voters = append(voters, r.Voter)
		}
	}
	return voters
}

// CheckWritesSafe returns an error if some zone could still save writes alone once a lost zone has returned, though it could not at the homes.
func (l *Layout) CheckWritesSafe(site string) error {
	after := l.with(site, fleet.InService)
	if !l.isLostZone(site) || slices.ContainsFunc(l.sites(), after.isLostZone) {
		return nil
	}
	for _, risk := range after.AddedRisks() {
		if risk.TakesWrites() {
			return admin.Permanent(fmt.Errorf("%s stays lost, since it has too few hosts for its share of the voters, and %v. "+
				"Add a host there with `muster host add`, or start a lost one and return that, and then run this again", site, risk))
		}
	}
	return nil
}

func (l *Layout) isLostZone(site string) bool {
	return l.Sites[site] == fleet.Lost && slices.ContainsFunc(l.Places, func(p Place) bool { return p.Zone == site })
}
