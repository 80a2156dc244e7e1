package voter

import (
	"errors"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/replica"
	"example.com/muster/internal/protocol/roster"
)

// Raft believes its peers, and panics when one says what no Raft node could. A thief with a seat can say
// anything, so each message is checked first. That takes the receiver's log, which message.Parse lacks.
// An append with an entry that could not be applied is dropped too, so no such entry is ever stored or committed.

// objection says why a message must not reach Raft, or returns nil. It keeps what it decodes, for applying.
func (m *member) objection(msg *pb.Message) error {
	switch {
	case !m.isPlausible(msg):
		return errImplausible
	case msg.GetType() == pb.MsgApp:
		decoded, err := replica.Decode(msg.GetEntries())
		m.Expect(decoded)
		return err
	}
	return nil
}

var errImplausible = errors.New("no Raft node could have sent it")

// isPlausible reports whether a Raft node of this group could have sent the message.
func (m *member) isPlausible(msg *pb.Message) bool {
	// Raft takes a message with no term for one of its own, and only a read travels without one.
	if (msg.GetTerm() == 0) != (msg.GetType() == pb.MsgReadIndex) {
		return false
	}
	switch msg.GetType() {
	case pb.MsgPreVote, pb.MsgPreVoteResp, pb.MsgVote, pb.MsgVoteResp, pb.MsgTimeoutNow, pb.MsgReadIndexResp:
		return true
	case pb.MsgReadIndex:
		return len(msg.GetEntries()) == 1
	case pb.MsgApp:
		return msg.GetIndex() > 0 && isStretchOfLog(msg) // a log begins with a founding, which only a snapshot brings
	case pb.MsgAppResp:
		return m.leader == nil || msg.GetTerm() != m.term || msg.GetIndex() <= m.lastIndex()
	case pb.MsgHeartbeatResp:
		return len(msg.GetContext()) == 0 || len(msg.GetContext()) == 8 // a count of reads
	case pb.MsgHeartbeat:
		return msg.GetCommit() <= m.lastIndex() // a leader tells a node of no more than it has acknowledged
	}
	return false // such as a snapshot, which would have no sessions behind it
}

// dropImplausible logs the first such message of each incarnation.
func (m *member) dropImplausible(sender roster.Incarnation, msg *pb.Message, why error) {
	if c := m.contact(sender); !c.lied {
		c.lied = true
		m.log.Error("dropping messages that no honest voter sends; if that host may be stolen, revoke it",
			"from", sender, "addr", c.process.Addr, "kind", msg.GetType().String(), "error", why)
	}
	m.observe(Event{Kind: Disbelieved, Who: sender, Term: msg.GetTerm()})
}

// isStretchOfLog reports whether an append's indexes are consecutive, and its terms rise to at most the sender's.
func isStretchOfLog(msg *pb.Message) bool {
	index, term := msg.GetIndex(), max(msg.GetLogTerm(), 1)
	for _, e := range msg.GetEntries() {
		if e.GetIndex() != index+1 || e.GetTerm() < term {
			return false
		}
		index, term = e.GetIndex(), e.GetTerm()
	}
	return term <= msg.GetTerm()
}

// lastIndex is where the log ended at the last pump.
func (n *node) lastIndex() uint64 {
	last, _ := n.entries.LastIndex()
	return last
}
