package admin

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/evidence"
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
	Degraded    Health = "degraded"    // it serves, with fewer than five voters that are up to date; or a fleet fails a Check
	Healthy     Health = "healthy"
)

// Severity is least for the gravest.
func (h Health) Severity() int {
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
	// Behind means that it serves, but is slow to store what its group has committed.
	Behind bool `json:"behind,omitzero"`

	Status *adminapi.Status `json:"-"` // nil if it is Down
	Err    error            `json:"-"` // why it is Down
}

func (p Process) Is(state voter.State) bool { return p.Condition == Condition(state) }

// HasOtherLayout reports whether a process that runs says that its [fleet.Layout] has another digest.
func (p Process) HasOtherLayout(digest string) bool {
	return p.Status.Layout != "" && p.Status.Layout != digest
}

func (p Process) Runs() bool   { return p.Condition != Down }
func (p Process) Serves() bool { return p.Condition.Serving() }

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
	Slots []Process `json:"slots"`
	// Others are all further processes that answer: claimants and refused copies.
	Others   []Process      `json:"others,omitempty"`
	History  []roster.Event `json:"history,omitempty"`
	Problems []Problem      `json:"problems,omitempty"`

	Roster  roster.Roster       `json:"-"` // the latest that anyone knows; zero if none does
	Restore session.Restoration `json:"-"` // likewise
	Latest  *adminapi.Status    `json:"-"` // the status that those came from
	// DeadEnd says how redirects fail, in a group that would otherwise be serving.
	DeadEnd string `json:"-"`
	// Revoked are the addresses of the processes that run on revoked hosts. They are in neither Slots nor Others.
	Revoked []string `json:"-"`
}

// GroupFromAnswers puts a group's answers together.
func GroupFromAnswers(number int, homes []string, answers []Answer) *Group {
	g := &Group{Number: number}
	if w, ok := witness.Of(number); ok {
		g.Witness = &w
	}
	slices.SortFunc(answers, func(a, b Answer) int { return cmp.Or(a.detour()-b.detour(), cmp.Compare(a.Addr, b.Addr)) })
	var freshest *adminapi.Status
	for _, a := range answers {
		if errors.Is(a.Err, errRevoked) {
			g.Revoked = append(g.Revoked, a.Addr)
		}
		if a.Err != nil || slices.ContainsFunc(g.Others, func(p Process) bool { return p.Status.Self.Boot == a.Status.Self.Boot }) {
			continue
		}
		g.Others = append(g.Others, describe(a))
		if s := a.Status; s.Roster != nil && (freshest == nil || fresher(s, freshest)) {
			freshest = s
		}
	}
	if freshest != nil {
		g.Roster, g.Era, g.Sessions, g.History = *freshest.Roster, freshest.Era, freshest.Sessions, freshest.Roster.History
		g.Restore, g.Latest = freshest.Restore, freshest
	}
	if len(homes) == fleet.Slots && g.IsWitness() { // it may have been widened since this folder was
		if g.Roster.Shape() == roster.Six || slices.ContainsFunc(g.Others, func(p Process) bool { return p.Slot == roster.SixthSlot }) {
			homes = append(slices.Clip(homes), g.Roster.Seats[roster.SixthSlot].Voter.Addr)
		}
	}
	for slot, home := range homes {
		g.Slots = append(g.Slots, g.takeOccupant(slot, home, answers))
	}
	g.Health = g.health()
	if g.Health.Serving() {
		g.DeadEnd = g.followRedirects(answers)
		if g.DeadEnd != "" {
			g.Health = Unavailable
		}
	}
	return g
}

// Shape returns the group's.
func (g *Group) Shape() roster.Shape { return roster.ShapeOf(len(g.Slots)) }

// Evidence returns the reasons that the group's processes give for not calling the roll.
func (g *Group) Evidence() (lines []string) {
	for _, p := range g.Running() {
		for _, line := range p.Status.Evidence {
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

func describe(a Answer) Process {
	s := a.Status
	p := Process{Slot: s.Slot, Addr: a.Addr, Condition: Condition(s.State), Reason: s.Reason, Generation: s.Generation, PID: s.PID, Status: s}
	p.Machine, p.Zone, p.Build, p.Started, p.Stalled, p.Usage = s.Machine, s.Zone, s.Build, s.Started, s.Stalled, s.Usage
	if s.State == voter.Serving {
		p.Condition = Condition(s.Role)
	}
	return p
}

// IsHeldOff reports whether the process is kept from its slot only by a voter that is alive.
func (p Process) IsHeldOff() bool {
	return p.Is(voter.Waiting) && p.Status.Grounds != "" && p.Status.Grounds != evidence.NotWidened
}

// takeOccupant removes from Others the process that stands for a slot.
func (g *Group) takeOccupant(slot int, home string, answers []Answer) Process {
	seat := g.Roster.Seats[slot]
	for _, stands := range []func(Process) bool{
		func(p Process) bool { return p.Status.Self.Boot == seat.Voter.Boot && !seat.Retired },
		func(p Process) bool { return p.Status.Self.Boot == seat.Learner.Boot },
		func(p Process) bool { return !p.Is(voter.Refused) && !p.IsHeldOff() },
		func(Process) bool { return true },
	} {
		i := slices.IndexFunc(g.Others, func(p Process) bool { return p.Slot == slot && !p.Status.Standby && stands(p) })
		if i >= 0 {
			p := g.Others[i]
			g.Others = slices.Delete(g.Others, i, i+1)
			if p.Condition.Serving() && p.Status.Self.Boot != seat.Voter.Boot && p.Status.Self.Boot != seat.Learner.Boot {
				p.Condition, p.Reason = Condition(voter.Waiting), "it has been superseded, and has yet to hear so"
			}
			return p
		}
	}
	p := Process{Slot: slot, Addr: cmp.Or(seat.Voter.Addr, home), Condition: Down, Generation: seat.Voter.Generation}
	p.Reason = "another slot's process is at " + p.Addr
	if i := slices.IndexFunc(answers, func(a Answer) bool { return a.Addr == p.Addr && a.Err != nil }); i >= 0 {
		p.Err, p.Reason = answers[i].Err, answers[i].Err.Error()
	}
	return p
}

func (g *Group) health() Health {
	serving := g.CountSlots(Process.Serves)
	led := g.CountSlots(func(p Process) bool { return p.Condition == Leader }) > 0
	switch {
	case serving == len(g.Slots) && led:
		return Healthy
	case serving >= g.Shape().Quorum() || led && g.CountSlots(func(p Process) bool { return p.Is(voter.RecoveryRequired) }) == 0:
		return Degraded
	case slices.ContainsFunc(g.Running(), func(p Process) bool { return p.Is(voter.RecoveryRequired) }):
		return Latched
	case g.Restore.Closed:
		return Restoring
	case g.Era == 0 && g.CountSlots(func(p Process) bool { return p.Is(voter.Unformed) }) > 0:
		return Unformed
	}
	return Unavailable
}

// CountSlots counts the slots whose process passes a test.
func (g *Group) CountSlots(test func(Process) bool) (n int) {
	for _, p := range g.Slots {
		if test(p) {
			n++
		}
	}
	return n
}

func (g *Group) HasSlotDown() bool { return g.CountSlots(Process.Runs) < len(g.Slots) }

// LacksFiveSlots is HasSlotDown for a roll call, which a witness of six can hold without one, if the other five count.
// Only its voters know that: one may be on superseded storage, or be a sixth that has yet to be seated.
func (g *Group) LacksFiveSlots() bool {
	awaitsASlot := func(p Process) bool { return slices.Contains(p.Status.Doubts, evidence.SlotDown) }
	return g.CountSlots(Process.Runs) < roster.RollCallSlots || g.HasSlotDown() && slices.ContainsFunc(g.Running(), awaitsASlot)
}

// Leader returns the process that says that it leads, in the latest term, or nil.
func (g *Group) Leader() (leader *Process) {
	for i := range g.Slots {
		p := &g.Slots[i]
		if p.Condition != Down && Condition(p.Status.Role) == Leader && (leader == nil || p.Status.Term > leader.Status.Term) {
			leader = p
		}
	}
	return leader
}

// HearsUnreached reports whether a slot's voter, which has not answered this command, is alive to the rest of its group:
// their leader hears it, or they follow it. That stays so for a moment after it has died.
func (g *Group) HearsUnreached(p Process) bool {
	if p.Runs() || slices.Contains(g.Revoked, p.Addr) {
		return false
	} else if leader := g.Leader(); leader != nil {
		return leader.Serves() && !leader.Stalled && slices.Contains(leader.Status.Hears, p.Slot)
	}
	return g.CountSlots(func(other Process) bool {
		return other.Serves() && other.Status.Leader != nil && other.Status.Leader.Addr == p.Addr
	}) > 0
}

// IsElecting reports whether the group has no leader, though enough of its voters answer to elect one.
func (g *Group) IsElecting() bool {
	seated := func(p Process) bool {
		return p.Condition != Down && p.Status.Self.Boot == g.Roster.Seats[p.Slot].Voter.Boot
	}
	return g.Leader() == nil && g.Health != Latched && g.CountSlots(seated) >= g.Shape().Quorum()
}

// HasUnledVoter reports whether the group has a leader of which some voter knows nothing, as just after an election.
func (g *Group) HasUnledVoter() bool {
	return g.Leader() != nil && g.CountSlots(func(p Process) bool { return p.Is(voter.NoQuorum) }) > 0
}

// Running returns every process that answered.
func (g *Group) Running() []Process {
	return slices.DeleteFunc(slices.Concat(g.Slots, g.Others), func(p Process) bool { return p.Condition == Down })
}

// Answers reports whether any process did.
func (g *Group) Answers() bool { return len(g.Running()) > 0 }

// IsInherited reports whether a slot's voter is its heir, at an address that is none of its homes.
func (g *Group) IsInherited(f *fleet.Config, slot int) bool {
	addr := g.Roster.Seats[slot].Voter.Addr
	return addr != "" && addr == f.HeirOn(fleet.Voter{Group: g.Number, Slot: slot}, fleet.HostOf(addr))
}

// Claimants returns the processes that want a slot and do not hold it.
func (g *Group) Claimants(slot int) []Process {
	seat := g.Roster.Seats[slot]
	return slices.DeleteFunc(g.Running(), func(p Process) bool { return p.Slot != slot || p.Status.Self.Boot == seat.Voter.Boot })
}

// Stranded returns the refused voters that are their slots' only processes, in
// a group that can still seat them.
func (g *Group) Stranded() (refused []Process) {
	for _, p := range g.Slots {
		if g.Health.Serving() && p.Is(voter.Refused) && len(g.Claimants(p.Slot)) == 1 {
			refused = append(refused, p)
		}
	}
	return refused
}

// Settled reports whether a group serves, and has no voter about to join it.
func (g *Group) Settled() bool {
	steady := g.CountSlots(func(p Process) bool { return p.Condition.Serving() || p.Condition == Down || p.Is(voter.Refused) })
	return g.Health.Serving() && steady == len(g.Slots)
}

// HasServed reports whether a host remembers that the group has been formed.
func (g *Group) HasServed() bool {
	return slices.ContainsFunc(g.Running(), func(p Process) bool { return p.Status.HasServed })
}

// DatesIDs reports whether a group is known to keep a horizon.
func (g *Group) DatesIDs() bool { return g.Latest != nil && g.Latest.DatedIDs }

// ToleratesUndatedIDs reports whether it is known to keep none.
func (g *Group) ToleratesUndatedIDs() bool { return g.Latest != nil && !g.Latest.DatedIDs }

// IsNoted reports whether every record of a group that serves has had a note of its era.
func (g *Group) IsNoted() bool {
	leader := g.Leader()
	return leader != nil && !slices.ContainsFunc(leader.Status.Records, func(r voter.RecordStatus) bool { return !r.Noted })
}

// Stamp names the state that a confirmation is for. A group never has one stamp again once a roll call
// has ended it. It is the founding of the group's era, and if no quorum runs in that, the five boot keys too.
func (g *Group) Stamp() string {
	founding := g.Roster.Founding()
	stamp := fmt.Sprintf("%d %x", founding.Era, founding.ID)
	if g.CountSlots(func(p Process) bool { return p.Runs() && p.Status.Roster != nil && p.Status.Era == g.Era }) >= g.Shape().Quorum() {
		return stamp
	}
	for _, p := range g.Slots {
		if p.Runs() {
			stamp += fmt.Sprintf(" %x", p.Status.Self.Boot[:8])
		}
	}
	return stamp
}

func (g *Group) IsWitness() bool { return witness.Is(g.Number) }
