package voter

import (
	"slices"
	"time"

	"example.com/muster/internal/pace"
	"example.com/muster/internal/roster"
	"example.com/muster/internal/voter/directory"
	"example.com/muster/internal/voter/flow"
)

// A leader is the state of a member for one term in which it leads. All of it
// may be lost without harm: the next leader works from the log alone.
type leader struct {
	*node
	queue  *queue
	rounds *rounds
	writer *logWriter
	term   uint64
	since  time.Duration // when it was elected
	// ready is set once it has applied an entry of its term, and so all earlier
	// ones. Until then it proposes nothing and judges no claim.
	ready bool
	// first is set with ready, if no earlier leader of this era has committed anything.
	first bool
	// outranked means that a follower has answered from a later term, which ends this one.
	outranked bool
	// epoch is the time on this process's clock at which log time would have
	// been zero, had log time never stood still.
	epoch time.Duration

	// beatAt is the last heartbeat, and busyAt the last time that there was work.
	beatAt, busyAt time.Duration
	idle           bool          // the last heartbeat told the followers that the next may be slow
	recentRounds   int           // begun since the last heartbeat
	heavyUntil     time.Duration // it does not call itself busy until then, after a Heavy request
	busyUntil      time.Duration // when it stops calling itself busy, unless more rounds begin
	nextHello      time.Duration

	// Handoffs: contest.go and handoff.go.
	contests   [roster.Slots]*contest
	nominees   [roster.Slots]nominee
	contested  [roster.Slots]bool // an incumbent has spoken since its slot was claimed, so the slot has had two live processes
	learners   [roster.Slots]learnerProgress
	disks      flow.DiskTimes
	refused    []RefusedCopy
	resealedAt map[roster.BootKey]time.Duration // by claimant; see resealedLately
	changing   bool                             // a configuration entry has been proposed, and not yet applied

	// Rounds: propose.go and outgoing.go.
	pacer         pace.Pacer
	dispatcher    *flow.Dispatcher
	catchUp       *flow.CatchUp
	stampedAt     time.Duration // when it last proposed an ordinary entry
	proposedLevel int           // the highest feature level that it has proposed
	entry         []byte        // scratch

	succession succession
}

// busyRounds is how many rounds between two heartbeats make a leader busy, so that its followers replace it sooner.
const busyRounds = 3

func newLeader(n *node, q *queue, r *rounds, w *logWriter, latency *latencySurvey) *leader {
	l := &leader{node: n, queue: q, rounds: r, writer: w, term: n.term, since: n.now, beatAt: n.now, busyAt: n.now}
	l.succession = succession{latency: latency, windowAt: n.now, lateness: r.lateness}
	l.dispatcher = flow.NewDispatcher(&n.flow, n.cfg.Preference, n.me.Slot, l.sendWithTurn)
	l.resealedAt = map[roster.BootKey]time.Duration{}
	l.catchUp = flow.NewCatchUp(&n.flow, l.sendNow)
	return l
}

// enterTerm runs before the first entry of this leader's term is applied.
func (l *leader) enterTerm() {
	l.ready, l.first = true, l.Applied.Term == l.me.Era
	l.epoch = l.now - l.Sessions.Now() - l.unstamped.elapsed(l.timing.LogTime)
}

func (l *leader) work() {
	l.dropHopelessTransfer()
	l.catchUp.Refill(l.now)
	if l.ready {
		l.unstamped.ledAt = l.now
		l.driveHandoffs()
		l.beginRounds()
	}
	if l.resigning() || l.writer.fallsBehind() {
		l.stepAside()
	}
	l.advanceComparison()
	period := l.beatPeriod()
	// A heartbeat that is nearly due goes with a round, which saves everyone a wake-up.
	if beatDue := l.beatAt + period; l.now == l.pacer.BeganAt() && l.now >= beatDue-min(l.timing.Pace*3/2, period/4) || l.due(beatDue) {
		l.heartbeat()
	}
}

func (l *leader) beatPeriod() time.Duration {
	if l.idle && l.quiet() {
		return idleBeats * l.timing.Heartbeat
	}
	return l.timing.Heartbeat
}

func (l *leader) quiet() bool { return l.now-l.busyAt >= l.timing.Idle }

// heartbeat ticks Raft, and reviews what may wait for that: how busy the group is, and who should lead it.
func (l *leader) heartbeat() {
	healthy := l.healthyVoters(l.retention.RecentIndex())
	l.beatAt, l.idle = l.now, l.quiet() && len(healthy) >= roster.Quorum
	// It stays busy for a while. A leader that is being cut off may lose its clients or
	// its quorum first, and must not then tell the last followers that hear it to wait longer.
	if l.recentRounds >= busyRounds {
		l.busyUntil = l.now + l.timing.Election
	}
	l.dispatcher.Busy, l.recentRounds = l.now < l.busyUntil && l.now >= l.heavyUntil, 0
	reachable := l.yieldIfUnreachable(healthy)
	if l.lacksAnOwner() {
		l.transferToOneOf(slices.DeleteFunc(slices.Clone(reachable), l.succession.latency.avoids))
	}
	l.yieldToPreferred(reachable)
	l.compareIfSlow()
	if l.dispatcher.Misranked(l.now) {
		l.rankFollowers()
	}
	l.greetOutsiders()
	l.raft.Tick()
}

// driveHandoffs takes the next step for every slot that is changing hands.
func (l *leader) driveHandoffs() {
	for slot := range l.Roster.Seats {
		if seat := &l.Roster.Seats[slot]; seat.Retired {
			// Even if the learner has died: four voters need three, as five do.
			l.propose(roster.Promote, seat.Learner, seat.Basis)
		}
	}
	for slot := range l.Roster.Seats {
		seat := &l.Roster.Seats[slot]
		if c := l.contests[slot]; c != nil && l.decideContest(c, seat) {
			l.contests[slot] = nil
		}
		if seat.Learner.Exists() && !seat.Retired {
			l.driveLearner(seat, &l.learners[slot])
		}
	}
}

// greetOutsiders says hello, at a slow pace, to every process that the roster lacks,
// and to the members of earlier eras. An older era that has a leader too would
// otherwise never meet this one, and would go on serving. A refused connection ends
// no greeting, since a firewall that refuses is just how a live era comes to be left behind.
func (l *leader) greetOutsiders() {
	if l.now < l.nextHello {
		return
	}
	l.nextHello = l.now + l.timing.Settle
	members := l.Roster.Processes()
	outsiders := slices.DeleteFunc(append(l.everyone(), l.Roster.Former...), func(p roster.Process) bool {
		return slices.ContainsFunc(members, func(member roster.Process) bool {
			return p.Boot == member.Boot || p.Boot == roster.BootKey{} && p.Addr == member.Addr
		})
	})
	if l.reachOf(l.self) != directory.ByName {
		outsiders = append(outsiders, roster.Process{Addr: l.self.Addr}) // whoever has taken its name
	}
	l.greet(outsiders...)
}
