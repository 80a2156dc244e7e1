package voter

import (
	"slices"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/tuning/directory"
	"example.com/muster/internal/tuning/timers"
)

// maxHeldClaims bounds the claims that wait for a quorum round, and maxHeldRefusals those that wait for a receipt. Any other is asked again.
const maxHeldClaims, maxHeldRefusals = 16, 64

// receiveClaim passes a claim to the leader. If the claimant's log has written this era off or forgotten it, either this
// leader has been deposed, or that log is from a trial. The claimant cannot tell which, and will store any refusal.
// So the leader first shows that it has a quorum, by a round that begins now. With witnesses it does so for a log of any
// later era, and gets a receipt too: an era that has been fenced may keep its quorum, and must not take its successor's disks.
//
// It does the same before it calls storage superseded or foreign that cannot show its own age. But it first gives that
// refusal as provisional, which the claimant stores, since this may be the last leader of a group whose disks have been copied.
func (m *member) receiveClaim(from roster.Process, c *message.Claim) {
	l := m.leader
	if max(c.Era, c.OperatorEra) <= m.me.Era {
		if ruling := l.answerClaim(from, c); !ruling.AwaitsQuorum() {
			return
		}
	}
	if l.heldClaims < maxHeldClaims {
		l.heldClaims++
		m.readiness.join(m.notes.thenAwait(nil, func(err error) {
			l.heldClaims--
			if err == nil {
				confirmed := *c
				confirmed.Undated = false
				l.releasedClaims = append(l.releasedClaims, message.Message{From: from, Body: &confirmed})
				l.again()
			}
		}))
	}
}

// answerClaim is the leader's answer to a claim. A copy is refused here if its seal is an old one,
// and in decideContest if its seal is current and the original answers.
// A claimant asks until it is admitted.
func (l *leader) answerClaim(from roster.Process, c *message.Claim) *message.Ruling {
	l.waits.HeardDisk(from, c.DiskTime, c.WriteTime)
	l.waits.HeardSurvivor(from.Slot, func(boot roster.BootKey) bool { return boot == from.Boot || c.Storage.ShutDown(boot) })
	seat := &l.Roster.Seats[from.Slot]
	l.noteDepartures(&c.Storage, func(h roster.Occupant, heard *contact) bool {
		// The claimant may have that address only in a network of its own, so the incumbent must be silent too.
		return !l.waits.Contested[h.Slot] && from.Displaces(h.Process) &&
			l.beat.FellSilent(heard.heardAt, heard.disconnected)
	})
	claimant := roster.Occupant{Process: from, Generation: seat.Issued + 1, Seal: c.Seal, Level: c.Level, ByHand: c.ByHand}
	ruling := &message.Ruling{Claimant: from.Boot, Changes: c.Changes}
	awaitsLearner := false
	switch {
	case from.Boot == seat.Voter.Boot:
		return ruling // a late copy of a claim that was granted
	case from.Boot == seat.Learner.Boot:
		ruling.Admitted = l.Roster.Incarnation(seat.Learner)
	case c.Level < l.usedLevel():
		ruling.Refusal = evidence.OlderBuild
	case from.Boot == seat.Replacement:
		l.waits.Nominate(from)
		l.enterContest(claimant, roster.Replacement, false)
	case c.Order.Replaces(from) && l.verify(c.Order) == nil:
		nominee := l.waits.Nominate(from)
		if !l.Roster.Shape().Has(from.Slot) {
			l.widenFor(claimant)
		} else if nominee == from.Boot {
			l.named[from.Slot] = &from
		}
	default:
		var basis roster.Basis
		// Undated storage is rebuilt only after the round too, or a deposed leader might bar it as a copy of its own.
		basis, ruling.Refusal = evidence.JudgeClaim(&l.Roster, from.Slot, &c.Storage, c.Sealed, l.cfg.RebuildSuperseded && !c.Undated)
		awaitsLearner = basis == ""
		ruling.Provisional = c.Undated && ruling.Refusal.LacksSeal()
		if ruling.Refusal == "" && !l.Roster.Shape().Has(from.Slot) {
			l.widenFor(claimant)
		} else if ruling.Refusal == "" {
			l.enterContest(claimant, basis, c.Storage.Holds(seat.Voter.Seal) && !l.waits.ResealedLately(from.Boot))
		}
	}
	if open := l.contests[from.Slot]; open != nil && open.claimant.Boot == from.Boot {
		open.changes = max(open.changes, c.Changes)
	}
	if open := l.contests[from.Slot]; open != nil && open.claimant.Boot != from.Boot && ruling.Refusal == "" {
		others := slices.DeleteFunc(open.behind, func(m message.Message) bool { return m.From.Boot == from.Boot })
		open.behind = directory.AppendBounded(others, message.Message{From: from, Body: c})
	}
	// A claimant with the learner's seal or address is most likely its restart, so the learner gets less time.
	// If the learner goes on speaking, a claimant with its seal is a copy.
	learner := seat.Learner
	restarted := from.Boot != learner.Boot && c.Storage.Holds(learner.Seal) || from.Displaces(learner.Process)
	if learner.Exists() && restarted && ruling.Refusal == "" {
		if awaitsLearner && l.waits.OutlivesHeir(from.Slot, l.heardAt(l.Roster.Incarnation(learner))) && l.learnerAnswers(from, learner) {
			ruling.Refusal, ruling.Provisional = evidence.IncumbentAnswers, true // only a voter can be given a new seal
		}
		l.waits.HeardHeir(from.Slot)
	}
	l.rule(from, ruling)
	return ruling
}

// rule sends a ruling, and records a refusal for the status. A refusal waits for a receipt, as any answer does. The
// claimant stores the entry that it names, and no roll call counts that disk unless the best log has the entry.
func (l *leader) rule(claimant roster.Process, r *message.Ruling) {
	if r.Refusal != "" && (!r.AwaitsQuorum() || l.lacksFar) { // the receipt that would confirm it may need this very slot
		l.counters.ClaimsRefused[r.Refusal]++
		samePlace := func(c RefusedCopy) bool { return c.Addr == claimant.Addr && c.Bound == claimant.Bound }
		others := slices.DeleteFunc(l.refused, samePlace)
		l.refused = directory.AppendBounded(others, RefusedCopy{claimant, r.Refusal, l.clock.Now})
	}
	if r.Refusal != "" {
		r.Proof = l.proof()
		r.Namesake, r.Seat = l.isNamesake(claimant), l.Roster.Revision(claimant.Slot)
		r.At, r.Seal = l.History().Position(), l.Roster.Seats[claimant.Slot].Voter.Seal
	}
	switch {
	case r.Refusal == "":
		l.tell(claimant, r)
	case l.heldRefusals < maxHeldRefusals:
		l.heldRefusals++
		l.notes.await(func(err error) {
			l.heldRefusals--
			if err == nil {
				l.tell(claimant, r)
			}
		})
	}
}

// isNamesake reports whether a claimant may be getting a voter's clients. One
// that has simply been started in a dead voter's place is not.
func (l *leader) isNamesake(claimant roster.Process) bool {
	for _, seat := range l.Roster.Seats.All() {
		if h := seat.Voter; claimant.SharesName(h.Process) {
			c := l.contact(l.Roster.Incarnation(h))
			alive := h.Boot == l.self.Boot || !c.disconnected && l.beat.MayBeAlive(c.heardAt)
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
	claimant roster.Occupant
	basis    roster.Basis
	copied   bool   // the claimant holds the current seal
	version  uint64 // the seat's; the contest is void once that changes
	changes  uint64 // of the claimant's latest claim

	// behind are other claims to the slot. They are judged again afterwards,
	// or one that always came second would never be.
	behind []message.Message

	stage   stage
	nonce   uint64          // of this stage's challenge
	newSeal roster.SealHash // from the incumbent's last answer

	timer         timers.Contest
	nextChallenge timers.Timer
	loggedPause   bool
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

// enterContest opens a contest for the slot, unless one of at least its priority is open. A slot has one
// handoff at a time, which may last, so meanwhile a claim is contested only if the incumbent could refute it.
func (l *leader) enterContest(claimant roster.Occupant, basis roster.Basis, copied bool) {
	seat := &l.Roster.Seats[claimant.Slot]
	if seat.Learner.Exists() {
		l.waits.HeardRival(claimant.Slot)
		if refutable := basis == roster.Restart || basis == roster.Rebuild; !refutable || seat.Retired {
			return
		}
	}
	c := l.contests[claimant.Slot]
	if c == nil || priority[basis] > priority[c.basis] {
		c = &contest{
			claimant: claimant, basis: basis, copied: copied,
			version: seat.Version, nonce: l.rng.Uint64(), timer: l.waits.NewContest(claimant.Process, basis),
		}
		l.contests[claimant.Slot] = c
	}
	if c.claimant.Boot == claimant.Boot {
		c.timer.Claimed()
	}
	l.beat.Worked()
}

// decideContest admits the claimant if the incumbent is silent, and refuses
// it if the incumbent answers. It returns the contest, or nil once that is over.
func (l *leader) decideContest(c *contest, seat *roster.Seat) *contest {
	switch {
	case c.stage == answered && (!c.copied || seat.Voter.Seal == c.newSeal):
		// A copy is refused only once the new seal is committed, so that it
		// stays refused whatever becomes of the incumbent.
		l.rule(c.claimant.Process, &message.Ruling{Claimant: c.claimant.Boot, Refusal: evidence.IncumbentAnswers, Changes: c.changes})
		if c.copied {
			l.waits.Resealed(c.claimant.Boot)
		}
		return nil
	case c.version != seat.Version:
		return nil
	case c.stage == answered:
		resealed := seat.Voter
		resealed.Seal = c.newSeal
		l.propose(roster.Reseal, resealed, "")
	case c.timer.ClaimantLeft():
		return nil
	case c.basis != roster.Replacement && !seat.Learner.Exists() && l.waits.NamedIsAsking(c.claimant.Slot):
		return nil // or a process that keeps retaking the slot would void the operator's order each time
	case !seat.Learner.Exists() && (c.basis == roster.Replacement || l.departed(seat.Voter) ||
		c.timer.IncumbentIsSilent(c.stage == resealing)):
		c.claimant.Unvouched = l.admitsUnvouched(c, seat)
		l.propose(roster.Admit, c.claimant, c.basis)
	case c.nextChallenge.Over():
		c.nextChallenge = l.clock.NextRetry()
		challenge := &message.Challenge{Nonce: c.nonce}
		if c.stage == resealing {
			challenge.Copied = seat.Voter.Seal
		}
		l.sendTo(l.Roster.Incarnation(seat.Voter), challenge)
		l.lookForPause(c, seat.Voter.Process)
	}
	return c
}

// lookForPause finds out whether a silent incumbent is only paused. Its kernel then accepts a connection, on which no handshake ends.
func (l *leader) lookForPause(c *contest, incumbent roster.Process) {
	switch {
	case c.timer.NeedsKnock():
		l.out.Knock = append(l.out.Knock, incumbent)
	case c.timer.SeemsPaused():
		l.out.Probe = append(l.out.Probe, incumbent)
		if !c.loggedPause && c.timer.IsProlonged() {
			c.loggedPause = true
			l.log.Warn("a voter seems to be paused, so a claimant with its disk waits for a minute",
				"voter", incumbent.Addr, "claimant", c.claimant.Addr, "next", "to end the wait, kill that voter or run muster replace")
		}
	}
}

// answerChallenge is the incumbent's side. If its seal has been copied, it
// first writes a new one, to a new file that no copy shares. It does so for each
// contest, since the copy may also have a seal from an earlier one that was never committed.
// A voter whose disk hangs is of no use to its group, so it lets the claimant have the slot.
func (m *member) answerChallenge(leader roster.Incarnation, c *message.Challenge) {
	if m.writer.timer.Hangs() {
		return
	}
	if c.Copied != (roster.SealHash{}) && c.Nonce != m.resealedFor {
		if err := m.dir.Reseal(c.Copied); err != nil {
			m.voter.diskFailed(err)
			return
		}
		m.resealedFor = c.Nonce
	}
	m.sendTo(leader, &message.Alive{Nonce: c.Nonce, Seal: m.dir.Seal()})
}

func (l *leader) receiveAlive(incumbent roster.Incarnation, a *message.Alive) {
	heirs := l.handoffs[incumbent.Slot].heirs
	if i := slices.IndexFunc(heirs, func(h heir) bool { return h.learner == incumbent && h.nonce == a.Nonce }); i >= 0 {
		heirs[i].outlived = true
		return
	}
	l.waits.Contested[incumbent.Slot] = true
	c := l.contests[incumbent.Slot]
	if c == nil || c.nonce != a.Nonce {
		return
	}
	if c.copied && c.stage == challenging {
		c.stage, c.nonce, c.nextChallenge = resealing, l.rng.Uint64(), timers.Timer{}
	} else {
		c.stage, c.newSeal = answered, a.Seal
	}
}
