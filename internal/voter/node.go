package voter

import (
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/roster"
)

// A node is the part of a voter that lives and dies with one Raft id. It never
// restarts and so never forgets, which is the one setting in which Raft's
// proof asks nothing of a disk.
type node struct {
	*Voter
	*replica
	me roster.Incarnation

	raft      *raft.RawNode
	entries   *raft.MemoryStorage
	journal   journal
	retention retention

	// term and leader are Raft's, as of the last Ready.
	term, leader uint64
	lead         *leadership // nil unless it leads
	election     election
	contacts     map[uint64]*contact // by Raft id

	startedAt, steppedDownAt time.Duration

	rounds    []*round // in flight, oldest first
	checks    []*readyCheck
	transfers []*transfer
	inbound   inbound
	// received is a snapshot that Raft has been offered.
	received *replica
}

// Raft's timers are not used: see election.go. A tick is a leader's heartbeat.
const quorumCheckTicks = 10

// startNode starts the Raft node of a new incarnation from a replica, which
// it first copies to its own subdirectory. Once it is seated it deletes the
// older subdirectories, or sets them aside.
func (v *Voter) startNode(me roster.Incarnation, start *replica, term uint64, setAside bool) *node {
	n := &node{Voter: v, replica: start, me: me, term: term, startedAt: v.now, contacts: map[uint64]*contact{}}
	n.journal = journal{
		own: v.own, term: term, commit: start.applied.Index, next: write{dirty: true},
		setAside: setAside, damaged: v.claimant.damage != "",
	}
	n.startRaft()
	v.node, v.promise, v.claimant = n, nil, claimant{}
	v.caller.finding, v.leaderAt = finding{}, v.now
	v.caller.next = v.now + v.timing.Promise + v.groupSlack() // the others may still be installing a founding
	n.awaitLeader(0)
	v.adoptRoster(&n.roster)
	v.log.Info("started a Raft node", "incarnation", me, "from_index", start.applied.Index)
	v.observe(Event{Kind: Started, Who: me, Term: term, Roster: &n.roster})
	if n.standing().Refused() {
		v.becomeClaimant() // the log that it found had already moved on
	}
	v.again()
	return n
}

// startRaft gives the replica to Raft, and to the journal as its first write.
func (n *node) startRaft() {
	n.entries = raft.NewMemoryStorage()
	tail := take(&n.tail)
	if n.applied.Index > 0 {
		must(n.entries.ApplySnapshot(n.raftSnapshot()))
		must(n.entries.Append(tail))
		n.journal.reset(n.replica, n.limits)
		n.journal.add(tail)
	}
	must(n.entries.SetHardState(&pb.HardState{Term: new(n.term), Commit: new(n.applied.Index)}))
	var err error
	n.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        n.me.RaftID(),
		Storage:                   raftStorage{n.entries, n},
		AsyncStorageWrites:        true,
		PreVote:                   true,
		CheckQuorum:               true,
		StepDownOnRemoval:         true,
		DisableProposalForwarding: true,
		HeartbeatTick:             1,
		ElectionTick:              quorumCheckTicks,
		MaxSizePerMsg:             uint64(n.limits.RoundBytes+3) / 4,
		MaxInflightMsgs:           4096,
		MaxInflightBytes:          uint64(max(n.limits.Window, n.limits.RoundBytes)),
		Logger:                    raftLogger{n.log},
	})
	must(err)
}

// stopNode stops the Raft node, if any, for good.
func (v *Voter) stopNode() {
	n := v.node
	if n == nil {
		return
	}
	v.node = nil
	n.failRounds(len(n.rounds), "this voter has lost its seat")
	n.failChecks(errNotSeated)
	v.observe(Event{Kind: Stopped, Who: n.me, Term: n.term})
}

// running is false once the node has stopped. Any entry that it applies may
// stop it, so whoever has pumped or applied must ask again.
func (n *node) running() bool { return n.node == n }

func (n *node) standing() roster.Standing { return n.roster.Judge(n.me) }

// hasRoster is false for a learner that is still waiting for its snapshot.
func (n *node) hasRoster() bool { return len(n.roster.Foundings) > 0 }

func (n *node) work() {
	n.pump()
	if !n.running() {
		return
	}
	if n.lead != nil {
		n.leadGroup()
	} else {
		n.follow()
	}
	n.driveTransfers()
	n.expireRounds()
	n.confirmChecks()
	n.pump()
	if !n.running() {
		return
	}
	if n.lead != nil {
		n.dispatch()
		n.sendRations()
	}
	n.keepJournal()
}

// pump takes all that Raft has ready. Committed entries are applied at once,
// so none is ever outstanding when a snapshot is stepped.
func (n *node) pump() {
	for n.running() && n.raft.HasReady() {
		rd := n.raft.Ready()
		if rd.HardState != nil {
			n.term = rd.GetTerm()
		}
		if rd.SoftState != nil {
			n.leader = rd.Lead
		}
		n.trackLeadership()
		for _, m := range rd.Messages {
			switch m.GetTo() {
			case raft.LocalAppendThread:
				n.store(m)
			case raft.LocalApplyThread:
				n.applyAll(m)
			default:
				n.sendRaft(m)
			}
			if !n.running() {
				return
			}
		}
		n.confirmReads(rd.ReadStates)
	}
}

func (n *node) stepRaft(sender roster.Incarnation, body *Raft) {
	m, kind := body.Message, body.Message.GetType()
	// Raft trusts From, and would take a snapshot that has no sessions behind it.
	if m.GetFrom() != sender.RaftID() || kind == pb.MsgSnap || kind == pb.MsgProp {
		return
	}
	if (kind == pb.MsgApp || kind == pb.MsgHeartbeat) && m.GetTerm() >= n.term {
		n.hearLeader(body.Idle)
	}
	if kind == pb.MsgApp {
		n.retention.everywhere = m.GetRejectHint() // see sendToRaft
	}
	if n.lead != nil && sender.Slot != n.me.Slot {
		n.lead.dispatcher.follower(sender.Slot).stopwatch.hear(n.now, m, 2*n.hedgeDelay())
	}
	_ = n.raft.Step(m) // it objects only to messages that it is right to drop
}

func (n *node) sendRaft(m *pb.Message) {
	to := roster.FromRaftID(n.me.Era, m.GetTo())
	switch m.GetType() {
	case pb.MsgSnap:
		n.beginTransfer(to)
		return
	case pb.MsgPreVoteResp, pb.MsgVoteResp:
		if !m.GetReject() {
			n.yieldToCandidate()
		}
	}
	if !n.holdOld(to, m) && !n.holdBack(to, m) {
		n.sendToRaft(to, m)
	}
}

func (n *node) sendToRaft(to roster.Incarnation, m *pb.Message) {
	if m.GetType() == pb.MsgApp {
		// Raft has no use for this field in an append, so a voter of any version can take it.
		m.RejectHint = new(n.retention.everywhere)
	}
	n.sendTo(to, &Raft{Message: m, Idle: n.lead != nil && n.lead.idle})
}

// raftSnapshot describes the replica to Raft. The sessions travel apart.
func (r *replica) raftSnapshot() *pb.Snapshot {
	voters, learners := r.roster.Members()
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{
		Term: new(r.applied.Term), Index: new(r.applied.Index),
		ConfState: &pb.ConfState{Voters: voters, Learners: learners},
	}}
}

// raftStorage cuts snapshots on demand. An older one might not name the
// learner that needs it, which would then ignore it for ever.
type raftStorage struct {
	*raft.MemoryStorage
	node *node
}

func (s raftStorage) Snapshot() (*pb.Snapshot, error) { return s.node.raftSnapshot(), nil }
