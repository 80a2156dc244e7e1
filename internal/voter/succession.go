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
// about to be retired, cannot be reached by clients, lacks an owner, or is much slower than another would be.
type succession struct {
	// transferBy is when the last transfer is taken to have failed.
	transferBy time.Duration
	// preferred is the voter that should lead instead, and has been healthy since preferredAt.
	preferred   roster.Incarnation
	preferredAt time.Duration
	// reach is what the followers say of this leader's name.
	reach directory.ReachReports

	latency    *latencySurvey
	comparison comparison
	// nextComparison is the earliest time at which late rounds begin another.
	nextComparison time.Duration
	// lateness is that of the member's rounds at windowAt.
	lateness, windowAt time.Duration
}

// A comparison is the leader's use of the latency survey. It is in a step until a time.
type comparison struct {
	step  comparisonStep
	until time.Duration
}

type comparisonStep int

const (
	notComparing comparisonStep = iota
	// measuringSlow follows late rounds, and measuringReturn is to show whether the preferred voter may lead.
	measuringSlow
	measuringReturn
	// A leader that has lost either pauses, and then measures again, since on a
	// crowded machine any process can have one bad second.
	pausing
	measuringAgain
)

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
	case l.first && healthy[0].Slot != l.cfg.Preference[0] && l.now < l.since+l.timing.Election:
		// The most preferred voter may only be a moment behind, and one handover is better than two.
	case l.first: // whoever won an era's first election had merely installed first
		s.preferredAt = l.now + l.timing.Settle // in case this transfer fails
		l.transferTo(s.preferred)
	case l.now-s.preferredAt >= l.timing.Settle-l.comparisonTime() && s.comparison.step == notComparing:
		s.preferredAt = l.now + l.timing.Settle
		l.measure(measuringReturn)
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
	if s := &l.succession; l.now-s.windowAt >= l.comparisonTime() {
		slow := 20*(l.rounds.lateness-s.lateness) >= l.now-s.windowAt
		if slow && l.now >= s.nextComparison && s.comparison.step == notComparing {
			l.measure(measuringSlow)
		}
		s.lateness, s.windowAt = l.rounds.lateness, l.now
	}
}

func (l *leader) measure(step comparisonStep) {
	s := &l.succession
	s.comparison, s.nextComparison = comparison{step, l.now + l.comparisonTime()}, l.now+l.timing.Settle/2
	s.latency.runUntil(s.comparison.until)
}

// advanceComparison ends a step whose time is over. It hands leadership to a voter that
// would be much faster, or to the preferred one unless that would be slower. The first test
// has the wider margin, so leadership does not pass back and forth when many machines are slow.
func (l *leader) advanceComparison() {
	s := &l.succession
	step, table := s.comparison.step, &s.latency.table
	if step == notComparing || !l.due(s.comparison.until) {
		return
	}
	s.comparison = comparison{}
	switch faster, lost := l.muchFasterVoter(); {
	case step == pausing:
		l.measure(measuringAgain)
	case lost && step != measuringAgain:
		s.comparison = comparison{pausing, l.now + 6*l.timing.Heartbeat} // by then the followers' samples begin afresh
	case lost:
		l.log.Warn("another voter would lead much faster", "own_cost", table.Cost(l.me.Slot), "its_cost", table.Cost(faster.Slot))
		s.latency.pingAll(&Ping{Slow: true})
		l.transferTo(faster)
	case step != measuringReturn || s.preferred == roster.Incarnation{}:
	case table.Slower(s.preferred.Slot, l.me.Slot, 2, l.timing.Slow/2) || table.SyncsTooSlowly(s.preferred.Slot):
		s.latency.avoid(s.preferred)
	default:
		l.transferTo(s.preferred)
	}
}

// muchFasterVoter returns the most preferred voter to which this leader has lost the last measurement.
func (l *leader) muchFasterVoter() (roster.Incarnation, bool) {
	latency := l.succession.latency
	for _, i := range l.healthyVoters(l.retention.RecentIndex()) {
		if !l.unreachable(i) && !latency.avoids(i) && latency.table.Slower(l.me.Slot, i.Slot, 3, l.timing.Slow) {
			return i, true
		}
	}
	return roster.Incarnation{}, false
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

// unreachable reports whether clients are known to have no way to a voter.
func (l *leader) unreachable(i roster.Incarnation) bool {
	return l.reachOf(l.Roster.Seats[i.Slot].Voter.Process) == directory.Unreachable
}

// yieldIfUnreachable hands leadership over if clients cannot get to this
// process. It returns those of the healthy voters that they can get to.
func (l *leader) yieldIfUnreachable(healthy []roster.Incarnation) []roster.Incarnation {
	reachable := slices.DeleteFunc(healthy, l.unreachable)
	if l.reachOf(l.self) == directory.Unreachable {
		unchecked := func(i roster.Incarnation) bool { return !l.known.Names.Checked(i.Slot) }
		l.transferToOneOf(slices.DeleteFunc(slices.Clone(reachable), unchecked))
	}
	return reachable
}

// lacksAnOwner reports whether the group has given hash slots to one that this process does not know,
// as when its host has missed a resize. As leader it could neither redirect their clients nor send their parcel.
func (n *node) lacksAnOwner() bool {
	o := n.Sessions.Ownership()
	return o != nil && n.cfg.Groups != nil && o.Map.Groups() > n.cfg.Groups()
}

// declineToLead asks the others not to hand leadership to this member while it lacks an owner. It may still campaign.
func (m *member) declineToLead() {
	if m.now >= m.nextDecline && m.lacksAnOwner() {
		m.nextDecline = m.now + m.timing.Election
		m.latency.pingAll(&Ping{Slow: true})
	}
}

// stepAside hands leadership to the best other voter, if there is one. Writes stop until
// that voter has the whole log, so those that helped to commit the last entry come first.
func (l *leader) stepAside() {
	l.transferToOneOf(append(l.healthyVoters(l.Applied.Index), l.healthyVoters(l.retention.RecentIndex())...))
}

// transferToOneOf hands leadership to the first of the other voters that would keep it, or else to the first.
// One that clients cannot reach, or that is about to be retired, would pass it on, and perhaps straight back.
func (l *leader) transferToOneOf(voters []roster.Incarnation) {
	voters = slices.DeleteFunc(voters, func(i roster.Incarnation) bool { return i == l.me })
	wouldKeep := func(i roster.Incarnation) bool { return !l.unreachable(i) && !l.Roster.Seats[i.Slot].Learner.Exists() }
	if len(voters) > 0 {
		l.transferTo(voters[max(slices.IndexFunc(voters, wouldKeep), 0)])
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

// dropHopelessTransfer gives up on a voter that has gone since it was chosen, as when two
// are shut down together. Writes would otherwise wait for the whole of Raft's timeout.
func (l *leader) dropHopelessTransfer() {
	if !l.transferring() {
		return
	}
	if c := l.contact(l.incarnation(l.raft.BasicStatus().LeadTransferee)); c.resigned || c.disconnected {
		l.raft.TransferLeader(l.me.RaftID()) // which only cancels the other
		l.succession.transferBy = l.now
	}
}

// transferring reports whether Raft is dropping proposals for the sake of a transfer.
func (l *leader) transferring() bool {
	return l.succession.transferBy != 0 && l.raft.BasicStatus().LeadTransferee != raft.None
}
