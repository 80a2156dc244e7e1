package voter

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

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
	if n == nil {
		return false
	}
	heardLately := v.leaderAt > n.startedAt && v.now-v.leaderAt < v.silenceLimit()
	return n.lead != nil || heardLately && n.election.campaigns <= 1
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
	old := roster.FromRaftID(n.me.Era, n.leader)
	if n.leader != raft.None && slices.Index(n.cfg.Preference[:], old.Slot) < rank {
		rank-- // the lost leader takes no turn
	}
	n.election.campaignAt = n.now + wait + n.timing.Stagger/4 + time.Duration(rank)*n.timing.Stagger
}

// yieldToCandidate gives a candidate that this node supports the time to win.
func (n *node) yieldToCandidate() {
	wait := roster.Slots*n.timing.Stagger + 2*n.gauge.sync + n.jitter(n.timing.Stagger)
	n.election.campaignAt = max(n.election.campaignAt, n.now+wait)
}

// follow does whatever is due on a node that does not lead.
func (n *node) follow() {
	e := &n.election
	if n.leader != raft.None && n.due(n.leaderAt+n.silenceLimit()) {
		must(n.raft.ForgetLeader()) // or it would ignore every candidate
	}
	eligible := n.standing() == roster.Seated && !n.journal.installing() && n.resignBy == 0
	if eligible && n.due(e.campaignAt) {
		retry := roster.Slots*n.timing.Stagger<<min(e.campaigns/2, 3) + 2*n.gauge.sync // a vote waits for a sync
		e.campaignAt, e.campaigns = n.now+retry+n.jitter(retry), e.campaigns+1
		// However far it has backed off, it tries once more before a roll call would stop it.
		last := n.leaderAt + n.timing.Deadlock - n.timing.Election + time.Duration(n.me.Slot)*n.timing.Stagger
		if n.now+roster.Slots*n.timing.Stagger+2*n.gauge.sync < last {
			e.campaignAt = min(e.campaignAt, last)
		}
		n.wakeAt(e.campaignAt)
		must(n.raft.Campaign())
	}
	if n.due(n.leaderAt+n.silenceLimit()) && n.every(&e.nextHello, n.timing.Election) {
		n.greet(n.everyone()...)
	}
}

// Disconnected reports that a peer has closed its last link. If that was the
// leader it has most likely died, and there is no need to wait out its
// silence. If not, PreVote keeps the mistake from disturbing anyone.
func (v *Voter) Disconnected(now time.Duration, boot roster.BootKey) {
	v.now = now
	v.part(boot)
	v.probeAfterHangUp(boot)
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
