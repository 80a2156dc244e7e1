package voter

import (
	"maps"
	"slices"
	"time"

	"example.com/muster/internal/roster"
	"example.com/muster/internal/session"
	"example.com/muster/internal/voter/directory"
	"example.com/muster/internal/voter/evidence"
)

// judge is the leader's answer to a claim. A copy is refused here if its seal is an old one,
// and in decideContest if its seal is current and the original answers.
// The leader keeps no queue: a claimant asks until it is admitted.
func (l *leader) judge(from roster.Process, c *Claim) {
	l.disks.Heard(from, c.DiskTime, c.WriteTime)
	seat := &l.Roster.Seats[from.Slot]
	l.markDeparted(&c.Storage, func(h roster.Holder, heard *contact) bool {
		return !l.contested[h.Slot] && from.Displaces(h.Process) && l.fellSilent(heard)
	})
	claimant := roster.Holder{Process: from, Generation: seat.Issued + 1, Seal: c.Seal, Level: c.Level}
	ruling := &Ruling{Claimant: from.Boot}
	switch {
	case from.Boot == seat.Voter.Boot:
		return // a late copy of a claim that was granted
	case from.Boot == seat.Learner.Boot:
		ruling.Admitted = l.Roster.Incarnation(seat.Learner)
	case max(c.Level, session.FirstLevel) < l.usedLevel():
		ruling.Refusal = evidence.OlderBuild
	case from.Boot == seat.Replacement:
		l.enterContest(claimant, roster.Replacement, false)
	case c.Order.replaces(from) && c.Order.verify(&l.cfg) == nil:
		l.nominate(from)
	default:
		var basis roster.Basis
		basis, ruling.Refusal = evidence.JudgeClaim(&l.Roster, from.Slot, &c.Storage, l.cfg.RebuildSuperseded)
		if ruling.Refusal == "" {
			l.enterContest(claimant, basis, c.Storage.Holds(seat.Voter.Seal) && !l.resealedLately(from))
		}
	}
	h := seat.Learner
	if h.Exists() && ruling.Refusal == "" && (from.Boot != h.Boot && c.Storage.Holds(h.Seal) || from.Displaces(h.Process)) {
		l.learners[from.Slot].heirAt = l.now
	}
	l.rule(from, ruling)
}

// resealedLately reports whether a seal was written against this very process a moment ago. If it has
// the new one too, it shares the incumbent's directory, and no seal can leave it behind. One for each
// of its claims would only fill the log with entries, which a follower with a slow disk may never catch up with.
func (l *leader) resealedLately(claimant roster.Process) bool {
	const claimsPerSeal = 5
	maps.DeleteFunc(l.resealedAt, func(_ roster.BootKey, at time.Duration) bool { return l.now-at >= claimsPerSeal*l.timing.Refused })
	_, lately := l.resealedAt[claimant.Boot]
	return lately
}

// A nominee is the claimant whose replace order a leader is carrying out.
type nominee struct {
	boot  roster.BootKey
	until time.Duration
}

// nominate commits an operator's choice of claimant. If two claimants of a slot
// both bring orders, each gets the time to be admitted before the other's is taken up.
func (l *leader) nominate(claimant roster.Process) {
	current := &l.nominees[claimant.Slot]
	if l.now >= current.until {
		if current.boot != claimant.Boot {
			l.learners[claimant.Slot].wasted = 0 // it need not wait for as long as earlier learners have earned
		}
		*current = nominee{claimant.Boot, l.now + l.timing.Refused}
	}
	if current.boot == claimant.Boot {
		l.propose(roster.Replace, roster.Holder{Process: claimant}, "")
	}
}

// fellSilent guards against a claimant that has an incumbent's address only in a
// network of its own. An idle group's heartbeats are further apart than Heartbeat,
// and a leader had no reason to hear from a voter before it was elected.
func (l *leader) fellSilent(c *contact) bool {
	silence := l.now - max(c.heardAt, l.since)
	return silence > l.timing.Election || silence > l.timing.Heartbeat && c.disconnected
}

// rule sends a ruling, and records a refusal for the status.
func (l *leader) rule(claimant roster.Process, r *Ruling) {
	if r.Refusal != "" {
		l.counters.ClaimsRefused[r.Refusal]++
		samePlace := func(c RefusedCopy) bool { return c.Addr == claimant.Addr && c.Bound == claimant.Bound }
		l.refused = directory.AppendBounded(slices.DeleteFunc(l.refused, samePlace), RefusedCopy{claimant, r.Refusal, l.now})
		r.Namesake = l.isNamesake(claimant)
	}
	l.tell(claimant, r)
}

// isNamesake reports whether a claimant may be getting a voter's clients. One
// that has simply been started in a dead voter's place is not.
func (l *leader) isNamesake(claimant roster.Process) bool {
	for _, seat := range l.Roster.Seats {
		if h := seat.Voter; claimant.SharesName(h.Process) {
			c := l.contact(l.Roster.Incarnation(h))
			alive := h.Boot == l.self.Boot || !c.disconnected && l.now-c.heardAt < idleSilences*l.timing.Election
			return alive || !claimant.Displaces(h.Process)
		}
	}
	return false
}

// A contest is a claim that depends on the incumbent. If the incumbent is silent,
// the claimant is admitted. If it answers, the claimant is refused. But a claimant
// that holds the current seal must first be left with an old one:
//
//	leader ── Challenge ─────────────▶ incumbent   Alive, at once
//	leader ── Challenge, seal copied ▶ incumbent   writes a new seal; Alive
//	leader commits the reseal, and refuses the claimant
//
// There are two challenges because the second waits for the incumbent's disk,
// and a slow disk must not be mistaken for silence.
type contest struct {
	claimant roster.Holder
	basis    roster.Basis
	copied   bool   // the claimant holds the current seal
	version  uint64 // the seat's; the contest is void once that changes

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

// priority says which of two claims to one slot displaces the other.
var priority = map[roster.Basis]int{roster.Rebuild: 1, roster.Restart: 2, roster.Replacement: 3}

// enterContest opens a contest for the slot, unless one of at least its priority is open.
func (l *leader) enterContest(claimant roster.Holder, basis roster.Basis, copied bool) {
	seat := &l.Roster.Seats[claimant.Slot]
	if seat.Learner.Exists() { // one handoff at a time
		l.learners[claimant.Slot].rivalAt = l.now
		return
	}
	c := l.contests[claimant.Slot]
	if c == nil || priority[basis] > priority[c.basis] {
		c = &contest{
			claimant: claimant, basis: basis, copied: copied,
			version: seat.Version, nonce: l.rng.Uint64(), since: l.now,
		}
		l.contests[claimant.Slot] = c
	}
	if c.claimant.Boot == claimant.Boot {
		c.claimedAt = l.now
	}
	l.busyAt = l.now
}

// decideContest admits the claimant if the incumbent is silent, and refuses
// it if the incumbent answers. It reports whether the contest is over.
func (l *leader) decideContest(c *contest, seat *roster.Seat) (over bool) {
	switch {
	case c.stage == answered && (!c.copied || seat.Voter.Seal == c.newSeal):
		// A copy is refused only once the new seal is committed, so that it
		// stays refused whatever becomes of the incumbent.
		l.rule(c.claimant.Process, &Ruling{Claimant: c.claimant.Boot, Refusal: evidence.IncumbentAnswers})
		if c.copied {
			l.resealedAt[c.claimant.Boot] = l.now
		}
		return true
	case c.version != seat.Version:
		return true
	case c.stage == answered:
		resealed := seat.Voter
		resealed.Seal = c.newSeal
		l.propose(roster.Reseal, resealed, "")
	case l.due(c.claimedAt + l.timing.Refused + l.disks.Slack(c.claimant.Boot)):
		return true // the claimant has gone away
	case c.basis == roster.Replacement || l.departed(seat.Voter) || l.due(c.since+l.challengeTimeout(c)):
		l.propose(roster.Admit, c.claimant, c.basis)
	case l.due(c.nextChallenge):
		c.nextChallenge = l.now + l.timing.Retry
		challenge := &Challenge{Nonce: c.nonce}
		if c.stage == resealing {
			challenge.Copied = seat.Voter.Seal
		}
		l.sendTo(l.Roster.Incarnation(seat.Voter), challenge)
	}
	return false
}

func (l *leader) challengeTimeout(c *contest) time.Duration {
	var busy time.Duration
	if l.contested[c.claimant.Slot] {
		busy = l.disks.WriteSlack(c.claimant.Boot) // the incumbent may be writing a seal for another copy
	}
	switch {
	case c.stage == resealing:
		return l.timing.Learner + l.disk.Slack() + busy
	case c.basis == roster.Rebuild:
		return l.timing.SilentForRebuild + busy
	}
	return l.timing.Silent + busy
}

// answerChallenge is the incumbent's side. If its seal has been copied, it
// first writes a new one, to a new file that no copy shares.
func (m *member) answerChallenge(leader roster.Incarnation, c *Challenge) {
	if c.Copied == m.dir.seal() {
		if err := m.dir.reseal(); err != nil {
			m.voter.diskFailed(err)
			return
		}
	}
	m.sendTo(leader, &Alive{Nonce: c.Nonce, Seal: m.dir.seal()})
}

func (l *leader) receiveAlive(incumbent roster.Incarnation, a *Alive) {
	l.contested[incumbent.Slot] = true
	c := l.contests[incumbent.Slot]
	if c == nil || c.nonce != a.Nonce {
		return
	}
	if c.copied && c.stage == challenging {
		c.stage, c.nonce, c.nextChallenge = resealing, l.rng.Uint64(), l.now
	} else {
		c.stage, c.newSeal = answered, a.Seal
	}
}
