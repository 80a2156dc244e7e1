package voter

import (
	"slices"

	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
	"example.com/muster/internal/tuning/timers"
)

// An operator's founding fences the earlier eras only if all that was named as dead is so. Otherwise two eras confirm writes.
// So a voter that hears of a later era asks for a quorum and a receipt once more, as for a client's read. If it
// gets them, its era was never fenced. Both eras then latch, and keep their files until an operator chooses.

// A fenceTest is that attempt.
type fenceTest struct {
	pending bool
	// writtenOff means that the member is to leave when the test ends.
	writtenOff bool
	// fork is set if the era could still answer. The member tells the other voters until the deadline, and then latches alone.
	fork                 *message.Fork
	nextNotice, deadline timers.Timer
}

func (t *fenceTest) isInDoubt() bool { return t.pending || t.fork != nil }

// testFence begins a test, if this is a voter that has a leader.
func (m *member) testFence(newer uint64) {
	t := &m.fence
	if newer <= m.me.Era || t.writtenOff || t.isInDoubt() || !m.servesClients() || !m.hasLeader() || m.standing() != roster.Seated {
		return
	}
	t.pending = true
	m.readiness.add(m.notes.thenAwait(nil, func(err error) {
		t.pending = false
		if err == nil {
			t.fork, t.deadline = &message.Fork{Older: m.me.Era, Newer: newer, Unfenced: true}, m.clock.WaitForLeader()
		}
		m.again()
	}))
	m.again()
}

// servesClients is also true of a witness that has records. If it just gave way, its groups would fail their own tests, and do the same.
func (m *member) servesClients() bool {
	records := m.Sessions.Records()
	return m.needsRecords() || records != nil && records.Len() > 0
}

// wasGivenUp reports whether this is a witness that a later roster has left behind with its zone, and that has served no new era since.
// A latch would only stop the other zone when the cut heals.
func (m *member) wasGivenUp(later *roster.Roster) bool {
	records := m.Sessions.Records()
	return records != nil && later.GivenUp.Covers(m.me.Era, records)
}

// driveFenceTest may stop the member. The others believe a fork only from a seated boot key, which a latch gives up.
func (m *member) driveFenceTest() {
	switch t := &m.fence; {
	case t.fork != nil && t.deadline.Over():
		m.voter.latchFork(t.fork)
	case t.fork != nil && t.nextNotice.Over():
		t.nextNotice = m.clock.NextReminder()
		m.tellEveryone(t.fork)
	case t.writtenOff && !t.isInDoubt():
		m.log.Warn("fenced: this incarnation no longer counts", "incarnation", m.me)
		m.voter.becomeClaimant()
	}
}

// lookForSuccessor tests the fence if a witness has given a later era a receipt.
func (m *member) lookForSuccessor(reading *witness.Reply) {
	for _, r := range reading.Records {
		if r.Noted && !r.Closed() {
			m.testFence(r.Base.Founding.Era)
		}
	}
}

// lookForRival takes a reading of a witness at which the group has no record. It reports whether to leave that witness's records
// alone for a moment. If an earlier era is getting receipts there, it must first meet this one, or nothing would show the fork.
func (l *leader) lookForRival(c *creation, reading *witness.Reply) (wait bool) {
	isWrittenOff := func(r witness.Record) bool { return !r.Closed() && l.Roster.WritesOff(r.Owner.Era) }
	if l.outage.IsQuiet(reading.Quiet) || !slices.ContainsFunc(reading.Records, isWrittenOff) {
		return false
	}
	if !c.sawRival {
		c.sawRival, c.meeting = true, l.clock.WaitToMeetRival()
		l.log.Error("a witness is giving receipts to an era that a recovery has written off", "witness", c.Witness)
	}
	l.nextGreeting = timers.Timer{} // greet the outsiders at once
	return !c.meeting.Over()
}
