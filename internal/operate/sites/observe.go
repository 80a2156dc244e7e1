package sites

import (
	"cmp"
	"context"
	"slices"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/owners"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/witness"
)

// observe asks every process what it is doing. It returns the addresses of those that answer.
// It leaves out the groups that a grow has yet to form: they have nothing to save, and the grow waits for any lost site.
func (l *Layout) observe(ctx context.Context, c *admin.Client) (running map[fleet.Voter][]string) {
	var numbers []int
	for _, g := range l.Groups {
		numbers = append(numbers, g.Number)
	}
	running = map[fleet.Voter][]string{}
	formed, _ := c.Config.Formed() // which needs no witness to answer
	var kept []*Group
	var all []*admin.Group
	if l.Urgent { // there are no writes to hold up
		all = c.Look(ctx, numbers...)
	} else {
		all = c.LookGently(ctx, numbers)
	}
	unused := outOfUse(ctx, c, all)
	recorded := admin.WantedOf(cmp.Or(l.recorded, c.Config))
	for i, seen := range all {
		g := l.Groups[i]
		if slices.Contains(unused, g.Number) {
			l.unused = append(l.unused, g)
		} else if len(formed) == 0 || formed[g.Number] || !g.looksNew(seen) {
			kept = append(kept, g)
		}
		g.Condition, g.Behind = conditionOf(seen), seen.CheckUpToDate()
		g.Pending = checkInForce(c.Config, recorded.Layout, seen)
		if c.Config.FarSite(g.Number) != nil {
			g.Unproved = seen.CheckProtected(recorded)
		}
		g.Era, g.LacksRecord = seen.Era, seen.LacksRecord()
		g.Stuck = slices.ContainsFunc(seen.Running(), func(p admin.Process) bool { return slices.ContainsFunc(p.Status.Doubts, evidence.DoubtKind.Lasts) })
		g.Slots = append(g.Slots, make([]Slot, max(len(seen.Slots)-len(g.Slots), 0))...) // it may have been widened meanwhile
		for _, p := range seen.Running() {
			running[g.voter(p.Slot)] = append(running[g.voter(p.Slot)], p.Addr)
			g.Slots[p.Slot].add(c.Config, seen, p)
			g.addDisks(p)
		}
		for slot, p := range seen.Slots {
			g.Slots[slot].findHolder(c.Config, seen, slot)
			if seen.HearsUnreached(p) {
				g.Slots[slot].Unreached = *g.Slots[slot].postOf(c.Config, p)
			}
		}
	}
	l.Groups = kept
	return running
}

// outOfUse returns those of some stopped groups that the records show to be new or retired, and the stopped witnesses that have no groups yet.
func outOfUse(ctx context.Context, c *admin.Client, seen []*admin.Group) (numbers []int) {
	groups, witnesses := admin.SplitWitnesses(slices.Clone(seen))
	for _, g := range witnesses {
		if w, _ := witness.Of(g.Number); w >= c.Config.WitnessesInUse() && g.Era == 0 && !g.HasServed() {
			numbers = append(numbers, g.Number)
		}
	}
	groups = slices.DeleteFunc(groups, func(g *admin.Group) bool { return g.Health.Serving() || g.IsElecting() })
	if len(groups) == 0 || len(witnesses) == 0 {
		return numbers
	}
	census := c.CensusAt(ctx, witnesses)
	if len(census.Silent) > 0 || census.Check() != nil || slices.ContainsFunc(census.Groups, func(g *owners.Group) bool { return len(g.Set.Lost) > 0 }) {
		return numbers
	}
	for _, g := range groups {
		if !census.Groups[g.Number].Set.Served && len(census.Map.RangesOf(g.Number)) == 0 {
			numbers = append(numbers, g.Number)
		}
	}
	return numbers
}

// looksNew reports whether nothing shows that a group has ever served. A new group's hosts may have yet to start.
func (g *Group) looksNew(seen *admin.Group) bool {
	if seen.Answers() {
		return seen.Era == 0 && seen.Health != admin.Latched && !seen.HasServed() // only five voters can call it unformed
	}
	return g.count(func(s Slot) bool { return s.Second.exists() }) == 0
}

// postOf returns the home or the heir's post at which a process runs, or else a new post.
func (s *Slot) postOf(c *fleet.Config, p admin.Process) *Post {
	machine := cmp.Or(p.Machine, c.HostAt(p.Addr).Name)
	post := &Post{Host: fleet.Host{Name: machine, Zone: cmp.Or(p.Zone, c.ZoneOf(machine))}, Addr: p.Addr}
	for _, home := range []*Post{&s.Heir, &s.Home, &s.Second} {
		if home.Addr == p.Addr {
			post = home
		}
	}
	return post
}

// addDisks records what a witness's process says of the disks on its host.
func (g *Group) addDisks(p admin.Process) {
	for slot := range g.Slots {
		s := &g.Slots[slot]
		for _, post := range []*Post{&s.Home, &s.Second, &s.Heir} {
			if post.exists() && fleet.HostOf(post.Addr) == fleet.HostOf(p.Addr) {
				post.Unmounted = post.Unmounted || slices.Contains(p.Status.Unmounted, slot)
				post.HasFiles = post.HasFiles || slices.Contains(p.Status.HeirsHere, slot)
			}
		}
	}
}

// findHolder follows the calls of add.
func (s *Slot) findHolder(c *fleet.Config, g *admin.Group, slot int) {
	seated := g.Roster.Seats[slot].Voter.Addr
	if seated != "" {
		s.Holder = *s.postOf(c, admin.Process{Addr: seated})
	}
	for _, p := range g.Running() {
		isHeir := p.Addr == c.Heir(fleet.Voter{Group: g.Number, Slot: slot})
		isAlone := !s.Home.runs() && !s.Second.runs() && !s.Holder.exists()
		if p.Slot == slot && (p.Addr == seated || seated == "" && activityOf(g, p) > Refused && (isHeir || isAlone)) {
			s.Holder = s.add(c, g, p)
		}
	}
}

// add records what a process is doing, and returns its post.
func (s *Slot) add(c *fleet.Config, g *admin.Group, p admin.Process) Post {
	post := s.postOf(c, p)
	post.Activity, post.Seated = activityOf(g, p), p.Status.Self.Boot == g.Roster.Seats[p.Slot].Voter.Boot
	post.Started, post.Applied = p.Started.UnixNano(), p.Status.AppliedEntries
	if post.serves() {
		s.Voter = *post
	}
	return *post
}

func conditionOf(g *admin.Group) Condition {
	switch {
	case g.Health.Serving() && g.Leader() != nil:
		return Serving
	case g.Health.Serving() || g.IsElecting():
		return Electing
	case g.Health == admin.Latched:
		return Latched
	}
	return Stopped
}

func activityOf(g *admin.Group, p admin.Process) Activity {
	isOccupant := slices.ContainsFunc(g.Slots, func(other admin.Process) bool { return other.Status == p.Status })
	switch {
	case p.Status.Standby:
		return StandingBy
	case p.Is(voter.Refused) || p.IsHeldOff():
		return Refused
	case !p.Serves() || !isOccupant:
		return Claiming
	case p.Condition == admin.Leader:
		return Leading
	}
	return Following
}
