package voter

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"

	"example.com/muster/internal/roster"
	"example.com/muster/internal/voter/directory"
)

// succession is a leader's state for transferring leadership. It gives way to a
// voter that is preferred to it, and to any other when it is shutting down, is
// about to be retired, cannot be reached by clients, or is much slower than another would be.
type succession struct {
	// transferBy is when the last transfer is taken to have failed.
	transferBy time.Duration
	// preferred is the voter that should lead instead, and has been healthy since preferredAt.
	preferred   roster.Incarnation
	preferredAt time.Duration
	// reach is what the followers say of this leader's name.
	reach directory.ReachReports

	latency *latencySurvey
	// compareBy is when the latency survey under way ends, or 0. returning means
	// that it is to show whether preferred may lead.
	compareBy, nextComparison time.Duration
	returning                 bool
	// confirmAt is when to repeat a comparison that this leader has lost, or 0. confirming is set during the repeat.
	confirmAt  time.Duration
	confirming bool
	// lateness is that of the member's rounds at windowAt.
	lateness, windowAt time.Duration
}

// yieldToPreferred hands leadership to a more preferred voter that has been healthy
// for a while. That spreads leaders over the hosts, and keeps routing hints right.
func (l *leader) yieldToPreferred(healthy []roster.Incarnation) {
	s := &l.succession
	healthy = slices.DeleteFunc(healthy, func(i roster.Incarnation) bool { return i != l.me && s.latency.avoids(i) })
	switch {
	case l.quorumIsSlow() || !slices.Contains(healthy, l.me) || healthy[0] == l.me || l.Roster.Seats[healthy[0].Slot].Learner.Exists():
		s.preferred = roster.Incarnation{}
	case healthy[0] != s.preferred:
		s.preferred, s.preferredAt = healthy[0], l.now
	case l.now < s.preferredAt:
	case l.term == l.me.Era+1: // whoever won an era's first election had merely installed first
		s.preferredAt = l.now + l.timing.Settle // in case this transfer fails
		l.transferTo(s.preferred)
	case l.now-s.preferredAt >= l.timing.Settle-l.comparisonTime():
		s.preferredAt, s.returning = l.now+l.timing.Settle, true
		l.beginComparison()
	}
}

// quorumIsSlow reports whether commits wait for a far slower disk than this leader's.
// An election would wait for it too, and several times over, so a preference is not worth one.
func (l *leader) quorumIsSlow() bool {
	return !l.ready || l.rounds.entryTook > l.timing.Election+3*l.disk.Sync
}

// comparisonTime is how long rounds must be late before the voters are compared, and how long that takes.
func (l *leader) comparisonTime() time.Duration { return 20 * l.timing.Heartbeat }

// compareIfSlow begins a comparison if rounds have lately been late for a twentieth of the time.
func (l *leader) compareIfSlow() {
	if s := &l.succession; s.confirmAt != 0 && l.now >= s.confirmAt {
		s.confirmAt, s.confirming = 0, true
		l.beginComparison()
	}
	if s := &l.succession; l.now-s.windowAt >= l.comparisonTime() {
		if 20*(l.rounds.lateness-s.lateness) >= l.now-s.windowAt && l.now >= s.nextComparison {
			l.beginComparison()
		}
		s.lateness, s.windowAt = l.rounds.lateness, l.now
	}
}

func (l *leader) beginComparison() {
	s := &l.succession
	s.compareBy, s.nextComparison = l.now+l.comparisonTime(), l.now+l.timing.Settle/2
	s.latency.runUntil(s.compareBy)
}

// endComparison hands leadership to a voter that would be much faster, or to the
// preferred one unless that would be slower. The first test has the wider margin,
// so leadership does not pass back and forth when many machines are slow.
func (l *leader) endComparison() {
	s := &l.succession
	if s.compareBy == 0 || !l.due(s.compareBy) {
		return
	}
	table, returning := &s.latency.table, s.returning && s.preferred != roster.Incarnation{}
	confirming := s.confirming
	s.compareBy, s.returning, s.confirming = 0, false, false
	for _, i := range l.healthyVoters(l.retention.RecentIndex()) {
		reachable := l.reachOf(l.Roster.Seats[i.Slot].Voter.Process) != directory.Unreachable
		if reachable && !s.latency.avoids(i) && table.Slower(l.me.Slot, i.Slot, 3, l.timing.Slow) {
			if !confirming { // on a crowded machine any process can have one bad second
				s.confirmAt = l.now + 6*l.timing.Heartbeat // by then the followers' samples begin afresh
				return
			}
			l.log.Warn("another voter would lead much faster", "own_cost", table.Cost(l.me.Slot), "its_cost", table.Cost(i.Slot))
			s.latency.pingAll(&Ping{Slow: true})
			l.transferTo(i)
			return
		}
	}
	if returning && !table.Slower(s.preferred.Slot, l.me.Slot, 2, l.timing.Slow/2) {
		l.transferTo(s.preferred)
	} else if returning {
		s.latency.avoid(s.preferred)
	}
}

func (l *leader) recordReach(slot int, reach directory.Reach) {
	report := &l.succession.reach[slot]
	report.Reach, report.Until = reach, l.now+l.timing.Settle
}

func (l *leader) reachOf(p roster.Process) directory.Reach {
	if p.Boot == l.self.Boot {
		return l.succession.reach.Reach(l.now)
	}
	return l.known.Names.Reach(p)
}

// yieldIfUnreachable hands leadership over if clients cannot get to this
// process. It returns those of the healthy voters that they can get to.
func (l *leader) yieldIfUnreachable(healthy []roster.Incarnation) []roster.Incarnation {
	reachable := slices.DeleteFunc(healthy, func(i roster.Incarnation) bool {
		return l.reachOf(l.Roster.Seats[i.Slot].Voter.Process) == directory.Unreachable
	})
	if l.reachOf(l.self) == directory.Unreachable {
		if i := slices.IndexFunc(reachable, func(i roster.Incarnation) bool { return l.known.Names.Checked(i.Slot) }); i >= 0 {
			l.transferTo(reachable[i])
		}
	}
	return reachable
}

// stepAside hands leadership to the best other voter, if there is one. Writes stop until
// that voter has the whole log, so those that helped to commit the last entry come first.
func (l *leader) stepAside() {
	for _, i := range append(l.healthyVoters(l.Applied.Index), l.healthyVoters(l.retention.RecentIndex())...) {
		if i != l.me {
			l.transferTo(i)
			return
		}
	}
}

func (l *leader) transferTo(to roster.Incarnation) {
	if s := &l.succession; l.due(s.transferBy) {
		s.transferBy, l.busyAt = l.now+(quorumCheckTicks+1)*l.timing.Heartbeat, l.now
		l.log.Info("handing leadership over", "to", to)
		l.dispatcher.Hurry(l.now)
		l.raft.TransferLeader(to.RaftID())
	}
}

// transferring reports whether Raft is dropping proposals for the sake of a transfer.
func (l *leader) transferring() bool {
	return l.succession.transferBy != 0 && l.raft.BasicStatus().LeadTransferee != raft.None
}
