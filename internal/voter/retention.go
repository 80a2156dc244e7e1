package voter

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"example.com/muster/internal/roster"
)

// retention decides which applied entries stay in memory. A voter that needs
// an older one is sent a snapshot.
type retention struct {
	// applied is the size of all the entries ever applied.
	applied int64
	marks   []mark  // oldest first
	recent  [3]mark // a Timing.Retry or more apart, oldest first
	// everywhere is an index that every member has stored, as far as the leader
	// knows. Only one that restarts on an older disk will need it again.
	everywhere uint64
}

// absentRetention is how many times longer a leader keeps entries while a
// voter is missing, so that one which is restarting needs no snapshot.
const absentRetention = 5

// A mark is a place at which the log may be cut.
type mark struct {
	index   uint64
	at      time.Duration
	applied int64
}

// recentIndex returns an index that was applied a moment ago. A voter that
// has stored it is keeping up.
func (r *retention) recentIndex() uint64 { return r.recent[0].index }

// compact drops entries that are old and that no follower is waiting for, or
// that are over a limit.
func (n *node) compact() {
	r := &n.retention
	here := mark{index: n.applied.Index, at: n.now, applied: r.applied}
	if n.now-r.recent[2].at >= n.timing.Retry {
		r.recent = [...]mark{r.recent[1], r.recent[2], here}
	} else if len(r.marks) > 0 && r.applied-r.marks[len(r.marks)-1].applied < n.limits.Spare/2 {
		return
	}
	r.marks = append(r.marks, here)
	needed, keep := n.oldestNeeded(), n.timing.Retention
	if n.lead != nil {
		r.everywhere = n.leastMatch()
		if len(n.healthyVoters(0)) < roster.Slots {
			keep *= absentRetention
		}
	}
	var cut uint64
	for ; len(r.marks) > 1; r.marks = r.marks[1:] {
		m, limit := r.marks[0], n.limits.Retained
		if m.index <= r.everywhere {
			limit = min(limit, n.limits.Spare)
		}
		if size := r.applied - m.applied; m.index > needed {
			// A follower that is sent a snapshot needs all that was written meanwhile.
			if size <= max(limit, min(2*n.sessions.Bytes(), n.limits.RetainedForCatchUp)) {
				break
			}
		} else if size <= limit && n.now-m.at < keep {
			break
		}
		cut = m.index
	}
	if first, _ := n.entries.FirstIndex(); cut >= first {
		must(n.entries.Compact(cut))
	}
}

// leastMatch returns how much of a leader's log every member has stored, whether or not it still answers.
func (n *node) leastMatch() uint64 {
	least := n.applied.Index
	n.raft.WithProgress(func(_ uint64, _ raft.ProgressType, p tracker.Progress) { least = min(least, p.Match) })
	return least
}

// oldestNeeded returns the index after which some follower that still answers needs the log.
func (n *node) oldestNeeded() uint64 {
	needed := n.applied.Index
	if n.lead == nil {
		return needed
	}
	n.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		switch {
		case id == n.me.RaftID() || n.now-n.heardAt(roster.FromRaftID(n.me.Era, id)) >= n.timing.Retention:
		case p.State == tracker.StateReplicate:
			needed = min(needed, p.Match)
		default:
			needed = min(needed, p.Next-1)
		}
	})
	return needed
}
