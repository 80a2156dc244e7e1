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
		v.node.markDeparted(func(h roster.Holder) bool { return h.Boot == f.Boot })
		v.Disconnected(v.now, f.Boot)
	}
}

// noteDepartures records who is proved gone by a claimant's farewells, or by
// its having bound their address.
func (n *node) noteDepartures(claimant roster.Process, farewells []Farewell) {
	n.markDeparted(func(h roster.Holder) bool {
		displaced := h.Bound == claimant.Bound && h.Boot != claimant.Boot
		return anyFrom(farewells, h.Boot) || displaced && n.fellSilent(n.roster.Incarnation(h))
	})
}

// fellSilent guards against a claimant that has an incumbent's address only in
// a network of its own. An idle group's beats are further apart than Heartbeat.
func (n *node) fellSilent(i roster.Incarnation) bool {
	silence := n.now - n.heardAt(i)
	return silence > n.timing.Election || silence > n.timing.Heartbeat && n.contact(i).hungUp
}

func (n *node) markDeparted(gone func(roster.Holder) bool) {
	for _, seat := range n.roster.Seats {
		for _, h := range []roster.Holder{seat.Voter, seat.Learner} {
			if h.Exists() && !n.departed(h) && gone(h) {
				n.contact(n.roster.Incarnation(h)).departed = true
			}
		}
	}
}

// departed reports whether h is known to be gone, so that nobody need wait for it.
func (n *node) departed(h roster.Holder) bool { return n.contact(n.roster.Incarnation(h)).departed }
