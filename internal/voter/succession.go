package voter

import (
	"slices"

	"go.etcd.io/raft/v3"

	"example.com/muster/internal/roster"
)

// A leader gives way to a voter that is preferred to it, and to any other when it
// is resigning, is about to be retired, or has a disk that cannot keep up.

// favour hands leadership to a more preferred voter that has been healthy for
// a while. That spreads leaders over the hosts, and keeps routing hints right.
func (n *node) favour(healthy []roster.Incarnation) {
	l, settle := n.lead, n.timing.Settle
	if l.term == n.me.Era+1 {
		settle = 0 // whoever won an era's first election had merely installed first
	}
	switch {
	case !slices.Contains(healthy, n.me) || healthy[0] == n.me || n.roster.Seats[healthy[0].Slot].Learner.Exists():
		l.favourite = roster.Incarnation{}
	case healthy[0] != l.favourite:
		l.favourite, l.favouredAt = healthy[0], n.now
	case n.now-l.favouredAt >= settle:
		l.favouredAt = n.now + n.timing.Settle // should this fail
		n.handOver(l.favourite)
	}
}

// lagsBadly reports whether one append has taken long, and far longer than the
// other voters needed. If they are as slow, as when they share a disk, a new
// leader would be no better, and electing it would cost everyone more syncs.
func (n *node) lagsBadly() bool {
	const farLonger = 4
	j := &n.journal
	if j.writing == nil || n.applied.Index <= j.durable.Index {
		return false
	}
	if j.outrunAt == 0 {
		j.outrunAt = n.now
	}
	return j.stalled(n.now, max(n.timing.Election, farLonger*(j.outrunAt-j.writingAt)))
}

// stepAside hands leadership to the best other voter, if there is one. Writes stop
// until that has the whole log, so those that helped to commit the last entry come first.
func (n *node) stepAside() {
	for _, i := range append(n.healthyVoters(n.applied.Index), n.healthyVoters(n.retention.recentIndex())...) {
		if i != n.me {
			n.handOver(i)
			return
		}
	}
}

func (n *node) handOver(to roster.Incarnation) {
	if l := n.lead; n.due(l.handOverBy) {
		l.handOverBy, l.busyAt = n.now+(quorumCheckTicks+1)*n.timing.Heartbeat, n.now
		n.log.Info("handing leadership over", "to", to)
		n.hurry()
		n.raft.TransferLeader(to.RaftID())
	}
}

// handingOver reports whether this node has stepped down and has yet to hear from its successor.
func (n *node) handingOver() bool {
	return n.lead == nil && n.leader == raft.None && n.steppedDownAt > 0 && n.leaderAt <= n.steppedDownAt
}
