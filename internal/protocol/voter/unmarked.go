package voter

import (
	"slices"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/session"
)

// A voter of the last release restarts its group unless a mark shows that writes are missing, and this release makes no
// marks. If the other four hosts were restored whole, that voter would help them to lose whatever this release had answered.
// So beside such a voter, a leader of this release answers nothing, and hands over to it.
//
// The setting unmarked_writes = "allow" ends that. `muster upgrade` makes it once all those voters run with roll_call = "manual".

const unmarkedReason = "a voter of " + session.FloorRelease + " could restart this group without this leader's writes; run `muster upgrade`"

// AllowUnmarked changes Config.AllowsUnmarked.
func (v *Voter) AllowUnmarked(allow bool) { v.cfg.AllowsUnmarked = allow }

func (n *node) awaitsEnrolment() bool {
	return len(n.Roster.Records) == 0 && len(n.Roster.Foundings) > 0 && n.needsRecords()
}

// needsMarks reports whether only a voter of the last release may answer for the group.
func (n *node) needsMarks() bool {
	return n.awaitsEnrolment() && !n.cfg.AllowsUnmarked && slices.ContainsFunc(n.Roster.Seats[:], n.mayRunLastRelease)
}

func (n *node) mayRunLastRelease(seat roster.Seat) bool {
	c := n.contacts[n.Roster.Incarnation(seat.Voter).RaftID()]
	return seat.Voter.Level < session.WitnessLevel && seat.Voter.Slot != n.me.Slot && (c == nil || !c.markless)
}

func (l *leader) yieldToLastRelease() {
	if !l.needsMarks() {
		return
	}
	for _, slot := range l.cfg.Preference.Order {
		if l.mayRunLastRelease(l.Roster.Seats[slot]) {
			l.succession.YieldTo(l.Roster.VoterOf(slot), "that voter makes marks, and this one does not")
		}
	}
}
