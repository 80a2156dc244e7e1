package voter

import (
	"encoding/binary"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/replica"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/tuning/flow"
	"example.com/muster/internal/tuning/succession"
	"example.com/muster/internal/tuning/timers"
)

// A member is an incarnation: a learner or a seated voter. It drives its Raft
// node, and hands what comes out to the parts below.
//
// Any entry that it applies may retire it. So code that has called pump or
// applied an entry must check stopped before it goes on.
type member struct {
	*node
	shared
	writer      *logWriter
	maintenance *maintenance
	rounds      *rounds
	readiness   *readiness
	transfers   *transfers
	// leader is set exactly when Raft says that this node leads, and is of Raft's term.
	leader     *leader
	beganEmpty bool // as a learner that waits for a snapshot

	// These only decide when.
	election                          *timers.Election
	pinger                            *succession.Pinger
	steppedDownAt                     time.Duration
	nextHello, nextAnnouncement, rest timers.Timer

	inbound  replica.Inbound
	received *replica.Replica // a snapshot, while it is being offered to Raft
}

// newMember starts from a replica, which it first copies to its own subdirectory.
func newMember(e *env, s shared, from start) *member {
	tail := take(&from.replica.Tail)
	n := newNode(e, from, tail)
	m := &member{
		node: n, shared: s, election: e.outage.NewElection(n.me.Slot, e.cfg.Preference),
		rounds: &rounds{node: n, timer: timers.Rounds{Clock: e.clock}}, beganEmpty: n.Applied.Index == 0,
		readiness: &readiness{node: n}, transfers: &transfers{node: n},
	}
	m.pinger = &succession.Pinger{Clock: e.clock, Slot: n.me.Slot, Send: func(slot int, p *succession.Ping) {
		n.sendTo(n.Roster.VoterOf(slot), &message.Hello{Ping: p})
	}}
	m.writer = newLogWriter(n, s.dir.Own, from.found, tail, m.route)
	m.maintenance = &maintenance{node: n, shared: s, writer: m.writer, damaged: from.damaged}
	return m
}

func (m *member) stop() {
	m.stopped = true
	m.rounds.failAll("this voter has lost its seat")
	m.readiness.failAll()
	m.observe(Event{Kind: Stopped, Who: m.me, Term: m.term})
}

// retire ends an incarnation that the roster has superseded. It may have led until
// a moment ago, so its clients are redirected: to the leader, or else to the informant.
func (m *member) retire(informant roster.Process) {
	if leader, ok := m.leaderHint(); ok && m.leader == nil {
		informant = leader
	}
	if c := m.voter.becomeClaimant(); m.maintenance.markedSeated {
		c.afterRetirement(informant)
	}
}

// hasLeader reports whether this member leads, or has lately heard from a leader.
func (m *member) hasLeader() bool { return m.leader != nil || m.election.HeardLeader() }

// serving reports whether stopping now would interrupt requests or a change of leader.
func (m *member) serving() bool {
	awaitsSuccessor := m.leaderID == raft.None && m.steppedDownAt != 0 && !m.outage.LeaderSince(m.steppedDownAt)
	return m.leader != nil || awaitsSuccessor || len(m.rounds.inFlight) > 0
}

func (m *member) work() {
	m.pump()
	if m.stopped {
		return
	}
	if m.leader != nil {
		m.election.Leads()
		m.coordinator.clear()
		m.leader.work()
		m.transfers.work(m.leader.catchUp, m.leader.waits.Slack)
	} else {
		m.follow()
		m.transfers.work(nil, m.outage.Slack) // a founder's
	}
	m.announceLevel()
	m.pinger.Work(m.lacksAnOwner())
	m.rounds.expire()
	m.readiness.work()
	m.pump()
	if m.stopped {
		return
	}
	if m.leader != nil {
		m.leader.dispatch()
	}
	if err := m.writer.checkPath(); err != nil {
		m.voter.diskFailed(err)
		return
	}
	m.maintenance.plan()
	if m.stopped {
		return
	}
	m.writer.flush(m.maintenance.running)
}

// follow does whatever is due on a member that does not lead.
func (m *member) follow() {
	if m.leaderID != raft.None && m.election.TimedOut() {
		must(m.raft.ForgetLeader()) // or it would ignore every candidate
		m.election.GaveUp(m.term)
	}
	m.election.SeeTerm(m.term)
	if m.standing() == roster.Seated && !m.writer.installing() && !m.resigning {
		awaitsVotes := func() bool { return m.raft.BasicStatus().RaftState == raft.StateCandidate }
		m.election.Campaign(awaitsVotes, func() { must(m.raft.Campaign()) })
	}
	// A node without a leader may have been retired, and greets everyone in order to be told.
	if m.election.Leaderless() && m.nextHello.Over() {
		m.nextHello = m.clock.NextReminder()
		m.greet(m.everyone()...)
	}
}

func (m *member) setAlarm(a *timers.Alarm) {
	m.pinger.SetAlarm(a)
	if m.leader != nil {
		m.leader.setAlarm(a)
	} else {
		m.election.SetAlarm(a)
	}
}

// disconnected takes note that a peer has closed its last link.
func (m *member) disconnected(boot roster.BootKey) {
	m.noteDisconnected(boot)
	if m.leader != nil {
		m.leader.beat.Worked()
	} else if leader, ok := m.leaderHint(); ok && leader.Boot == boot {
		m.election.LeaderDied()
		must(m.raft.ForgetLeader())
	}
}

// step gives Raft a message that has passed the gate.
func (m *member) step(sender roster.Incarnation, body *message.Raft) {
	msg, kind := body.Message, body.Message.GetType()
	// Raft trusts From, and would accept a snapshot that has no sessions behind it.
	if msg.GetFrom() != sender.RaftID() || kind == pb.MsgSnap || kind == pb.MsgProp {
		return
	}
	m.hear(sender, body)
	_ = m.raft.Step(msg) // it objects only to messages that it is right to drop
}

// hear updates the member's timers and estimates from a message that Raft is about to step.
func (m *member) hear(sender roster.Incarnation, body *message.Raft) {
	msg, kind := body.Message, body.Message.GetType()
	if (kind == pb.MsgApp || kind == pb.MsgHeartbeat) && msg.GetTerm() >= m.term {
		m.election.Heard(body.Idle, body.Turn)
		m.coordinator.clear()
		if msg.GetTerm() == m.Applied.Term {
			m.unstamped.ledAt = m.clock.Now
		}
	}
	if kind == pb.MsgPreVote {
		if s := m.raft.BasicStatus(); msg.GetFrom() == s.Lead && msg.GetTerm() > s.GetTerm() {
			m.election.LeaderCampaigns()
			must(m.raft.ForgetLeader())
		}
	}
	if kind == pb.MsgAppResp && m.leader != nil && msg.GetTerm() > m.term {
		m.leader.outranked = true
	}
	if kind == pb.MsgApp {
		m.retention.StoredByAll = body.StoredByAll()
	}
	if m.leader != nil && sender.Slot != m.me.Slot {
		m.leader.dispatcher.Heard(m.clock.Now, sender.Slot, msg)
	}
}

// pump takes all that Raft has ready. Committed entries are applied at once,
// so none is ever outstanding when a snapshot is stepped.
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
			case raft.LocalAppendThread:
				m.store(msg)
			case raft.LocalApplyThread:
				m.applyAll(msg)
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
		m.election.SteppedDown(m.leader.outranked)
		m.leader, m.steppedDownAt = nil, m.clock.Now
		m.transfers.leaveToSuccessor()
	}
	if m.leader == nil && leads {
		m.log.Info("elected leader", "term", m.term, "leaderless_for", m.outage.Length().Round(time.Millisecond))
		m.leader = newLeader(m.node, m.queue, m.rounds, m.writer, m.pinger)
		m.counters.Elections++
		m.observe(Event{Kind: Elected, Who: m.me, Term: m.term})
	}
}

// route sends a message that Raft has addressed to a peer.
func (m *member) route(msg *pb.Message) {
	switch kind := msg.GetType(); {
	case kind == pb.MsgSnap:
		m.transfers.begin(m.incarnation(msg.GetTo()))
		return
	case (kind == pb.MsgPreVoteResp || kind == pb.MsgVoteResp) && !msg.GetReject():
		m.election.Voted()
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

// receiveSnapshot offers Raft a snapshot once its last chunk has arrived.
func (m *member) receiveSnapshot(msg message.Message, c *message.Chunk) {
	whole := m.receiveChunk(&m.inbound, msg.From, c)
	// A snapshot whose term is the era's is a repeat of the founding, and not from a leader.
	if whole == nil || whole.Roster.Era != m.me.Era || m.inbound.Head.Term == m.me.Era {
		return
	}
	m.pump()
	if m.stopped {
		return
	}
	m.received = whole
	_ = m.raft.Step(&pb.Message{
		Type: pb.MsgSnap.Enum(), From: new(msg.Sender.RaftID()), To: new(m.me.RaftID()),
		Term: new(m.inbound.Head.Term), Snapshot: whole.RaftSnapshot(),
	})
	m.pump()
	m.received = nil
}

// applyAll applies the entries that Raft has found committed.
func (m *member) applyAll(msg *pb.Message) {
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
		m.queue.pushLost(m.rounds.loseBefore(e.GetTerm()))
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
	m.observe(Event{Kind: Applied, Who: m.me, Term: e.GetTerm(), Entry: e, Roster: &m.Roster, Sessions: m.Sessions})
	if e.GetType() != pb.EntryNormal && m.leader != nil {
		m.leader.changing = false
	}
	if cc == nil {
		return // a change whose condition failed never reaches Raft
	}
	m.raft.ApplyConfChange(cc)
	change := m.Roster.LastChange()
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
	m.forgetRetired()
}

func (m *member) answerReads() {
	m.rounds.answerReads()
	// Being ready invites the next fault, and a roll call would not yet trust a damaged disk.
	if !m.maintenance.damaged {
		m.readiness.answer()
	}
}
