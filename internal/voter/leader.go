package voter

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"example.com/muster/internal/roster"
)

// leadership is a leader's memory of one term.
type leadership struct {
	term  uint64
	since time.Duration
	// ready is set once it has applied an entry of its term, and so all earlier ones.
	ready bool
	// epoch is the moment on this process's clock at which log time was zero,
	// had it never stood still.
	epoch time.Duration

	// beatAt is the last heartbeat, and busyAt the last time that there was work.
	beatAt, busyAt time.Duration
	// idle is what the last heartbeat told the followers: that the next may be slow.
	idle bool
	// handOverBy is when a transfer of leadership is taken to have failed.
	handOverBy time.Duration
	// favourite is the voter that should lead instead, healthy since favouredAt.
	favourite  roster.Incarnation
	favouredAt time.Duration

	nextHello  time.Duration
	nextChange time.Duration
	contests   [roster.Slots]*contest
	nominees   [roster.Slots]nominee
	contested  [roster.Slots]bool // an incumbent has answered a challenge, so the slot has had two live processes
	watches    [roster.Slots]watch
	diskTimes  diskTimes
	refused    []RefusedCopy
	reports    [roster.Slots]reachReport

	pacer      pacer
	dispatcher dispatcher
	catchUp    catchUp
	stampedAt  time.Duration // when it last proposed an ordinary entry
	entry      []byte        // scratch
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
		n.lead = &leadership{term: n.term, since: n.now, beatAt: n.now, busyAt: n.now}
		n.lead.dispatcher = newDispatcher(n.cfg.Preference, n.me.Slot)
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

// leadGroup does whatever is due on a leader.
func (n *node) leadGroup() {
	l := n.lead
	n.election.campaigns = 0
	n.sawLeader()
	if l.ready {
		n.driveHandoffs()
		n.beginRounds()
	}
	period, quiet := n.timing.Heartbeat, n.now-l.busyAt >= n.timing.Idle
	if l.idle && quiet {
		period *= idleBeats
	}
	if n.resignBy != 0 || n.lagsBadly() {
		n.stepAside()
	}
	if n.due(l.beatAt + period) {
		healthy := n.healthyVoters(n.retention.recentIndex())
		l.beatAt, l.idle = n.now, n.now-l.busyAt >= n.timing.Idle && len(healthy) >= roster.Quorum
		n.favour(n.makeWayForClients(healthy))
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
		if seat.Retired || n.match(i) < index || n.departed(seat.Voter) {
			continue
		}
		if i == n.me || n.now-n.heardAt(i) < patience {
			healthy = append(healthy, i)
		}
	}
	return healthy
}

// keepsUp reports whether an incarnation has stored what was applied a moment ago.
func (n *node) keepsUp(i roster.Incarnation) bool { return n.match(i) >= n.retention.recentIndex() }

// match returns how much of this leader's log an incarnation has durably stored.
func (n *node) match(i roster.Incarnation) (index uint64) {
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if id == i.RaftID() {
			index = p.Match
		}
	})
	return index
}
