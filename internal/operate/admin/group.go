package admin

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
)

// Health is a group's situation in one word.
type Health string

const (
	Latched     Health = "latched"     // it waits for `muster recover`
	Unavailable Health = "unavailable" // it has no leader that clients can reach
	Restoring   Health = "restoring"   // it is closed until `muster restore` has finished
	Emptied     Health = "emptied"     // it was formed, and its five disks are empty
	Unformed    Health = "unformed"    // it is new, as far as anyone knows
	Degraded    Health = "degraded"    // it serves, with fewer than five voters; or a fleet fails a Check
	Healthy     Health = "healthy"
)

// severity is least for the gravest.
func (h Health) severity() int {
	return slices.Index([]Health{Latched, Restoring, Emptied, Unavailable, Unformed, Degraded, Healthy}, h)
}

// Serving reports whether clients are being answered.
func (h Health) Serving() bool { return h == Healthy || h == Degraded }

// A Condition is a process's voter.State, except that a serving one is Leader
// or Follower, and one that does not answer is Down.
type Condition string

const (
	Leader   Condition = "leader"
	Follower Condition = "follower"
	Down     Condition = "down"
)

// Serving reports whether the process holds its slot in a group with a leader.
func (c Condition) Serving() bool { return c == Leader || c == Follower }

// A Process is what is known of whoever runs, or should run, at an address.
type Process struct {
	Slot       int       `json:"slot"`
	Addr       string    `json:"addr"`
	Condition  Condition `json:"condition"`
	Reason     string    `json:"reason"`
	Generation uint64    `json:"generation,omitzero"`
	PID        int       `json:"pid,omitzero"`
	// Machine is the address's host, unless the process says otherwise.
	Machine string         `json:"machine"`
	Zone    string         `json:"zone,omitzero"`
	Build   string         `json:"build,omitzero"`
	Started time.Time      `json:"started,omitzero"`
	Stalled bool           `json:"stalled,omitzero"`
	Usage   adminapi.Usage `json:"usage,omitzero"`

	status *adminapi.Status // nil if it is Down
	err    error            // why it is Down
}

func (p Process) is(state voter.State) bool { return p.Condition == Condition(state) }

func (p Process) runs() bool   { return p.Condition != Down }
func (p Process) serves() bool { return p.Condition.Serving() }

// A Group is one group as its processes describe it. It is unconfirmed, and gathered
// over a moment: only /readyz is confirmed by a quorum.
type Group struct {
	Number int `json:"number"`
	// Witness is set if the group is one. Number is then above every data group's.
	Witness  *int   `json:"witness,omitempty"`
	Health   Health `json:"health"`
	Era      uint64 `json:"era"`
	Sessions int    `json:"sessions"`
	// Slots has each slot's incumbent, or if that is down its likeliest successor.
	Slots [fleet.Slots]Process `json:"slots"`
	// Others are all further processes that answer: claimants and refused copies.
	Others   []Process      `json:"others,omitempty"`
	Holders  []Holder       `json:"holders,omitempty"`
	History  []roster.Event `json:"history,omitempty"`
	Problems []Problem      `json:"problems,omitempty"`

	roster  roster.Roster       // the latest that anyone knows; zero if none does
	restore session.Restoration // likewise
	latest  *adminapi.Status    // the status that those came from
	// deadEnd says how redirects fail, in a group that would otherwise be serving.
	deadEnd string
	// revoked are the addresses of the processes that run on revoked hosts. They are in neither Slots nor Others.
	revoked []string
}

// groupFromAnswers puts a group's answers together.
func groupFromAnswers(number int, homes [fleet.Slots]string, answers []answer) *Group {
	g := &Group{Number: number}
	if w, ok := witness.Of(number); ok {
		g.Witness = &w
	}
	slices.SortFunc(answers, func(a, b answer) int { return cmp.Or(a.detour()-b.detour(), cmp.Compare(a.addr, b.addr)) })
	var freshest *adminapi.Status
	for _, a := range answers {
		if errors.Is(a.err, errRevoked) {
			g.revoked = append(g.revoked, a.addr)
		}
		if a.err != nil || slices.ContainsFunc(g.Others, func(p Process) bool { return p.status.Self.Boot == a.status.Self.Boot }) {
			continue
		}
		g.Others = append(g.Others, describe(a))
		if s := a.status; s.Roster != nil && (freshest == nil || fresher(s, freshest)) {
			freshest = s
		}
	}
	if freshest != nil {
		g.roster, g.Era, g.Sessions, g.History = *freshest.Roster, freshest.Era, freshest.Sessions, freshest.Roster.History
		g.restore, g.latest = freshest.Restore, freshest
	}
	for slot, home := range homes {
		g.Slots[slot] = g.takeOccupant(slot, home, answers)
	}
	g.Health = g.health()
	if g.Health.Serving() {
		g.deadEnd = g.followRedirects(answers)
		if g.deadEnd != "" {
			g.Health = Unavailable
		}
	}
	return g
}

// evidence returns the reasons that the group's processes give for not calling the roll.
func (g *Group) evidence() (lines []string) {
	for _, p := range g.running() {
		for _, line := range p.status.Evidence {
			if !slices.Contains(lines, line) {
				lines = append(lines, line)
			}
		}
	}
	return lines
}

func fresher(a, b *adminapi.Status) bool {
	return cmp.Or(cmp.Compare(a.Era, b.Era), cmp.Compare(a.Applied, b.Applied)) > 0
}

func describe(a answer) Process {
	s := a.status
	p := Process{Slot: s.Slot, Addr: a.addr, Condition: Condition(s.State), Reason: s.Reason, Generation: s.Generation, PID: s.PID, status: s}
	p.Machine, p.Zone, p.Build, p.Started, p.Stalled, p.Usage = s.Machine, s.Zone, s.Build, s.Started, s.Stalled, s.Usage
	if s.State == voter.Serving {
		p.Condition = Condition(s.Role)
	}
	return p
}

// isHeldOff reports whether the process is kept from its slot only by a voter that is alive.
func (p Process) isHeldOff() bool { return p.is(voter.Waiting) && p.status.Grounds != "" }

// takeOccupant removes from Others the process that stands for a slot.
func (g *Group) takeOccupant(slot int, home string, answers []answer) Process {
	seat := g.roster.Seats[slot]
	for _, stands := range []func(Process) bool{
		func(p Process) bool { return p.status.Self.Boot == seat.Voter.Boot && !seat.Retired },
		func(p Process) bool { return p.status.Self.Boot == seat.Learner.Boot },
		func(p Process) bool { return !p.is(voter.Refused) && !p.isHeldOff() },
		func(Process) bool { return true },
	} {
		i := slices.IndexFunc(g.Others, func(p Process) bool { return p.Slot == slot && !p.status.Standby && stands(p) })
		if i >= 0 {
			p := g.Others[i]
			g.Others = slices.Delete(g.Others, i, i+1)
			if p.Condition.Serving() && p.status.Self.Boot != seat.Voter.Boot && p.status.Self.Boot != seat.Learner.Boot {
				p.Condition, p.Reason = Condition(voter.Waiting), "it has been superseded, and has yet to hear so"
			}
			return p
		}
	}
	p := Process{Slot: slot, Addr: cmp.Or(seat.Voter.Addr, home), Condition: Down, Generation: seat.Voter.Generation}
	p.Reason = "another slot's process is at " + p.Addr
	if i := slices.IndexFunc(answers, func(a answer) bool { return a.addr == p.Addr && a.err != nil }); i >= 0 {
		p.err, p.Reason = answers[i].err, answers[i].err.Error()
	}
	return p
}

func (g *Group) health() Health {
	serving := g.count(Process.serves)
	led := g.count(func(p Process) bool { return p.Condition == Leader }) > 0
	switch {
	case serving == fleet.Slots && led:
		return Healthy
	case serving >= roster.Quorum || led && g.count(func(p Process) bool { return p.is(voter.RecoveryRequired) }) == 0:
		return Degraded
	case slices.ContainsFunc(g.running(), func(p Process) bool { return p.is(voter.RecoveryRequired) }):
		return Latched
	case g.restore.Closed:
		return Restoring
	case g.Era == 0 && g.count(func(p Process) bool { return p.is(voter.Unformed) }) > 0:
		return Unformed
	}
	return Unavailable
}

// count counts the slots whose process passes a test.
func (g *Group) count(test func(Process) bool) (n int) {
	for _, p := range g.Slots {
		if test(p) {
			n++
		}
	}
	return n
}

func (g *Group) hasSlotDown() bool { return g.count(Process.runs) < fleet.Slots }

// leader returns the process that says that it leads, in the latest term, or nil.
func (g *Group) leader() (leader *Process) {
	for i := range g.Slots {
		p := &g.Slots[i]
		if p.Condition != Down && Condition(p.status.Role) == Leader && (leader == nil || p.status.Term > leader.status.Term) {
			leader = p
		}
	}
	return leader
}

// isElecting reports whether the group has no leader, though enough of its voters answer to elect one.
func (g *Group) isElecting() bool {
	seated := func(p Process) bool {
		return p.Condition != Down && p.status.Self.Boot == g.roster.Seats[p.Slot].Voter.Boot
	}
	return g.leader() == nil && g.Health != Latched && g.count(seated) >= roster.Quorum
}

// hasUnledVoter reports whether the group has a leader of which some voter knows nothing, as just after an election.
func (g *Group) hasUnledVoter() bool {
	return g.leader() != nil && g.count(func(p Process) bool { return p.is(voter.NoQuorum) }) > 0
}

// running returns every process that answered.
func (g *Group) running() []Process {
	return slices.DeleteFunc(slices.Concat(g.Slots[:], g.Others), func(p Process) bool { return p.Condition == Down })
}

// answers reports whether any process did.
func (g *Group) answers() bool { return len(g.running()) > 0 }

// claimants returns the processes that want a slot and do not hold it.
func (g *Group) claimants(slot int) []Process {
	seat := g.roster.Seats[slot]
	return slices.DeleteFunc(g.running(), func(p Process) bool { return p.Slot != slot || p.status.Self.Boot == seat.Voter.Boot })
}

// stranded returns the refused voters that are their slots' only processes, in
// a group that can still seat them.
func (g *Group) stranded() (refused []Process) {
	for _, p := range g.Slots {
		if g.Health.Serving() && p.is(voter.Refused) && len(g.claimants(p.Slot)) == 1 {
			refused = append(refused, p)
		}
	}
	return refused
}

// settled reports whether a group serves, and has no voter about to join it.
func (g *Group) settled() bool {
	steady := g.count(func(p Process) bool { return p.Condition.Serving() || p.Condition == Down || p.is(voter.Refused) })
	return g.Health.Serving() && steady == fleet.Slots
}
