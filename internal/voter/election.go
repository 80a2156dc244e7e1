package voter

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/roster"
	"example.com/muster/internal/voter/flow"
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
	// turn is this node's turn to campaign if the leader has said that it is busy, and otherwise 0.
	turn int
	// losses counts the leaders that it has lately waited for in vain, the last of them at lostAt in lostTerm.
	losses   int
	lostAt   time.Duration
	lostTerm uint64

	campaignAt time.Duration
	// askedAt is when this node last asked for pre-votes after losing a busy leader.
	askedAt   time.Duration
	campaigns int // since the last leader
	nextHello time.Duration
	// terms counts those that have begun since the last leader, of which lastTerm is the latest.
	terms    int
	lastTerm uint64
}

// An idle group's heartbeats are idleBeats times slower, and its followers wait idleSilences times longer.
const idleBeats, idleSilences = 6, 3

func newElection(n *node, c *coordinator) *election {
	e := &election{node: n, coordinator: c, startedAt: n.now}
	e.campaignAfter(0)
	return e
}

// timeout is how long the leader may be silent before this node supports an election. That is what the leader has
// asked for, or longer while one leader after another is lost. The cause is then likely to be an overload, which every
// election makes worse. So from the second loss on the wait doubles each time it runs out, and it halves with each quiet period.
func (e *election) timeout() time.Duration {
	asked := e.silenceLimit()
	if e.turn > 0 {
		asked = e.timing.Suspect
	}
	earned := flow.Doubled(e.timing.Suspect, e.recentLosses()-1)
	return max(asked, min(earned, e.timing.Deadlock/3)) // a roll call must not come first
}

func (e *election) recentLosses() int {
	return max(e.losses-int(max(e.coordinator.leaderAt-e.lostAt, 0)/e.timing.Settle), 0)
}

// mostLosses keeps an overload from being remembered for much more than a minute.
const mostLosses = 6

// ranOut counts a wait that has run out, once for each term.
func (e *election) ranOut() {
	if e.term != e.lostTerm {
		e.losses, e.lostAt, e.lostTerm = min(e.recentLosses()+1, mostLosses), e.now, e.term
	}
}

// silenceLimit is how long the leader may be silent before this node takes part in a roll
// call. A busy leader does not shorten it, since a needless roll call costs far more than an election.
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
	e.campaigns, e.terms, e.turn = 0, 0, 0
	e.coordinator.sawLeader(e.silenceLimit())
}

func (e *election) hearLeader(r *Raft) {
	e.leaderIdle = r.Idle
	e.lead()
	e.turn = min(r.Turn, roster.Slots-1)
	e.campaignAfter(e.timeout())
}

func (e *election) lostLeader(wait time.Duration) {
	e.leaderIdle, e.turn = false, 0
	e.campaignAfter(wait)
}

// campaignAfter schedules a campaign. Voters that lose a leader together go in
// turn, so that they seldom split the vote. A busy leader gives the first turns to
// the followers with the longest logs. Otherwise they go in the order of preference.
func (e *election) campaignAfter(wait time.Duration) {
	if e.turn > 0 {
		e.campaignAt = e.now + wait + e.timing.Stagger/8 + time.Duration(e.turn-1)*e.timing.Stagger/2
		return
	}
	rank := slices.Index(e.cfg.Preference[:], e.me.Slot)
	if e.leaderID != raft.None && slices.Index(e.cfg.Preference[:], e.incarnation(e.leaderID).Slot) < rank {
		rank-- // the lost leader takes no turn
	}
	e.campaignAt = e.now + wait + e.timing.Stagger/4 + time.Duration(rank)*e.timing.Stagger
}

// standAgain has a leader campaign soon after it has learned of a later term, but of no
// successor. There may be none: if the leader ran again just after a candidate's pre-vote, the
// others have ignored that candidate, and still wait for the leader. If there is one, they ignore this node.
func (e *election) standAgain() { e.campaignAt = e.now + e.timing.Stagger/2 + 2*e.disk.Sync }

// hearCandidate stops waiting for a leader that asks for pre-votes itself, and so has stepped down.
func (e *election) hearCandidate(preVote *pb.Message) {
	if s := e.raft.BasicStatus(); preVote.GetFrom() == s.Lead && preVote.GetTerm() > s.GetTerm() {
		e.lostLeader(e.timeToWin())
		must(e.raft.ForgetLeader())
	}
}

// yieldToCandidate gives a candidate that this node supports the time to win.
func (e *election) yieldToCandidate() {
	e.campaignAt = max(e.campaignAt, e.now+e.timeToWin()+e.jitter(e.timing.Stagger))
}

// timeToWin is how long a candidate may need to collect its votes, each of which waits for a sync.
func (e *election) timeToWin() time.Duration {
	if e.hurries() {
		return 2*e.timing.Stagger + 2*e.disk.Sync
	}
	return roster.Slots*e.timing.Stagger + 2*e.disk.Sync
}

// hurries reports whether a busy leader has only just been lost.
func (e *election) hurries() bool {
	return e.turn > 0 && e.now < e.coordinator.leaderAt+e.silenceLimit()
}

// quickTerms is how many terms may end with no leader before that is put down to slow votes, and not to split ones.
const quickTerms = 3

// allowForSlowVotes gives each new term twice as long as the last to elect a leader. A vote
// waits for the voter's sync, which may be far slower than this node's, and the next term
// makes it void. So this wait has no ceiling. A term begins only when a quorum has
// granted a pre-vote, so a node that is merely cut off never lengthens it.
func (e *election) allowForSlowVotes() {
	if e.lastTerm, e.terms = e.term, e.terms+1; e.terms > quickTerms {
		wait := flow.Doubled(roster.Slots*e.timing.Stagger, e.terms-quickTerms)
		e.campaignAt = max(e.campaignAt, e.now+wait+e.jitter(wait))
	}
}

// follow does whatever is due on a node that does not lead.
func (e *election) follow(mayCampaign bool) {
	leaderAt := e.coordinator.leaderAt
	if e.leaderID != raft.None && e.due(leaderAt+e.timeout()) {
		must(e.raft.ForgetLeader()) // or it would ignore every candidate
		e.ranOut()
	}
	if e.term != e.lastTerm {
		e.allowForSlowVotes()
	}
	if mayCampaign && e.due(e.campaignAt) {
		e.campaign()
	}
	// A node without a leader may have been retired, and greets everyone in order to be told.
	if e.due(leaderAt+e.silenceLimit()) && e.due(e.nextHello) {
		e.nextHello = e.now + e.timing.Election
		e.greet(e.everyone()...)
	}
}

func (e *election) campaign() {
	leaderAt := e.coordinator.leaderAt
	retry := roster.Slots*e.timing.Stagger<<min(e.campaigns/2, 3) + 2*e.disk.Sync // a vote waits for a sync
	if e.hurries() {
		// The others may have longer timeouts than this node, and ignore it until those
		// end. So it soon asks again, unless it has won the pre-vote and is awaiting votes.
		// If those do not come, the vote was split. With two voters lost, any two candidates split it.
		awaitsVotes := e.raft.BasicStatus().RaftState == raft.StateCandidate && e.now < e.askedAt+e.timeToWin()
		if e.campaignAt = e.now + e.timing.Stagger; !awaitsVotes {
			e.askedAt = e.now
			must(e.raft.Campaign())
		}
		return
	}
	e.campaignAt, e.campaigns = e.now+retry+e.jitter(retry), e.campaigns+1
	// However far it has backed off, it tries once more before a roll call would stop it.
	last := leaderAt + e.timing.Deadlock - e.timing.Election + time.Duration(e.me.Slot)*e.timing.Stagger
	if e.now+roster.Slots*e.timing.Stagger+2*e.disk.Sync < last {
		e.campaignAt = min(e.campaignAt, last)
	}
	must(e.raft.Campaign())
}
