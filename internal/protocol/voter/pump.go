package voter

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/tuning/flow"
	"example.com/muster/internal/tuning/timers"
)

// This file takes what comes out of a member's Raft node. What goes in is in gate.go and member.go.

// pump takes all that Raft has ready. Committed entries are applied at once.
func (m *member) pump() {
	for !m.stopped && m.raft.HasReady() {
		rd := m.raft.Ready()
		if rd.HardState != nil {
			m.term = rd.GetTerm()
		}
		if rd.SoftState != nil {
			m.leaderID, m.election.Leader = rd.Lead, m.incarnation(rd.Lead).Slot
			if rd.Lead == raft.None {
				m.election.Leader = timers.NoLeader
			}
		}
		m.trackLeadership()
		for _, msg := range rd.Messages {
			switch msg.GetTo() {
			case roster.Ballast:
			case raft.LocalAppendThread:
				m.store(msg)
			case raft.LocalApplyThread:
				m.applyCommitted(msg)
			default:
				m.route(msg)
			}
			if m.stopped {
				return
			}
		}
		for _, read := range rd.ReadStates {
			if len(read.RequestCtx) == 8 { // see readIndex
				number := binary.LittleEndian.Uint64(read.RequestCtx)
				m.rounds.confirm(number, read.Index)
				m.readiness.confirm(number, read.Index)
			}
		}
		m.answerReads()
	}
}

func (m *member) trackLeadership() {
	leads := m.leaderID == m.me.RaftID()
	if m.leader != nil && (!leads || m.leader.term != m.term) {
		m.log.Info("no longer leading", "term", m.term)
		m.rounds.awaitSuccessor(m.leader.term)
		m.leader.commits.Ended()
		m.election.SteppedDown(m.leader.outranked)
		if !m.leader.succession.HasHandedOver() {
			m.election.GaveUp(m.leader.term) // as its followers did, so that all wait equally long for the next
			if m.term > m.leader.term && m.leader.beat.StalledBriefly() {
				m.regretElection()
			}
		}
		m.leader, m.steppedDownAt = nil, m.clock.Now
		m.transfers.leaveToSuccessor()
	}
	if m.leader == nil && leads {
		m.log.Info("elected leader", "term", m.term, "leaderless_for", m.outage.Length().Round(time.Millisecond))
		m.leader = newLeader(m.node, m.queue, m.rounds, m.notes, m.writer, m.transfers, m.pinger)
		m.counters.Elections++
		m.observe(Event{Kind: Elected, Who: m.me, Term: m.term})
	}
}

// regretElection has every voter be slower to suspect its leader.
func (m *member) regretElection() {
	m.election.Regret()
	for slot := range m.Roster.Seats.All() {
		if slot != m.me.Slot {
			m.sendTo(m.Roster.VoterOf(slot), &message.Hello{StalledBriefly: true})
		}
	}
}

// route sends a message that Raft has addressed to a peer.
func (m *member) route(msg *pb.Message) {
	switch kind := msg.GetType(); {
	case kind == pb.MsgSnap:
		m.transfers.begin(m.incarnation(msg.GetTo()))
		return
	case kind == pb.MsgVote:
		m.voteRequests, m.nextVoteRequest = append(m.voteRequests, msg), m.clock.NextReminder()
	case (kind == pb.MsgPreVoteResp || kind == pb.MsgVoteResp) && !msg.GetReject():
		m.election.Voted(m.incarnation(msg.GetTo()).Slot)
	}
	if m.leader != nil {
		m.leader.route(msg)
	} else {
		m.sendRaft(&message.Raft{Message: msg})
	}
}

// store takes what Raft wants stored.
func (m *member) store(msg *pb.Message) {
	if snapshot := msg.GetSnapshot(); snapshot != nil {
		must(m.entries.ApplySnapshot(snapshot))
		m.rounds.failAll("this voter fell behind")
		m.Replica, m.retention, m.unstamped.appliedAt = m.received, flow.Retention{}, m.clock.Now
		m.notes.followList()
		m.counters.SnapshotsReceived++
		m.log.Info("installed a snapshot", "index", m.Applied.Index, "sessions", m.Sessions.Len())
		m.observe(Event{Kind: Installed, Who: m.me, Term: m.Applied.Term, Roster: &m.Roster})
		m.rosterChanged()
		if m.stopped {
			return
		}
		m.writer.reset()
	}
	m.writer.store(msg)
}

// applyCommitted applies the entries that Raft has found committed, and tells it so.
func (m *member) applyCommitted(msg *pb.Message) {
	for _, e := range msg.GetEntries() {
		m.apply(e)
		if m.stopped {
			return
		}
	}
	for _, response := range msg.GetResponses() {
		must(m.raft.Step(response))
	}
	m.answerReads()
	compact(m.node, m.leader)
}

func (m *member) apply(e *pb.Entry) {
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
