package voter

import (
	"maps"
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

	raft    *raft.RawNode
	entries *raft.MemoryStorage
	journal journal
	memory  retention

	// term and leader are Raft's, as of the last Ready.
	term, leader uint64
	lead         *leadership // nil unless it leads
	election     election
	contacts     map[uint64]*contact // by Raft id

	startedAt, steppedDownAt time.Duration

	rounds    []*round // in flight, oldest first
	probes    []*probe
	transfers []*transfer
	inbound   inbound
	// received is a snapshot that Raft has been offered.
	received *replica
}

// A contact is what a node knows of another incarnation beyond the roster.
type contact struct {
	process  roster.Process
	heardAt  time.Duration
	hungUp   bool // since it was last heard
	departed bool
}

// Raft's timers are not used: see election.go. A tick is a leader's heartbeat.
const quorumCheckTicks = 10

// startNode starts the Raft node of a new incarnation from a replica, which
// it first copies to its own subdirectory. Once it is seated it deletes the
// older subdirectories, or sets them aside.
func (v *Voter) startNode(me roster.Incarnation, start *replica, term uint64, setAside bool) *node {
	n := &node{Voter: v, replica: start, me: me, term: term, startedAt: v.now, entries: raft.NewMemoryStorage(), contacts: map[uint64]*contact{}}
	tail := take(&start.tail)
	n.journal = journal{own: v.own, setAside: setAside, damaged: v.claimant.damage != "", term: term, commit: start.applied.Index}
	n.journal.next.dirty = true
	if start.applied.Index > 0 {
		must(n.entries.ApplySnapshot(start.raftSnapshot()))
		must(n.entries.Append(tail))
		n.journal.reset(start)
		n.journal.add(tail)
	}
	must(n.entries.SetHardState(&pb.HardState{Term: new(term), Commit: new(start.applied.Index)}))
	var err error
	n.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        me.RaftID(),
		Storage:                   raftStorage{n.entries, n},
		AsyncStorageWrites:        true,
		PreVote:                   true,
		CheckQuorum:               true,
		StepDownOnRemoval:         true,
		DisableProposalForwarding: true,
		HeartbeatTick:             1,
		ElectionTick:              quorumCheckTicks,
		MaxSizePerMsg:             uint64(v.limits.RoundBytes),
		MaxInflightMsgs:           4096,
		MaxInflightBytes:          uint64(max(v.limits.Unsynced, v.limits.RoundBytes)),
		Logger:                    raftLogger{v.log},
	})
	must(err)
	v.node, v.promise, v.claimant = n, nil, claimant{}
	v.caller.finding, v.leaderAt = finding{}, v.now
	v.caller.next = v.now + v.timing.Promise
	n.awaitLeader(0)
	v.learnRoster(&n.roster)
	v.log.Info("started a Raft node", "incarnation", me, "from_index", start.applied.Index)
	v.observe(Event{Kind: Started, Who: me, Term: term, Roster: &n.roster})
	if n.standing().Refused() {
		v.becomeClaimant() // the log that it found had already moved on
	}
	v.again()
	return n
}

// stopNode stops the Raft node, if any, for good.
func (v *Voter) stopNode() {
	n := v.node
	if n == nil {
		return
	}
	v.node = nil
	n.failRounds(len(n.rounds), "this voter has lost its seat")
	n.failProbes(errNotSeated)
	v.observe(Event{Kind: Stopped, Who: n.me, Term: n.term})
}

func (n *node) running() bool { return n.node == n }

func (n *node) standing() roster.Standing { return n.roster.Judge(n.me) }

func (n *node) work() {
	if n.pump(); !n.running() {
		return
	}
	if n.lead != nil {
		n.leadGroup()
	} else {
		n.follow()
	}
	n.driveTransfers()
	n.expireRounds()
	n.confirmProbes()
	if n.pump(); !n.running() {
		return
	}
	if n.lead != nil {
		n.dispatch()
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
	m := body.Message
	// Raft trusts From, and would take a snapshot that has no sessions behind it.
	if m.GetFrom() != sender.RaftID() || m.GetType() == pb.MsgSnap || m.GetType() == pb.MsgProp {
		return
	}
	if kind := m.GetType(); (kind == pb.MsgApp || kind == pb.MsgHeartbeat) && m.GetTerm() >= n.term {
		n.hearLeader(body.Idle)
	}
	if n.lead != nil && sender.Slot != n.me.Slot {
		n.lead.dispatcher.follower(sender.Slot).watch.hear(n.now, m, 2*n.hedgeDelay())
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
	if !n.hold(to, m) {
		n.sendTo(to, &Raft{Message: m, Idle: n.lead != nil && n.lead.idle})
	}
}

// sendTo sends a message from this incarnation to another.
func (n *node) sendTo(to roster.Incarnation, body Body) {
	if p, ok := n.locate(to); ok {
		n.send(p, Message{Sender: n.me, Receiver: to, Body: body})
	}
}

// locate finds an incarnation's process, even if it is newer than this node's roster.
func (n *node) locate(i roster.Incarnation) (roster.Process, bool) {
	if holder, ok := n.roster.Holder(i); ok {
		return holder.Process, true
	}
	if c := n.contacts[i.RaftID()]; c != nil && c.process.Addr != "" {
		return c.process, true
	}
	return roster.Process{}, false
}

func (n *node) contact(i roster.Incarnation) *contact {
	c := n.contacts[i.RaftID()]
	if c == nil {
		c = &contact{}
		n.contacts[i.RaftID()] = c
	}
	return c
}

func (n *node) hear(i roster.Incarnation, from roster.Process) {
	c := n.contact(i)
	if c.process.Boot != from.Boot {
		n.meet(from)
	}
	c.process, c.heardAt, c.hungUp = from, n.now, false
}

func (n *node) heardAt(i roster.Incarnation) time.Duration { return n.contact(i).heardAt }

func (n *node) applyAll(m *pb.Message) {
	for _, e := range m.GetEntries() {
		n.applyEntry(e)
		if !n.running() {
			return
		}
	}
	for _, response := range m.GetResponses() {
		must(n.raft.Step(response))
	}
	n.answerReads()
	n.compact()
}

func (n *node) applyEntry(e *pb.Entry) {
	n.memory.applied += int64(len(e.GetData()))
	if e.GetTerm() > n.applied.Term {
		n.enterTerm(e.GetTerm())
	}
	var cc *pb.ConfChange
	if !n.applyOwnRound(e) {
		cc = n.apply(e)
	}
	n.observe(Event{Kind: Applied, Who: n.me, Term: e.GetTerm(), Entry: e, Roster: &n.roster, Sessions: n.sessions})
	if e.GetType() != pb.EntryNormal && n.lead != nil {
		n.lead.nextChange = 0
	}
	if cc == nil {
		return // a change whose condition failed never reaches Raft
	}
	n.raft.ApplyConfChange(cc)
	event := n.roster.History[len(n.roster.History)-1]
	n.counters.RosterChanges[event.Step]++
	n.log.Info("roster changed", "step", string(event.Step), "of_slot", event.Slot, "generation", event.Generation,
		"addr", event.Addr, "basis", string(event.Basis), "era", event.Era, "index", event.Index)
	n.rosterChanged()
}

// rosterChanged stops the node if it has applied its own retirement, or a
// snapshot has skipped over it.
func (n *node) rosterChanged() {
	if n.standing().Refused() {
		n.log.Warn("retired: this incarnation no longer counts", "incarnation", n.me)
		n.becomeClaimant()
		return
	}
	n.learnRoster(&n.roster)
	maps.DeleteFunc(n.contacts, func(id uint64, _ *contact) bool {
		return n.roster.Judge(roster.FromRaftID(n.me.Era, id)).Refused()
	})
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
