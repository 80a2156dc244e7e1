package voter

import "example.com/muster/internal/roster"

// receiveFromIncarnation is the only way in to a Raft node.
func (v *Voter) receiveFromIncarnation(m Message) {
	n := v.node
	if n == nil {
		v.meet(m.From) // perhaps a leader that this process has no other way to reach
		if chunk, ok := m.Body.(*Chunk); ok && v.promise != nil {
			v.receiveFounding(m, chunk)
		}
		return
	}
	if !n.gate(m) {
		return
	}
	n.hear(m.Sender, m.From)
	switch body := m.Body.(type) {
	case *Raft:
		n.stepRaft(m.Sender, body)
	case *Chunk:
		n.receiveSnapshot(m, body)
	case *Challenge:
		n.answerChallenge(m.Sender, body)
	case *Hello:
		n.hearReach(m.Sender, body.Reach)
	case *Alive:
		n.hearAlive(m.Sender, body)
	}
}

// gate admits or refuses one message, at the moment when it would be stepped.
// It judges the sender first, so that a superseded incarnation is told even
// when the one that it addressed is long gone.
func (n *node) gate(m Message) bool {
	switch standing := n.roster.JudgeSender(m.From, m.Sender); {
	case standing.Refused():
		n.counters.GateRefusals[standing]++
		if standing != roster.Impostor && n.hasRoster() {
			n.tell(m.From, &Fence{Target: m.Sender, Roster: n.roster})
		}
		return false
	case m.Sender.Era > n.me.Era:
		n.greet(m.From) // to be fenced in return
		return false
	case standing == roster.Newer && !n.vouchedFor(m):
		n.meet(m.From) // its roster says where the others have gone
		n.inquire()
		return false
	}
	// Raft never looks at whom a message is for, and one that was meant for
	// this slot's previous incarnation would speak of a log that we lack.
	return m.Receiver == n.me
}

// greet has other processes' gates judge this incarnation.
func (n *node) greet(ps ...roster.Process) { n.broadcast(ps, Message{Sender: n.me, Body: &Hello{}}) }

// hearFence takes a refusal as one slot's opinion, and asks for a second.
func (v *Voter) hearFence(from roster.Process, f *Fence) {
	if n := v.node; n != nil && f.Target == n.me {
		if v.hearOpinion(from, &f.Roster); n.running() {
			v.inquire()
		}
	}
}

// fenced ends an incarnation that has been refused.
func (n *node) fenced(informant roster.Process, by *roster.Roster) {
	standing := by.Judge(n.me)
	n.log.Warn("fenced: this incarnation no longer counts", "incarnation", n.me, "standing", standing.String())
	if standing == roster.Superseded {
		n.retire(informant)
	} else {
		n.becomeClaimant()
	}
}
