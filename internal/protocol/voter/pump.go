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

// pump takes all that Raft has ready, and applies every committed entry.
func (m *member) pump() {
	m.takeReady()
	for !m.stopped && len(m.backlog.messages) > 0 {
		m.applyBacklog()
		m.takeReady()
	}
}

// takeReady takes all that Raft has ready. A follower may be left with a backlog.
func (m *member) takeReady() {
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
		if !m.mayPutOffApplying() || m.leaderID == m.me.RaftID() {
			m.applyBacklog()
			if m.stopped {
				return
			}
		}
		m.trackLeadership()
		for _, msg := range rd.Messages {
			switch msg.GetTo() {
			case roster.Ballast:
			case raft.LocalAppendThread:
				m.store(msg)
			case raft.LocalApplyThread:
				m.takeCommitted(msg)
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
		m.transfers.answer(m.incarnation(msg.GetTo()))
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
