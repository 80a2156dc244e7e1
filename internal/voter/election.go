package voter

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"example.com/muster/internal/roster"
)

// Only a leader's Raft node is ever ticked. Followers keep their own deadlines
// and call Campaign, so that an idle one never wakes, a closed connection can
// start an election at once, and a simulation needs no randomness but ours.

// election is a follower's timers.
type election struct {
	// slow is set while the leader says that it is idle.
	slow       bool
	campaignAt time.Duration
	campaigns  int // since the last leader
	nextHello  time.Duration
}

// leadership is a leader's memory of one term.
type leadership struct {
	term uint64
	// ready is set once it has applied an entry of its term, and so all earlier ones.
	ready bool
	// epoch is the moment on this process's clock at which log time was zero,
	// had it never stood still.
	epoch time.Duration

	beatAt time.Duration
	busyAt time.Duration
	idle   bool
	// handOverBy is when a transfer of leadership is taken to have failed.
	handOverBy time.Duration
	// favourite is the voter that should lead instead, healthy since favouredAt.
	favourite  roster.Incarnation
	favouredAt time.Duration

	nextHello  time.Duration
	nextChange time.Duration
	contests   [roster.Slots]*contest
	watches    [roster.Slots]watch
	refused    []RefusedCopy

	pacer      pacer
	dispatcher dispatcher
	stampedAt  time.Duration // when it last proposed an ordinary entry
	entry      []byte        // scratch
}

// An idle group beats this many times slower, and waits this many times longer for a leader.
const idleBeats, idleSilences = 6, 3

// silenceLimit is how long the leader may be silent before it is presumed lost.
func (v *Voter) silenceLimit() time.Duration {
	if v.node != nil && v.node.election.slow {
		return idleSilences * v.timing.Election
	}
	return v.timing.Election
}

// led reports whether this process is a member that has lately had a leader.
func (v *Voter) led() bool {
	n := v.node
	return n != nil && (n.lead != nil || n.election.campaigns <= 1 && n.leaderAt > n.startedAt && v.now-v.leaderAt < v.silenceLimit())
}

func (n *node) hearLeader(idle bool) {
	n.election.slow, n.election.campaigns = idle, 0
	n.sawLeader()
	n.awaitLeader(n.silenceLimit())
}

// awaitLeader plans a campaign after a wait. Voters that lose a leader together
// go in the order of preference, so that they seldom split the vote.
func (n *node) awaitLeader(wait time.Duration) {
	rank := slices.Index(n.cfg.Preference[:], n.me.Slot)
	if old := roster.FromRaftID(n.me.Era, n.leader); n.leader != raft.None && slices.Index(n.cfg.Preference[:], old.Slot) < rank {
		rank--
	}
	n.election.campaignAt = n.now + wait + n.timing.Stagger/4 + time.Duration(rank)*n.timing.Stagger
}

// yieldToCandidate gives a candidate that this node supports the time to win.
func (n *node) yieldToCandidate() {
	n.election.campaignAt = max(n.election.campaignAt, n.now+roster.Slots*n.timing.Stagger+2*n.gauge.sync+n.jitter(n.timing.Stagger))
}

func (n *node) follow() {
	e := &n.election
	if n.leader != raft.None && n.due(n.leaderAt+n.silenceLimit()) {
		must(n.raft.ForgetLeader()) // or it would ignore every candidate
	}
	if n.standing() == roster.Seated && !n.journal.installing() && n.resignBy == 0 && n.due(e.campaignAt) {
		retry := roster.Slots*n.timing.Stagger<<min(e.campaigns/2, 3) + 2*n.gauge.sync // a vote waits for a sync
		e.campaignAt, e.campaigns = n.now+retry+n.jitter(retry), e.campaigns+1
		n.due(e.campaignAt)
		must(n.raft.Campaign())
	}
	if n.due(n.leaderAt+n.silenceLimit()) && n.every(&e.nextHello, n.timing.Election) {
		for _, p := range n.everyone() {
			n.send(p, Message{Sender: n.me, Body: &Hello{}})
		}
	}
}

// Disconnected reports that a peer has closed its last link. If that was the
// leader it has most likely died, and there is no need to wait out its
// silence. If not, PreVote keeps the mistake from disturbing anyone.
func (v *Voter) Disconnected(now time.Duration, boot roster.BootKey) {
	v.now = now
	n := v.node
	if n == nil {
		return
	}
	n.noteHangUp(boot)
	if n.lead != nil {
		n.lead.busyAt = now
	} else if leader, ok := n.leaderProcess(); ok && leader.Boot == boot {
		n.election.slow = false
		n.awaitLeader(0)
		must(n.raft.ForgetLeader())
	}
}

func (n *node) leaderProcess() (roster.Process, bool) {
	if n.leader == raft.None {
		return roster.Process{}, false
	}
	return n.locate(roster.FromRaftID(n.me.Era, n.leader))
}

// trackLeadership notices that this node has begun or ceased to lead.
func (n *node) trackLeadership() {
	leads := n.leader == n.me.RaftID()
	if n.lead != nil && (!leads || n.lead.term != n.term) {
		n.log.Info("no longer leading", "term", n.term)
		n.lead, n.steppedDownAt = nil, n.now
		n.dropTransfers()
		n.election.slow = false
		n.awaitLeader(n.timing.Election)
	}
	if n.lead == nil && leads {
		n.log.Info("elected leader", "term", n.term)
		n.lead = &leadership{term: n.term, beatAt: n.now, busyAt: n.now, dispatcher: newDispatcher(n.cfg.Preference, n.me.Slot)}
		n.counters.Elections++
		n.observe(Event{Kind: Elected, Who: n.me, Term: n.term})
	}
}

// enterTerm runs before the first entry of a term is applied.
func (n *node) enterTerm(term uint64) {
	stale := 0
	for stale < len(n.rounds) && n.rounds[stale].term < term {
		stale++
	}
	n.failRounds(stale, "the leader changed")
	if l := n.lead; l != nil && l.term == term {
		l.ready, l.epoch = true, n.now-n.sessions.Now()
	}
}

func (n *node) leadGroup() {
	l := n.lead
	n.election.campaigns = 0
	n.sawLeader()
	if l.ready {
		n.driveHandoffs()
		n.beginRounds()
	}
	period := n.timing.Heartbeat
	if l.idle && n.now-l.busyAt >= n.timing.Idle {
		period *= idleBeats
	}
	if n.resignBy != 0 || n.lagsBadly() {
		n.stepAside()
	}
	if n.due(l.beatAt + period) {
		healthy := n.healthyVoters(n.memory.recentIndex())
		l.beatAt, l.idle = n.now, n.now-l.busyAt >= n.timing.Idle && len(healthy) >= roster.Quorum
		n.favour(healthy)
		n.greetStrangers()
		n.raft.Tick()
		n.again() // to plan the next beat
	}
}

// healthyVoters returns the voters that have stored an index and still
// answer, this one included, in the order of preference.
func (n *node) healthyVoters(index uint64) (healthy []roster.Incarnation) {
	patience := n.timing.Election
	if n.lead.idle {
		patience += idleBeats * n.timing.Heartbeat
	}
	for _, slot := range n.cfg.Preference {
		seat := &n.roster.Seats[slot]
		i := n.roster.Incarnation(seat.Voter)
		if !seat.Retired && n.match(i) >= index && !n.departed(seat.Voter) && (i == n.me || n.now-n.heardAt(i) < patience) {
			healthy = append(healthy, i)
		}
	}
	return healthy
}

// match returns how much of this leader's log an incarnation has durably stored.
func (n *node) match(i roster.Incarnation) (index uint64) {
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == i.RaftID() {
			index = p.Match
		}
	})
	return index
}

// favour hands leadership to a more preferred voter that has been healthy for
// a while. That spreads leaders over the hosts, and keeps routing hints right.
func (n *node) favour(healthy []roster.Incarnation) {
	l, settle := n.lead, n.timing.Settle
	if l.term == n.me.Era+1 {
		settle = 0 // whoever won an era's first election had merely installed first
	}
	switch {
	case !slices.Contains(healthy, n.me) || healthy[0] == n.me || n.roster.Seats[healthy[0].Slot].Learner.Exists():
		l.favourite = roster.Incarnation{}
	case healthy[0] != l.favourite:
		l.favourite, l.favouredAt = healthy[0], n.now
	case n.now-l.favouredAt >= settle:
		l.favouredAt = n.now + n.timing.Settle // should this fail
		n.handOver(l.favourite)
	}
}

// stepAside hands leadership to the best other voter, if there is one.
func (n *node) stepAside() {
	for _, i := range n.healthyVoters(n.memory.recentIndex()) {
		if i != n.me {
			n.handOver(i)
			return
		}
	}
}

func (n *node) handOver(to roster.Incarnation) {
	if l := n.lead; n.due(l.handOverBy) {
		l.handOverBy, l.busyAt = n.now+(quorumCheckTicks+1)*n.timing.Heartbeat, n.now
		n.log.Info("handing leadership over", "to", to)
		n.hurry()
		n.raft.TransferLeader(to.RaftID())
	}
}

// handingOver reports whether this node has stepped down and has yet to hear from its successor.
func (n *node) handingOver() bool {
	return n.lead == nil && n.leader == raft.None && n.steppedDownAt > 0 && n.leaderAt <= n.steppedDownAt
}
