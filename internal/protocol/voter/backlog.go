package voter

import (
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/tuning/flow"
)

// A backlog has committed entries that a follower has yet to apply. That is no different from hearing of their commit later.
// They are ordinary entries of the term of the last one applied, so the roster is what it would be without a backlog.
type backlog struct {
	messages []*pb.Message // Raft's, in order
	timer    flow.Backlog
	// due has the next turn apply them. This turn's acknowledgement leaves first.
	due bool
}

// mayPutOffApplying reports whether this is a follower with a leader, and nobody is waiting for its state.
func (m *member) mayPutOffApplying() bool {
	return m.leader == nil && m.leaderID != raft.None && m.term == m.Applied.Term &&
		m.rounds.unanswered() == 0 && len(m.readiness.checks) == 0
}

// takeCommitted applies the entries that Raft has found committed, unless they can wait for the log's next write.
func (m *member) takeCommitted(msg *pb.Message) {
	b, entries := &m.backlog, msg.GetEntries()
	b.messages = append(b.messages, msg)
	b.timer.Add(m.clock.Now, msg)
	raftHasMore := entries[len(entries)-1].GetIndex() < m.writer.commit // which it may keep until these are applied
	isChange := func(e *pb.Entry) bool { return e.GetType() != pb.EntryNormal }
	if !m.mayPutOffApplying() || !m.writer.isBusy() || raftHasMore || slices.ContainsFunc(entries, isChange) ||
		b.timer.IsOverdue(&m.flow, m.clock.Now) {
		m.applyBacklog()
	}
}

// reviewBacklog ends a turn.
func (m *member) reviewBacklog() {
	b := &m.backlog
	if len(b.messages) > 0 && (!m.mayPutOffApplying() || !m.writer.isBusy() && b.timer.IsDue(&m.flow, m.clock.Now)) {
		b.due = true
		m.again()
	}
}

// applyBacklog applies the entries, and tells Raft so.
func (m *member) applyBacklog() {
	messages := m.backlog.messages
	if len(messages) == 0 {
		return
	}
	m.backlog = backlog{messages: messages[:0]}
	for _, msg := range messages {
		for _, e := range msg.GetEntries() {
			m.apply(e)
			if m.stopped {
				return
			}
		}
		for _, response := range msg.GetResponses() {
			must(m.raft.Step(response))
		}
	}
	clear(messages)
	m.answerReads()
	compact(m.node, m.leader)
}
