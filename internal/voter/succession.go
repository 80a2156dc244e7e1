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
// about to be retired, cannot be reached by clients, or has a disk that cannot keep up.
type succession struct {
	// transferBy is when the last transfer is taken to have failed.
	transferBy time.Duration
	// preferred is the voter that should lead instead, and has been healthy since preferredAt.
	preferred   roster.Incarnation
	preferredAt time.Duration
	// reach is what the followers say of this leader's name.
	reach directory.ReachReports
}

// yieldToPreferred hands leadership to a more preferred voter that has been healthy
// for a while. That spreads leaders over the hosts, and keeps routing hints right.
func (l *leader) yieldToPreferred(healthy []roster.Incarnation) {
	s, settle := &l.succession, l.timing.Settle
	if l.term == l.me.Era+1 {
		settle = 0 // whoever won an era's first election had merely installed first
	}
	switch {
	case !slices.Contains(healthy, l.me) || healthy[0] == l.me || l.Roster.Seats[healthy[0].Slot].Learner.Exists():
		s.preferred = roster.Incarnation{}
	case healthy[0] != s.preferred:
		s.preferred, s.preferredAt = healthy[0], l.now
	case l.now-s.preferredAt >= settle:
		s.preferredAt = l.now + l.timing.Settle // in case this transfer fails
		l.transferTo(s.preferred)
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
