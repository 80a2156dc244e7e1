package timers

import (
	"cmp"
	"slices"
	"time"
)

// An Election decides when a member campaigns. Raft decides who wins.
//
// Raft's own timers are not used, so that an idle follower never wakes, a closed
// connection can start an election at once, and a simulation controls all randomness.
type Election struct {
	*Outage
	slot       int
	preference *[]int
	startedAt  time.Duration
	// Leader is the slot that Raft takes to be leading, or NoLeader.
	Leader int

	leaderIdle bool // the leader has said that its heartbeats will be slow
	turn       int  // this member's turn to campaign if the leader has said that it is busy, and otherwise 0
	// losses counts the leaders that were lately lost, itself among them, the last at lostAt in lostTerm.
	losses   int
	lostAt   time.Duration
	lostTerm uint64
	// rhythm was last learned from the leader of heardTerm.
	rhythm    rhythm
	heardTerm uint64

	campaignAt time.Duration
	askedAt    time.Duration // when it first asked for pre-votes in this term, or 0
	yielded    bool          // since it last asked, it has supported a candidate that is preferred to it
	// campaigns and terms count those since the last leader. lastTerm is the latest term.
	campaigns, terms int
	lastTerm         uint64
}

// NoLeader is the Leader of a member that knows of none.
const NoLeader = -1

// NewElection returns that of a new member.
func (o *Outage) NewElection(slot int, preference *[]int) *Election {
	e := &Election{Outage: o, slot: slot, preference: preference, startedAt: o.Now, Leader: NoLeader}
	e.rhythm.doubt(o.Timing.Settle)
	e.campaignAfter(0)
	return e
}

// timeout is how long the leader may be silent before this member campaigns.
func (e *Election) timeout() time.Duration {
	return e.patience(e.rhythm.wait(&e.Timing) + e.lag())
}

// patience is ifBusy for a busy leader and otherwise what the leader has asked for, or longer while one leader after another
// is lost. The cause is then likely to be an overload, which every election makes worse. So from the second loss on the wait doubles.
func (e *Election) patience(ifBusy time.Duration) time.Duration {
	asked := e.silenceLimit()
	if e.turn > 0 {
		asked = min(ifBusy, e.Timing.Suspect)
	}
	if e.recentLosses() < 2 {
		return asked
	}
	earned := doubled(e.Timing.Suspect, e.recentLosses()-1)
	return max(asked, min(earned, e.Timing.Deadlock/3)) // a roll call must not come first
}

func (e *Election) prompt() bool { return e.turn < e.Shape.Quorum() }

// lag is how much longer than a prompt follower this one may hear nothing from a healthy leader.
func (e *Election) lag() time.Duration {
	if e.prompt() {
		return 0
	}
	return e.Timing.Lag
}

// Supports reports whether the leader has been silent for long enough to back a candidate. A follower that is not
// prompt does so sooner than it would campaign, since the prompt ones are no quorum by themselves.
func (e *Election) Supports() bool {
	return e.Now >= e.leaderAt+e.patience(max(e.rhythm.wait(&e.Timing), e.Timing.Promised(e.prompt())))
}

func (e *Election) recentLosses() int {
	return max(e.losses-int(max(e.leaderAt-e.lostAt, 0)/max(e.Timing.Forgive, 1)), 0)
}

// TimedOut reports whether the leader has been silent for too long.
func (e *Election) TimedOut() bool { return e.Now >= e.leaderAt+e.timeout() }

// Woke takes note of a turn. If that comes late, the whole machine may have stalled, and the leader has had no chance to speak.
func (e *Election) Woke() {
	wait := e.timeout()
	if e.Leader != NoLeader && e.turn > 0 && wait < e.Timing.Suspect && e.Now > e.leaderAt+wait+e.Timing.Stagger/4 {
		e.rhythm.add(&e.Timing, e.Now-e.leaderAt, e.lag())
		e.campaignAt = max(e.campaignAt, e.campaignAt+e.timeout()-wait)
	}
}

// GaveUp counts a lost leader, once for each term. An overload is remembered for about a minute at most.
func (e *Election) GaveUp(term uint64) {
	const mostLosses = 6
	if term != e.lostTerm {
		e.losses, e.lostAt, e.lostTerm = min(e.recentLosses()+1, mostLosses), e.Now, term
		e.rhythm.doubt(e.Timing.Settle)
	}
}

// Regret records that an election was needless. These machines have stalls that their rhythm does not foretell.
func (e *Election) Regret() { e.rhythm.doubt(regretSettles * e.Timing.Settle) }

// silenceLimit is how long the leader may be silent before this member takes part in a roll
// call. A busy leader does not shorten it, since a needless roll call costs far more than an election.
func (e *Election) silenceLimit() time.Duration {
	if e.leaderIdle {
		return idleSilences * e.Timing.Election
	}
	return e.Timing.Election
}

// Leaderless reports whether this process has gone long without a leader.
func (e *Election) Leaderless() bool { return e.Now >= e.leaderAt+e.silenceLimit() }

// HeardLeader reports whether this member has lately had a leader.
func (e *Election) HeardLeader() bool {
	return e.leaderAt > e.startedAt && !e.Leaderless() && e.campaigns <= 1
}

// Leads records that there is a leader, which may be this member.
func (e *Election) Leads() {
	e.campaigns, e.terms, e.turn, e.askedAt = 0, 0, 0, 0
	e.sawLeader(e.silenceLimit())
}

// Heard records a message of the leader's.
func (e *Election) Heard(term uint64, idle bool, turn int) {
	if e.turn > 0 && term == e.heardTerm {
		e.rhythm.add(&e.Timing, e.Now-e.leaderAt, e.lag())
	}
	e.leaderIdle, e.heardTerm = idle, term
	e.Leads()
	e.turn = min(turn, e.Shape.Slots()-1)
	e.campaignAfter(e.timeout())
}

// LeaderDied campaigns at once, in the turn that a busy leader has given. If the leader is alive after all, PreVote keeps that from disturbing anyone.
func (e *Election) LeaderDied() {
	e.campaignAfter(0)
	e.leaderIdle, e.turn = false, 0
}

// LeaderCampaigns gives a leader that has stepped down the time to win again.
func (e *Election) LeaderCampaigns() { e.lostLeader(e.timeToWin()) }

// SteppedDown records the end of this member's term. If it has learned of a later term but of no successor,
// there may be none: when a leader runs again just after a candidate's pre-vote, the others ignore that
// candidate, and still wait for the leader. So it campaigns soon. If there is one, they ignore this member.
// It allows nothing for a slow disk, since its latest sync may have spanned the stall that deposed it.
func (e *Election) SteppedDown(outranked bool) {
	e.lostLeader(e.Timing.Election)
	if outranked && e.Leader == NoLeader {
		e.campaignAt = e.Now + e.Timing.Stagger/2
	}
}

// Founded lets the preferred voter win an era's first election, since all five have just answered.
// Any other would hand over to it, and both changes would be announced to the whole fleet.
func (e *Election) Founded() {
	if e.slot != (*e.preference)[0] {
		e.campaignAfter(e.Disk.slack())
	}
}

func (e *Election) lostLeader(wait time.Duration) {
	e.leaderIdle, e.turn = false, 0
	e.campaignAfter(wait)
}

// campaignAfter has voters that lose a leader together go in turn, so that they seldom split the vote. A busy
// leader gives the first turns to the followers with the longest logs. Otherwise they go in the order of preference.
func (e *Election) campaignAfter(wait time.Duration) {
	if e.turn > 0 {
		e.campaignAt = e.Now + wait + e.Timing.Stagger/8 + time.Duration(e.turn-1)*e.Timing.Stagger/2
		return
	}
	rank := e.rank(e.slot)
	if e.Leader != NoLeader && e.rank(e.Leader) < rank {
		rank-- // the lost leader takes no turn
	}
	e.campaignAt = e.Now + wait + e.Timing.Stagger/4 + time.Duration(rank)*e.Timing.Stagger
}

// Voted gives a candidate that this member supports the time to win.
func (e *Election) Voted(slot int) {
	e.campaignAt = max(e.campaignAt, e.Now+e.timeToWin()+e.jitter(e.Timing.Stagger))
	e.yielded = e.yielded || e.rank(slot) < e.rank(e.slot)
}

// Yielded reports whether to ignore the pre-votes that this member has asked for. On a network that is slower
// than the turns, two members support each other, and would then split the vote. So only the preferred one goes on.
func (e *Election) Yielded() bool { return e.yielded }

func (e *Election) rank(slot int) int { return slices.Index(*e.preference, slot) }

// timeToWin is how long a candidate may need to collect its votes, each of which waits for a sync.
func (e *Election) timeToWin() time.Duration {
	if e.hurries() {
		return 2*e.Timing.Stagger + 2*e.Disk.Sync
	}
	return e.allTurns() + 2*e.Disk.Sync
}

// allTurns is the time in which every slot has had a turn to campaign.
func (e *Election) allTurns() time.Duration { return time.Duration(e.Shape.Slots()) * e.Timing.Stagger }

// hurries reports whether a busy leader has only just been lost.
func (e *Election) hurries() bool { return e.turn > 0 && !e.Leaderless() }

// SeeTerm gives each term after the first few twice as long as the last to elect a leader. A vote waits for the
// voter's sync, which may be far slower than this member's, and the next term makes it void. So this wait has no
// ceiling. A term begins only when a quorum has granted a pre-vote, so a member that is cut off never lengthens it.
// The member that began the term also allows its votes twice the time that its pre-votes took.
func (e *Election) SeeTerm(term uint64, isCandidate func() bool) {
	const quickTerms = 3
	if term == e.lastTerm {
		return
	}
	if e.askedAt != 0 && isCandidate() {
		e.campaignAt = max(e.campaignAt, e.Now+e.timeToWin()+2*min(e.Now-e.askedAt, e.Timing.Election))
	}
	e.lastTerm, e.terms, e.askedAt = term, e.terms+1, 0
	if e.terms > quickTerms {
		wait := doubled(e.allTurns(), e.terms-quickTerms)
		e.campaignAt = max(e.campaignAt, e.Now+wait+e.jitter(wait))
	}
}

// Campaign calls campaign if that is due.
func (e *Election) Campaign(campaign func()) {
	if e.Now < e.campaignAt {
		return
	}
	if e.hurries() {
		// The others may have longer timeouts, and ignore this member until those end. So it soon asks again.
		e.campaignAt = e.Now + e.Timing.Stagger
	} else {
		retry := e.allTurns()<<min(e.campaigns/2, 3) + 2*e.Disk.Sync
		e.campaignAt, e.campaigns = e.Now+retry+e.jitter(retry), e.campaigns+1
		// However far it has backed off, it tries once more before a roll call would stop it.
		last := e.leaderAt + e.Timing.Deadlock - e.Timing.Election + time.Duration(e.slot)*e.Timing.Stagger
		if e.Now+e.timeToWin() < last {
			e.campaignAt = min(e.campaignAt, last)
		}
	}
	e.askedAt, e.yielded = cmp.Or(e.askedAt, e.Now), false
	campaign()
}

// SetAlarm asks for the turns that a follower needs.
func (e *Election) SetAlarm(a *Alarm) {
	a.By(e.leaderAt+e.timeout(), e.campaignAt)
	a.PollIf(e.Leader == NoLeader || !e.HeardLeader())
}
