package voter

import (
	"slices"
	"time"

	"example.com/muster/internal/roster"
)

// Grounds say why a claimant is refused.
type Grounds string

const (
	IncumbentAnswers  Grounds = "incumbent-answers"
	SupersededStorage Grounds = "superseded-storage"
	ForeignStorage    Grounds = "foreign-storage"
	ForkedStorage     Grounds = "forked-storage"
)

// Reason puts the grounds in words.
func (g Grounds) Reason() string {
	switch g {
	case IncumbentAnswers:
		return "another process holds this slot and is alive"
	case SupersededStorage:
		return "this storage is a superseded copy: the slot has moved on without it"
	case ForeignStorage:
		return "this storage belongs to another slot, group or fleet"
	case ForkedStorage:
		return "this storage holds one side of a fork"
	}
	return string(g)
}

// judge is the leader's answer to a claim, by the handoff table in
// docs/design.md. It keeps no queue: a claimant asks until it is admitted.
func (v *Voter) judge(from roster.Process, c *Claim) {
	n := v.node
	if n == nil || n.lead == nil || !n.lead.ready {
		return
	}
	n.lead.diskTimes.hear(from.Slot, c.DiskTime)
	seat := &n.roster.Seats[from.Slot]
	n.noteDepartures(from, c.Holding.Farewells)
	claimant := roster.Holder{Process: from, Generation: seat.Issued + 1, Seal: c.Seal}
	ruling := &Ruling{Claimant: from.Boot}
	condition := c.Holding.condition(seat.Voter.Seal, v.cfg.RebuildSuperseded)
	copied := c.Holding.holds(seat.Voter.Seal)

	switch {
	case from.Boot == seat.Voter.Boot:
		return // a late copy of a claim that was granted
	case from.Boot == seat.Learner.Boot:
		ruling.Admitted = n.roster.Incarnation(seat.Learner)
	case from.Boot == seat.Replacement:
		n.enterContest(claimant, roster.Replacement, false)
	case c.Order.replaces(from) && v.verify(c.Order) == nil:
		n.nominate(from)
	case slices.ContainsFunc(c.Holding.Forks, func(f Fork) bool { return !n.roster.WritesOff(f.Older) }):
		ruling.Refusal = ForkedStorage
	case seat.Learner.Exists() && c.Holding.holds(seat.Learner.Seal):
		n.noteRival(from.Slot, false) // the handoff under way decides which seal is current
	case condition == Superseded:
		ruling.Refusal = SupersededStorage
	case condition == Foreign:
		ruling.Refusal = ForeignStorage
	case condition == Current:
		n.enterContest(claimant, roster.Restart, copied)
	default: // empty or damaged
		n.enterContest(claimant, roster.Rebuild, copied)
	}
	n.rule(from, ruling)
}

// A nominee is the claimant whose replace order a leader is carrying out.
type nominee struct {
	boot  roster.BootKey
	until time.Duration
}

// nominate commits an operator's choice of claimant. If two claimants of a slot
// both bring orders, each gets the time to be admitted before the other's is taken up.
func (n *node) nominate(claimant roster.Process) {
	current := &n.lead.nominees[claimant.Slot]
	if n.now >= current.until {
		*current = nominee{claimant.Boot, n.now + n.timing.Refused}
	}
	if current.boot == claimant.Boot {
		n.propose(roster.Replace, roster.Holder{Process: claimant}, "")
	}
}

func (n *node) rule(claimant roster.Process, r *Ruling) {
	if r.Refusal != "" {
		n.recordRefusal(claimant, r.Refusal)
		r.Namesake = n.isNamesake(claimant)
	}
	n.tell(claimant, r)
}
