package voter

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"example.com/muster/internal/roster"
)

// An election holds a follower's timers. They decide when it campaigns, and Raft decides who wins.
//
// Raft's own timers are not used. A follower keeps its own deadline and calls
// Campaign, so that an idle one never wakes, a closed connection can start an
// election at once, and a simulation controls all randomness.
type election struct {
	*node
	coordinator *coordinator
	startedAt   time.Duration

	leaderIdle bool // the leader has said that its heartbeats will be slow
	campaignAt time.Duration
	campaigns  int // since the last leader
	nextHello  time.Duration
}

// An idle group's heartbeats are idleBeats times slower, and its followers wait idleSilences times longer.
const idleBeats, idleSilences = 6, 3

func newElection(n *node, c *coordinator) *election {
	e := &election{node: n, coordinator: c, startedAt: n.now}
	e.campaignAfter(0)
	return e
}

// silenceLimit is how long the leader may be silent before it is presumed lost.
func (e *election) silenceLimit() time.Duration {
	if e.leaderIdle {
		return idleSilences * e.timing.Election
	}
	return e.timing.Election
}

// heardLeader reports whether this node has lately had a leader.
func (e *election) heardLeader() bool {
	at := e.coordinator.leaderAt
	return at > e.startedAt && e.now-at < e.silenceLimit() && e.campaigns <= 1
}

// lead records that there is a leader, which may be this node.
func (e *election) lead() {
	e.campaigns = 0
	e.coordinator.sawLeader(e.silenceLimit())
}

func (e *election) hearLeader(idle bool) {
	e.leaderIdle = idle
	e.lead()
	e.campaignAfter(e.silenceLimit())
}

func (e *election) lostLeader(wait time.Duration) {
	e.leaderIdle = false
	e.campaignAfter(wait)
}

// campaignAfter schedules a campaign. Voters that lose a leader together go in
// the order of preference, so that they seldom split the vote.
func (e *election) campaignAfter(wait time.Duration) {
	rank := slices.Index(e.cfg.Preference[:], e.me.Slot)
	if e.leaderID != raft.None && slices.Index(e.cfg.Preference[:], e.incarnation(e.leaderID).Slot) < rank {
		rank-- // the lost leader takes no turn
	}
	e.campaignAt = e.now + wait + e.timing.Stagger/4 + time.Duration(rank)*e.timing.Stagger
}

// yieldToCandidate gives a candidate that this node supports the time to win.
func (e *election) yieldToCandidate() {
	wait := roster.Slots*e.timing.Stagger + 2*e.disk.Sync + e.jitter(e.timing.Stagger)
	e.campaignAt = max(e.campaignAt, e.now+wait)
}

// follow does whatever is due on a node that does not lead.
func (e *election) follow(mayCampaign bool) {
	leaderAt := e.coordinator.leaderAt
	if e.leaderID != raft.None && e.due(leaderAt+e.silenceLimit()) {
		must(e.raft.ForgetLeader()) // or it would ignore every candidate
	}
	if mayCampaign && e.due(e.campaignAt) {
		retry := roster.Slots*e.timing.Stagger<<min(e.campaigns/2, 3) + 2*e.disk.Sync // a vote waits for a sync
		e.campaignAt, e.campaigns = e.now+retry+e.jitter(retry), e.campaigns+1
		// However far it has backed off, it tries once more before a roll call would stop it.
		last := leaderAt + e.timing.Deadlock - e.timing.Election + time.Duration(e.me.Slot)*e.timing.Stagger
		if e.now+roster.Slots*e.timing.Stagger+2*e.disk.Sync < last {
			e.campaignAt = min(e.campaignAt, last)
		}
		e.wakeAt(e.campaignAt)
		must(e.raft.Campaign())
	}
	// A node without a leader may have been retired, and greets everyone in order to be told.
	if e.due(leaderAt+e.silenceLimit()) && e.every(&e.nextHello, e.timing.Election) {
		e.greet(e.everyone()...)
	}
}
