package page

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
)

const (
	maxEvents = 1000
	// mergeFrom is how many like events of one report are told as one.
	mergeFrom = 3
	// widespreadFrom is on how many machines something must happen at once to be
	// told for the fleet, and not for each of them.
	widespreadFrom = 5
)

// A tone says how an event should look.
type tone string

const (
	alarm   tone = "alarm"
	warning tone = "warning"
	relief  tone = "relief"
	plain   tone = "plain"
)

// An event is a difference between two reports, dated by the later one. What
// comes and goes between two reports is not seen.
type event struct {
	At   time.Time `json:"at"`
	Tone tone      `json:"tone"`
	What string    `json:"what"`
	// Groups and Machines say what it concerns. Either may be empty.
	Groups   []int    `json:"groups,omitempty"`
	Machines []string `json:"machines,omitempty"`

	// many tells of this event and its like, after their number. If it names a
	// machine, widespread says the same without one.
	many, widespread string
}

// An eventLog holds recent events, the oldest first. The zero value is ready.
type eventLog struct {
	events []event
	groups map[int]*groupMemory
	goal   int // of the resize in the last report, or zero
}

// groupMemory is the last that was heard of a group. Unlike the last report, it
// outlasts a time in which voters do not answer.
type groupMemory struct {
	health  admin.Health
	leader  string // its address
	era     uint64
	index   uint64 // of the newest roster change in that era
	slots   [roster.MaxSlots]slotMemory
	refused []string // addresses
}

type slotMemory struct {
	down                 bool
	started              time.Time
	build, machine, zone string
}

// observeGroups logs what has changed since the last report. It also puts each
// voter that is down on the machine where it was last seen, which a pod's
// address does not tell.
func (l *eventLog) observeGroups(r *health.Report) {
	if l.groups == nil {
		l.groups = map[int]*groupMemory{}
	}
	found := l.updateGoal(r)
	for _, g := range r.GroupsAndWitnesses() {
		memory, known := l.groups[g.Number]
		if !known {
			memory = new(groupMemory)
			l.groups[g.Number] = memory
		}
		for _, e := range memory.update(g) {
			e.At, e.Groups = r.At, []int{g.Number}
			if known {
				found = append(found, e)
			}
		}
	}
	l.append(found)
}

// updateGoal tells of a resize as a whole. Its moves are too many, and mostly fall between two reports.
func (l *eventLog) updateGoal(r *health.Report) []event {
	was := l.goal
	l.goal = r.Goal
	switch r.Goal {
	case was:
		return nil
	case 0:
		return []event{{At: r.At, Tone: relief, What: "the resize to " + admin.Count(was, "group") + " ended"}}
	}
	return []event{{At: r.At, Tone: plain, What: "the fleet is being resized to " + admin.Count(r.Goal, "group")}}
}

// update returns the events that lead from the memory to g, causes before effects.
func (m *groupMemory) update(g *admin.Group) (events []event) {
	for slot := range g.Slots {
		events = append(events, m.slots[slot].update(&g.Slots[slot])...)
	}
	return slices.Concat(events, m.updateRefused(g), m.updateRoster(g), m.updateLeader(g), m.updateHealth(g))
}

func (m *slotMemory) update(p *admin.Process) (events []event) {
	tell := func(t tone, what string) {
		events = append(events, event{
			Tone: t, Machines: []string{p.Machine},
			What: fmt.Sprintf("slot %d on %s %s", p.Slot, p.Machine, what), many: fmt.Sprintf("voters on %s %s", p.Machine, what),
			widespread: "voters on many machines " + what,
		})
	}
	if p.Condition == admin.Down {
		p.Machine, p.Zone = cmp.Or(m.machine, p.Machine), cmp.Or(m.zone, p.Zone)
		if !m.down {
			tell(warning, "stopped answering")
		}
		m.down = true
		return events
	}
	switch {
	case m.build != "" && m.build != p.Build:
		tell(plain, "started with build "+p.Build)
	case !m.started.Equal(p.Started):
		tell(plain, "started")
	case m.down:
		tell(relief, "answered again")
	}
	*m = slotMemory{started: p.Started, build: p.Build, machine: p.Machine, zone: p.Zone}
	return events
}

func (m *groupMemory) updateRefused(g *admin.Group) (events []event) {
	var refused []string
	for _, p := range slices.Concat(g.Slots, g.Others) {
		if p.Condition != admin.Condition(voter.Refused) {
			continue
		}
		refused = append(refused, p.Addr)
		if !slices.Contains(m.refused, p.Addr) {
			events = append(events, event{
				Tone: warning, Machines: []string{p.Machine}, many: "processes on " + p.Machine + " were refused their slots",
				What: fmt.Sprintf("the process at %s was refused slot %d", p.Addr, p.Slot),
			})
		}
	}
	m.refused = refused
	return events
}

// updateRoster leaves out the handoff after a plain restart, which "started" has told.
func (m *groupMemory) updateRoster(g *admin.Group) (events []event) {
	for _, change := range g.History {
		if cmp.Or(cmp.Compare(change.Era, m.era), cmp.Compare(change.Index, m.index)) <= 0 {
			continue
		}
		switch {
		case change.Era > m.era:
			events = append(events, event{Tone: plain, What: "a roll call began a new era", many: "groups began a new era after a roll call"})
		case change.Step == roster.Admit && change.Basis == roster.Rebuild:
			events = append(events, event{
				Tone: warning, many: "voters are being rebuilt from their groups",
				What: fmt.Sprintf("slot %d, at %s, is being rebuilt from the other voters", change.Slot, change.Addr),
			})
		case change.Step == roster.Replace:
			events = append(events, event{
				Tone: plain, many: "slots were given to other processes by an operator",
				What: fmt.Sprintf("an operator gave slot %d to %s", change.Slot, change.Addr),
			})
		}
		m.era, m.index = change.Era, change.Index
	}
	return events
}

func (m *groupMemory) updateLeader(g *admin.Group) []event {
	leaders := slices.DeleteFunc(slices.Clone(g.Slots), func(p admin.Process) bool { return p.Condition != admin.Leader })
	if len(leaders) != 1 || leaders[0].Addr == m.leader { // a deposed leader may not know it yet
		return nil
	}
	p := leaders[0]
	m.leader = p.Addr
	return []event{{
		Tone: plain, Machines: []string{p.Machine}, many: "groups changed their leader",
		What: fmt.Sprintf("slot %d on %s became the leader", p.Slot, p.Machine),
	}}
}

func (m *groupMemory) updateHealth(g *admin.Group) []event {
	was := m.health
	m.health = g.Health
	switch {
	case g.Health == was || g.Health.Serving() && was.Serving():
		return nil
	case g.Health.Serving():
		return []event{{Tone: relief, What: "began to serve", many: "groups began to serve"}}
	}
	return []event{{Tone: alarm, What: "is " + string(g.Health) + ", and does not serve", many: "groups are " + string(g.Health) + ", and do not serve"}}
}

// observeMachines logs the troubles that have come and gone.
func (l *eventLog) observeMachines(at time.Time, before, now []machineRow) {
	has := func(machines []machineRow, name, kind string) bool {
		return slices.ContainsFunc(machines, func(m machineRow) bool {
			return m.Name == name && slices.ContainsFunc(m.Troubles, func(t trouble) bool { return t.Kind == kind })
		})
	}
	var found []event
	tell := func(t tone, machine, one, many string) {
		found = append(found, event{At: at, Tone: t, Machines: []string{machine}, What: machine + one, many: "machines" + many})
	}
	for _, m := range before {
		for _, t := range m.Troubles {
			if !has(now, m.Name, t.Kind) {
				tell(relief, m.Name, " no longer shows "+t.Kind, " no longer show "+t.Kind)
			}
		}
	}
	for _, m := range now {
		for _, t := range m.Troubles {
			if !has(before, m.Name, t.Kind) {
				tell(warning, m.Name, " has "+t.Kind, " have "+t.Kind)
			}
		}
	}
	l.append(found)
}

// append takes the events of one report.
func (l *eventLog) append(events []event) {
	l.events = append(l.events, merge(widen(events))...)
	l.events = l.events[max(0, len(l.events)-maxEvents):]
}

// widen makes events alike that happened on many machines, as when a zone fails.
func widen(events []event) []event {
	forms := map[string][]string{} // for each widespread event, how each machine would tell it
	for _, e := range events {
		if e.widespread != "" && !slices.Contains(forms[e.widespread], e.many) {
			forms[e.widespread] = append(forms[e.widespread], e.many)
		}
	}
	for i, e := range events {
		if len(forms[e.widespread]) >= widespreadFrom {
			events[i].many = e.widespread
		}
	}
	return events
}

// merge tells like events as one, so that a dead machine is a line and not a page.
func merge(events []event) (merged []event) {
	alike := map[string][]event{}
	for _, e := range events {
		alike[e.many] = append(alike[e.many], e)
	}
	for _, e := range events {
		switch like := alike[e.many]; {
		case len(like) >= mergeFrom:
			all := event{At: e.At, Tone: e.Tone, What: fmt.Sprint(len(like), " ", e.many)}
			for _, one := range like {
				all.Groups, all.Machines = append(all.Groups, one.Groups...), append(all.Machines, one.Machines...)
			}
			all.Groups, all.Machines = slices.Compact(all.Groups), slices.Compact(slices.Sorted(slices.Values(all.Machines)))
			merged = append(merged, all)
			delete(alike, e.many)
		case len(like) > 0:
			merged = append(merged, e)
		}
	}
	return merged
}
