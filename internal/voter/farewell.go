package voter

import (
	"crypto/ed25519"
	"slices"
	"time"

	"example.com/muster/internal/roster"
)

// farewellText is all that a farewell signs: a boot key serves one group only.
var farewellText = []byte("muster: this boot key will never vote again")

func (v *Voter) farewell() *Farewell {
	return &Farewell{Boot: v.self.Boot, Signature: ed25519.Sign(v.key, farewellText)}
}

// from reports whether f is a true farewell of that boot key.
func (f *Farewell) from(boot roster.BootKey) bool {
	return f.Boot == boot && ed25519.Verify(boot[:], farewellText, f.Signature)
}

func anyFrom(farewells []Farewell, boot roster.BootKey) bool {
	return slices.ContainsFunc(farewells, func(f Farewell) bool { return f.from(boot) })
}

// Resign begins an orderly shutdown. The caller goes on driving the voter
// until Stopped, and sends the last Effects before it exits.
func (v *Voter) Resign(now time.Duration) {
	v.now = now
	if v.resignBy == 0 {
		v.resignBy = now + 2*v.timing.Election
	}
}

// Stopped reports whether the voter has resigned.
func (v *Voter) Stopped() bool { return v.stopped }

// leave waits for leadership to pass and for proposed requests to end, and
// then leaves word that this incarnation is gone, so that its successor need
// not wait and a roll call need not wonder.
func (v *Voter) leave() {
	n := v.node
	busy := n != nil && (n.lead != nil || n.handingOver() || len(n.rounds) > 0)
	if v.stopped || busy && !v.due(v.resignBy) {
		return
	}
	v.stopNode()
	v.endCall()
	v.promise, v.stopped = nil, true
	v.turnAway()
	farewell := v.farewell()
	v.tellEveryone(farewell)
	if v.own != nil {
		if err := v.amend(func(n *note) { n.Farewell = farewell }); err != nil {
			v.log.Warn("could not leave a shutdown note", "error", err)
		}
		v.closeOwn()
	}
	v.log.Info("resigned")
}

func (v *Voter) hearFarewell(f *Farewell) {
	if v.node != nil && f.from(f.Boot) {
		v.node.noteDepartures(roster.Process{}, []Farewell{*f})
		v.Disconnected(v.now, f.Boot)
	}
}

// noteDepartures records who is shown to be gone by a claimant's farewells, or
// by its having bound their address. A process never counts itself as departed.
func (n *node) noteDepartures(claimant roster.Process, farewells []Farewell) {
	for _, seat := range n.roster.Seats {
		for _, h := range []roster.Holder{seat.Voter, seat.Learner} {
			if h.Exists() && h.Boot != n.self.Boot && !n.departed(h) {
				c := n.contact(n.roster.Incarnation(h))
				c.resigned = anyFrom(farewells, h.Boot)
				c.displaced = claimant.Displaces(h.Process) && n.fellSilent(c)
			}
		}
	}
}

// fellSilent guards against a claimant that has an incumbent's address only in
// a network of its own. An idle group's beats are further apart than Heartbeat,
// and a leader had no reason to hear from a voter before it was elected.
func (n *node) fellSilent(c *contact) bool {
	silence := n.now - max(c.heardAt, n.lead.since)
	return silence > n.timing.Election || silence > n.timing.Heartbeat && c.hungUp
}

// departed reports whether h is taken to be gone, so that nobody need wait for it.
func (n *node) departed(h roster.Holder) bool {
	c := n.contact(n.roster.Incarnation(h))
	return c.resigned || c.displaced
}
