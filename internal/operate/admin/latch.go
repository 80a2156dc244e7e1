package admin

import (
	"slices"

	"example.com/muster/internal/protocol/evidence"
)

// latchProblem says whether a latch can clear by itself, and what to run if not.
// The advice differs, because an operator who waits for the wrong kind of latch
// prolongs an outage, and one who recovers the wrong kind may lose writes.
func (c *Client) latchProblem(g *Group) Problem {
	p := Problem{
		Health: Latched, What: "it has lost its majority, and may not restart by itself",
		Evidence: g.evidence(), Command: c.recoverCommand(g.Number),
	}
	switch {
	case g.count(func(p Process) bool { return p.runs() && !p.status.Unadmitted }) == 0:
		p.Advice = "A resize is adding it, and starts it once it has checked its disks. " +
			"If that resize had ended, the disks or fleet.toml have been put back, and it needs `muster recover`. To finish the resize:"
		p.Command = c.Command("resize", "--groups %d", c.fleet.Groups)
		return p.orMany("groups are waiting for a resize")
	case c.fleet.ManualRollCall():
		p.Advice = `Waiting will not help, since roll_call is "manual". With a process in every slot, see what a recovery would lose:`
	case g.doubts(evidence.RecordLost):
		p.Advice = "Waiting will not help, since a witness has lost its record. With a process in every slot, see what a recovery would lose:"
	case g.hasSlotDown() && c.fleet.HasWitnesses() && !g.isWitness() && g.doubts(evidence.SlotDown):
		p.Advice = "A restart needs three slots on their own latest disks: start the missing voters. If the latch stays, see what a recovery would lose:"
	case g.hasSlotDown():
		p.Advice = "A restart needs a process in every slot: start the missing voters, on their own disks if those survive. If the latch stays, see what a recovery would lose:"
	case slices.ContainsFunc(g.running(), suspectsQuorum):
		p.Advice = "Waiting helps only if the old voters' IP addresses come back, as a machine's does when it restarts, with some voter of the fleet running there to confirm that they are gone. A deleted pod's own IP address never does. " +
			"If they will not, make sure that the old voters have stopped, and see what a recovery would lose:"
	case awaitsOnlyAnswers(g):
		p.Advice = "Every slot has a process now, so it should restart by itself. " +
			"If it does not, let the voters reach each other's peer ports. To wait for it:"
		p.Command = c.Command("status", "--wait 1m")
		return p.orMany("groups are about to restart")
	default:
		p.Advice = "Waiting will not help. If the evidence names a slot's storage, start that slot on its own latest disk. Otherwise see what a recovery would lose:"
	}
	p.many = remedy{what: "groups have lost their majority, and may not restart by themselves", command: c.Command("recover", "--all")}
	return p
}

// awaitsOnlyAnswers reports whether the only fault that a group's voters found, when they last
// looked, was that slots did not answer. That evidence lasts for a moment after the slots have started.
func awaitsOnlyAnswers(g *Group) bool {
	var doubts []evidence.DoubtKind
	for _, p := range g.running() {
		doubts = append(doubts, p.status.Doubts...)
	}
	return slices.Equal(slices.Compact(doubts), []evidence.DoubtKind{evidence.SlotDown})
}

func suspectsQuorum(p Process) bool { return slices.Contains(p.status.Doubts, evidence.UnseenQuorum) }
