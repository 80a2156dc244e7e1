package voter

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/roster"
)

// This file has what a member does with each committed entry.

func (m *member) apply(e *pb.Entry) {
	m.counters.AppliedEntries++
	m.retention.Applied += int64(len(e.GetData()))
	if e.GetTerm() > m.Applied.Term {
		m.rounds.answers.lose(m.rounds.loseBefore(e.GetTerm()))
		if m.leader != nil && m.leader.term == e.GetTerm() {
			m.leader.enterTerm()
		}
	}
	if e.GetType() == pb.EntryNormal {
		m.unstamped.appliedAt = m.clock.Now
	}
	var cc *pb.ConfChange
	own := m.rounds.apply(e)
	if !own {
		cc = m.Apply(e)
	}
	if m.Void == e.GetIndex() {
		m.log.Error("none of an entry's writes was performed, since its leader had foreseen the sessions wrongly; report this as a bug", "index", m.Void)
	}
	m.observe(Event{Kind: Applied, Who: m.me, Term: e.GetTerm(), Entry: e, Roster: &m.Roster, Sessions: m.Sessions})
	if e.GetType() != pb.EntryNormal {
		m.notes.followList()
	}
	if e.GetType() != pb.EntryNormal && m.leader != nil {
		m.leader.changing = false
	}
	if cc == nil {
		return // a change whose condition failed never reaches Raft
	}
	m.raft.ApplyConfChange(cc)
	change := m.Roster.LastChange()
	if change.Step == roster.Widen {
		m.raft.ApplyConfChange(&pb.ConfChange{Type: pb.ConfChangeAddNode.Enum(), NodeId: new(uint64(roster.Ballast))})
	}
	m.counters.RosterChanges[change.Step]++
	m.log.Info("roster changed", "step", string(change.Step), "of_slot", change.Slot, "generation", change.Generation,
		"addr", change.Addr, "basis", string(change.Basis), "era", change.Era, "index", change.Index)
	m.rosterChanged()
}

// rosterChanged stops the member if it has applied its own retirement, or a snapshot has skipped over that.
func (m *member) rosterChanged() {
	if m.standing().Refused() {
		m.log.Warn("retired: this incarnation no longer counts", "incarnation", m.me)
		m.retire(roster.Process{})
		return
	}
	m.known.Adopt(&m.Roster)
	m.takeShape(m.Roster.Shape())
	m.forgetRetired()
}

// retire ends an incarnation that the roster has superseded. It may have led until
// a moment ago, so its clients are redirected: to the leader, or else to the informant.
func (m *member) retire(informant roster.Process) {
	if leader, ok := m.leaderHint(); ok && m.leader == nil {
		informant = leader
	}
	c := m.voter.becomeClaimant()
	if m.maintenance.markedSeated {
		c.afterRetirement(informant)
	}
}

func (m *member) answerReads() {
	m.rounds.answerReads()
	// Being ready invites the next fault, and a roll call would not yet trust a damaged disk.
	if !m.maintenance.damaged {
		m.readiness.answer(m.writer.durable.Index)
	}
}
