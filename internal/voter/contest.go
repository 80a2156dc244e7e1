package voter

import (
	"time"

	"example.com/muster/internal/roster"
)

// A contest is a claim that waits on the incumbent. If that is silent, the
// claimant is admitted. If it answers, the claimant is refused, but a claimant
// that holds the current seal must first be left with an old one:
//
//	leader ── Challenge ─────────────▶ incumbent   Alive, at once
//	leader ── Challenge, seal copied ▶ incumbent   writes a new seal; Alive
//	leader commits the reseal, and refuses the claimant
//
// There are two challenges because the second waits for the incumbent's disk,
// and a slow disk must not pass for silence.
type contest struct {
	claimant roster.Holder
	basis    roster.Basis
	// copied means that the claimant holds the current seal.
	copied bool
	// version is the seat's. The contest is void once that changes.
	version uint64

	stage   stage
	nonce   uint64          // of this stage's challenge
	newSeal roster.SealHash // from the incumbent's last answer

	since, claimedAt, nextChallenge time.Duration
}

// A stage is how far a contest has come.
type stage int

const (
	challenging stage = iota
	resealing         // the incumbent is alive, and has been asked for a new seal
	answered
)

// merit says which of two claims to one slot displaces the other.
var merit = map[roster.Basis]int{roster.Rebuild: 1, roster.Restart: 2, roster.Replacement: 3}

// enterContest opens a contest for the slot, unless one at least as deserving is open.
func (n *node) enterContest(claimant roster.Holder, basis roster.Basis, copied bool) {
	seat := &n.roster.Seats[claimant.Slot]
	if seat.Learner.Exists() {
		n.noteRival(claimant.Slot, basis == roster.Replacement)
		return // one handoff at a time
	}
	c := n.lead.contests[claimant.Slot]
	if c == nil || merit[basis] > merit[c.basis] {
		c = &contest{
			claimant: claimant, basis: basis, copied: copied,
			version: seat.Version, nonce: n.dice.Uint64(), since: n.now,
		}
		n.lead.contests[claimant.Slot] = c
	}
	if c.claimant.Boot == claimant.Boot {
		c.claimedAt = n.now
	}
	n.lead.busyAt = n.now
}

// decideContest admits the claimant if the incumbent is silent, and refuses
// it if the incumbent answers. It reports whether the contest is over.
func (n *node) decideContest(c *contest, seat *roster.Seat) (over bool) {
	switch {
	case c.stage == answered && (!c.copied || seat.Voter.Seal == c.newSeal):
		// A copy is refused only once the new seal is committed, so that it
		// stays refused whatever becomes of the incumbent.
		n.rule(c.claimant.Process, &Ruling{Claimant: c.claimant.Boot, Refusal: IncumbentAnswers})
		return true
	case c.version != seat.Version:
		return true
	case c.stage == answered:
		resealed := seat.Voter
		resealed.Seal = c.newSeal
		n.propose(roster.Reseal, resealed, "")
	case n.due(c.claimedAt + n.timing.Refused + n.slotSlack(c.claimant.Slot)):
		return true // the claimant has gone away
	case c.basis == roster.Replacement || n.departed(seat.Voter) || n.due(c.since+n.patienceIn(c)):
		n.propose(roster.Admit, c.claimant, c.basis)
	case n.every(&c.nextChallenge, n.timing.Retry):
		challenge := &Challenge{Nonce: c.nonce}
		if c.stage == resealing {
			challenge.Copied = seat.Voter.Seal
		}
		n.sendTo(n.roster.Incarnation(seat.Voter), challenge)
	}
	return false
}

// patienceIn is how long a contest waits for the incumbent.
func (n *node) patienceIn(c *contest) time.Duration {
	var busy time.Duration
	if slot := c.claimant.Slot; n.lead.contested[slot] {
		busy = n.slotSlack(slot) // it may be writing a seal for another copy
	}
	switch {
	case c.stage == resealing:
		return n.timing.Learner + n.slack() + busy
	case c.basis == roster.Rebuild:
		return n.timing.SilentForRebuild + busy
	}
	return n.timing.Silent + busy
}

// answerChallenge shows that the incumbent is alive. If its seal has been
// copied it first writes a new one, to a new file that no copy shares.
func (n *node) answerChallenge(leader roster.Incarnation, c *Challenge) {
	if c.Copied == n.note.newest() {
		seals := []roster.Seal{n.note.Seals[len(n.note.Seals)-1], n.newSeal()}
		if err := n.amend(func(note *note) { note.Seals = seals }); err != nil {
			n.diskFailed(err)
			return
		}
	}
	n.sendTo(leader, &Alive{Nonce: c.Nonce, Seal: n.note.newest()})
}

func (n *node) hearAlive(incumbent roster.Incarnation, a *Alive) {
	if n.lead == nil {
		return
	}
	n.lead.contested[incumbent.Slot] = true
	c := n.lead.contests[incumbent.Slot]
	if c == nil || c.nonce != a.Nonce {
		return
	}
	if c.copied && c.stage == challenging {
		c.stage, c.nonce, c.nextChallenge = resealing, n.dice.Uint64(), n.now
	} else {
		c.stage, c.newSeal = answered, a.Seal
	}
}
