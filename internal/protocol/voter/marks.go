package voter

import (
	"crypto/ed25519"
	"time"

	"example.com/muster/internal/protocol/datadir"
	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/marks"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/tuning/timers"
)

// This file is all that joins a voter to package marks. The rest sees only the markCheck interface.

// A markKeeper is a process's part in noticing a rollback of its group.
type markKeeper struct {
	marks.Check
	marker   *marks.Marker
	markerOf *leader
	// late is how many periods the last leader said that the marks were late by, which holds until lateUntil.
	late      int
	lateUntil timers.Timer
	// passedOn is set from when this voter gives leadership up for late marks, until it reaches the holders.
	passedOn bool
	scout    marks.Scout
	// reading is the member whose read is under way, and disproved the one that did not cover proof after it.
	reading, disproved *member
	proof              marks.Mark
	// rollback is what ended the last incarnation, if that is what did. A claimant repeats it to the others.
	rollback     *message.Rollback
	nextRollback timers.Timer
}

func newMarkKeeper(e *env) *markKeeper {
	k := &markKeeper{Check: marks.Check{Link: &marks.Link{
		Fleet: e.cfg.Fleet, Group: e.cfg.Group, Key: e.cfg.GroupKey, Holders: e.cfg.Holders, Wall: e.cfg.Wall, TwoSuffice: e.cfg.TwoSuffice,
		Timer: e.outage, Send: func(query marks.Message) { e.out.Ask = append(e.out.Ask, query) },
	}}}
	k.scout.Link = k.Link
	return k
}

func (k *markKeeper) hear(s *evidence.Summary) { k.Hear(s.Marks...) }

func (k *markKeeper) review(v *evidence.Verdict, forOperator bool) marks.Outcome {
	if v.Records != nil || !v.Complete() || len(v.Uncovered) > 0 {
		return marks.Conclude
	}
	need := marks.Restarting
	switch {
	case v.Quorate() || !forOperator && len(v.Doubts) > 0:
		need = marks.NoRollCall
	case v.Blank:
		need = marks.Forming
	case v.Deadlocked():
		need = marks.Deadlocked
	}
	outcome := k.Review(v.Best, need)
	if outcome == marks.Unheard {
		v.DoubtSilence(k.Awaited())
	} else if outcome == marks.Conclude && need == marks.Restarting {
		v.DoubtFixedHolders(k.FixedHolders())
	}
	return outcome
}

// watchMarks ends each turn of a role.
func (v *Voter) watchMarks() {
	k, m := v.marks, v.member()
	k.scout.Work(m != nil && m.leader == nil && (k.passedOn || k.inheritedLateness() >= marks.LateAfter))
	if m == nil {
		if k.rollback != nil && v.claimant() != nil && v.dir.Own != nil && k.nextRollback.Over() {
			k.nextRollback = v.clock.NextReminder()
			v.tellEveryone(k.rollback)
		}
		return
	}
	k.rollback = nil
	m.missesHolders = k.scout.Failed && k.inheritedLateness() == 0
	m.marksLate = k.inheritedLateness() >= marks.LateAfter
	if l := m.leader; l != nil {
		l.awaitsMarks = l.needsMarks() && k.FixedHolders() > 0
		if !l.awaitsMarks && l.waitsForMark() {
			l.clearUpTo(l.Applied.Index)
			v.again()
		}
	}
	if l := m.leader; l != nil && l.committed().Term == l.term {
		if k.markerOf != l {
			k.marker, k.markerOf = marks.NewMarker(k.Link, k.inheritedLateness()), l
		}
		written := l.retention.Applied - int64(l.Applied.Index)*int64(l.headerSize)
		state := marks.State{History: l.committedHistory(), Sessions: l.Sessions.Len(), Written: written, Holding: l.waitsForMark()}
		state.Owners = l.Sessions.Ownership()
		l.observeHeld()
		periodEnded := k.marker.Work(state, v.resigning)
		l.marksLate = k.marker.Late() >= marks.LateAfter
		if periodEnded {
			v.reviewLateness(l)
		}
		l.unmarked = k.marker.Late() >= marks.OverdueAfter && l.needsMarks()
		l.passHeldIfNeeded()
		if l.stalled() && l.toldAt != l.Applied.Index {
			l.tellOfLateness(k.marker.Late()) // a voter that has just been seated may be the next to lead
		}
	} else if l != nil { // it begins its first rounds in the turn in which it becomes ready
		l.unmarked = k.inheritedLateness() >= marks.OverdueAfter && l.needsMarks()
	}
	if k.disproved == m {
		v.latchRollback(k.proof)
	} else if k.reading != m && m.hasLeader() && m.standing() == roster.Seated {
		v.checkEra(m)
	}
}

// passHeldIfNeeded has the held entries applied, once no client waits for one, if they are in the way.
func (l *leader) passHeldIfNeeded() {
	if l.marksLate && l.holds() && (!l.ready || l.mustApply) && !l.rounds.awaitEntry() {
		l.forced = l.committed().Index
		l.again()
	}
}

// reviewLateness runs once in each period. While no mark is stored, it tells the followers for how long,
// so that a change of leader does not begin the count again, and lets each of them try in turn.
func (v *Voter) reviewLateness(l *leader) {
	k, late := v.marks, v.marks.marker.Late()
	if late == 0 {
		k.late = 0
		return
	}
	k.hearLateness(late)
	l.tellOfLateness(late)
	if late == marks.OverdueAfter && l.needsMarks() {
		v.log.Error("refusing writes: " + unmarkedReason)
	}
	if l.stalled() && l.otherMayMark.Over() {
		return // a successor could serve fewer reads; see hold.go
	}
	if k.marker.HasTriedEnough() && l.needsMarks() {
		k.passedOn = true
		l.succession.PassOn("its marks are not being stored")
		v.again()
	}
}

func (l *leader) tellOfLateness(periods int) {
	l.toldAt = l.Applied.Index
	for slot := range roster.Slots {
		if slot != l.me.Slot {
			l.sendTo(l.Roster.VoterOf(slot), &message.Hello{MarksLate: periods, Unmarked: l.describeUnmarked()})
		}
	}
}

// hearOfLateMarks takes a leader's word for how late the marks are.
func (v *Voter) hearOfLateMarks(msg message.Message) {
	if h, ok := msg.Body.(*message.Hello); ok && h.MarksLate > 0 {
		if m := v.member(); m != nil && m.Roster.JudgeSender(msg.From, msg.Sender) == roster.Seated {
			v.marks.hearLateness(h.MarksLate)
			m.hearOfUnmarked(h.Unmarked)
		}
	}
}

func (k *markKeeper) hearLateness(periods int) {
	k.late, k.lateUntil = periods, k.Timer.LatenessLasts()
}

func (k *markKeeper) inheritedLateness() int {
	if k.lateUntil.Over() {
		return 0
	}
	return k.late
}

// needsMarks reports whether the group saves writes only while its marks are stored.
func (l *leader) needsMarks() bool {
	return l.cfg.NeedsMarks != nil && l.cfg.NeedsMarks()
}

const unmarkedReason = "other groups have stored none of this group's marks for ten seconds, " +
	"so a rollback could lose a write unnoticed; see `muster status`"

const withheldReason = "the answer may depend on a write whose mark no other group has stored; see `muster status`"

const unstoredReason = "no other group stored this group's mark in time; see `muster status`"

// checkEra notices that the era which a member serves has been rolled back.
// That happens when its roll call heard of no later mark, as when the fixed holders had lost theirs.
//
// A mark that the member does not cover proves nothing yet: the member may lag, or
// be a leader that has slept through an honest roll call. So it first completes a
// linearizable read that began after the mark arrived. That shows it all that its
// era had committed by then, and in an era that has ended it never completes.
func (v *Voter) checkEra(m *member) {
	k := v.marks
	k.Heard = k.Heard.NotCoveredBy(m.committedHistory())
	suspects := k.Heard
	if len(suspects) == 0 {
		return
	}
	k.reading = m
	v.again()
	// A holder that has such a mark gives no receipt, so what is held may never be applied.
	m.readiness.add(committed, func(err error) {
		k.reading = nil
		if uncovered := suspects.NotCoveredBy(m.committedHistory()); err == nil && len(uncovered) > 0 {
			k.disproved, k.proof = m, uncovered[0]
			v.again()
		}
	})
}

// receiveRollback stops a member on another's word. One slot's is enough, as
// for a fork: it only stops the group, and a survey then judges the mark afresh.
func (v *Voter) receiveRollback(r *message.Rollback) {
	if m := v.member(); m != nil && r.Era == m.me.Era && !r.Mark.CoveredBy(m.History()) && v.marks.IsGenuine(r.Mark) {
		v.latchRollback(r.Mark)
	}
}

// latchRollback stops a member whose era lacks a marked entry. The claimant records the
// mark and tells the others, and once they have stopped too, every survey finds it uncovered.
func (v *Voter) latchRollback(proof marks.Mark) {
	m, k := v.member(), v.marks
	v.log.Error("the group has been rolled back; latching", "marked_entry", proof.End.Index, "applied", m.Applied.Index)
	k.rollback, k.nextRollback = &message.Rollback{Era: m.me.Era, Mark: proof}, timers.Timer{}
	v.becomeClaimant()
	k.Prefer(marks.Set{proof})
	v.coordinator.latch(evidence.Doubts{{Kind: evidence.RolledBack, Text: evidence.Shortfall(m.History(), proof)}})
	v.coordinator.finding.rollback = evidence.NewRollback(m.History(), marks.Set{proof})
}

// recordMarks puts the marks that have been found uncovered in the manifest. Otherwise a
// restart would clear the latch, if their holders had fallen silent meanwhile.
func (v *Voter) recordMarks() {
	uncovered := v.coordinator.finding.rollback.Uncovered
	if len(uncovered) > 0 && !uncovered.Equal(v.dir.Manifest.Marks) {
		if err := v.dir.Amend(func(m *datadir.Manifest) { m.Marks = uncovered }); err != nil {
			v.diskFailed(err)
		}
	}
}

// HolderReplied hands the voter a part of a reply to a query in Effects.Ask.
func (v *Voter) HolderReplied(now time.Duration, reply marks.Message) {
	v.clock.Now = now
	if k, m := v.marks, v.member(); m != nil && k.scout.Awaits(reply) {
		if k.scout.Receive(reply) {
			k.passedOn = false
			if m.leader == nil && m.hasLeader() && k.inheritedLateness() > 0 {
				m.sendTo(m.incarnation(m.leaderID), &message.Hello{HoldersAnswer: true})
			}
		}
		return
	}
	if marker := v.leadersMarker(); marker != nil {
		marker.Receive(reply)
		v.leader().cleared = max(v.leader().cleared, marker.Stored())
		v.leader().unmarked = v.leader().unmarked && marker.Late() > 0
		v.leader().marksLate = v.leader().marksLate && marker.Late() > 0
	}
	v.marks.Receive(reply)
}

// MarkAgain has a leader give all its holders a new mark, since they or the group's key may have changed.
func (v *Voter) MarkAgain(now time.Duration, key ed25519.PrivateKey) {
	k := v.marks
	v.clock.Now, k.Key, k.markerOf = now, key, nil
	k.Heard = k.Genuine(nil, k.Heard...)
}

// HasMarked reports whether this voter leads, and knows that a rollback of its group to before its
// part in a move would be noticed. A group without holders has nothing to wait for.
func (v *Voter) HasMarked(m *keyspace.Move) bool {
	if member := v.member(); member != nil && member.notes.needed() {
		return member.leader != nil && member.notes.haveSettledHoldings()
	}
	return v.cfg.Holders == nil || len(v.cfg.Holders()) == 0 || v.leadersMarker().HasMarked(m)
}

// leadersMarker returns nil unless this voter leads.
func (v *Voter) leadersMarker() *marks.Marker {
	if l := v.leader(); l == nil || l != v.marks.markerOf {
		return nil
	}
	return v.marks.marker
}
