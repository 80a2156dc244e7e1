package voter

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"example.com/muster/internal/roster"
)

// healthyVoters returns the voters that have stored an index and still
// answer, this one included, in the order of preference.
func (l *leader) healthyVoters(index uint64) (healthy []roster.Incarnation) {
	timeout := l.timing.Election
	if l.idle {
		timeout += idleBeats * l.timing.Heartbeat
	}
	for _, slot := range l.cfg.Preference {
		seat := &l.Roster.Seats[slot]
		i := l.Roster.Incarnation(seat.Voter)
		if seat.Retired || l.match(i) < index || l.departed(seat.Voter) {
			continue
		}
		if c := l.contact(i); i == l.me || !c.disconnected && l.now-c.heardAt < timeout {
			healthy = append(healthy, i)
		}
	}
	return healthy
}

// keepsUp reports whether an incarnation has stored what was applied a moment ago.
func (l *leader) keepsUp(i roster.Incarnation) bool { return l.match(i) >= l.retention.RecentIndex() }

// compact drops from memory the applied entries that no follower is likely to need. l is nil on a follower.
func compact(n *node, l *leader) {
	if !n.retention.Advance(&n.flow, n.now, n.Applied.Index) {
		return
	}
	needed := n.Applied.Index
	if l != nil {
		n.retention.StoredByAll, needed, n.retention.Installing = l.leastStored()
	}
	// Followers keep entries for a missing voter too, since any of them may lead when it returns.
	missing := n.retention.StoredByAll < n.retention.RecentIndex() || l != nil && len(l.healthyVoters(0)) < roster.Slots
	cut := n.retention.Cut(&n.flow, n.now, missing, needed, n.Sessions.Bytes())
	if first, _ := n.entries.FirstIndex(); cut >= first {
		must(n.entries.Compact(cut))
	}
}

// leastStored returns how much of the log every member has stored, and the index after which some
// follower needs it that still answers, or that is restarting. For installing, see [flow.Retention].
func (l *leader) leastStored() (byAll, needed uint64, installing bool) {
	byAll, needed = l.Applied.Index, l.Applied.Index
	l.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		byAll = min(byAll, p.Match)
		i := l.incarnation(id)
		seat := &l.Roster.Seats[i.Slot]
		switch {
		case i == l.me:
		case i.Generation == seat.Voter.Generation && seat.Basis == roster.Restart && p.Match > 0:
			needed = min(needed, p.Match) // the learner, which is silent while it reads this voter's log, goes on from there
		case l.now-l.heardAt(i) >= l.timing.Retention:
		case p.State == tracker.StateReplicate:
			needed = min(needed, p.Match)
		default:
			needed, installing = min(needed, p.Next-1), true
		}
	})
	return byAll, needed, installing
}
