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
	marks   []mark // oldest first
	// everywhere is an index that every member has stored, as far as the leader
	// knows. One that restarts will find it on its disk, so nobody needs it again.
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
func (r *retention) recentIndex() uint64 {
	if len(r.marks) < 3 {
		return 0
	}
	return r.marks[len(r.marks)-3].index
}

// compact drops the entries that are everywhere, and those that have been kept long enough.
func (n *node) compact() {
	r := &n.retention
	if n.lead != nil {
		r.everywhere = n.applied.Index
		n.raft.WithProgress(func(_ uint64, _ raft.ProgressType, p tracker.Progress) {
			r.everywhere = min(r.everywhere, p.Match)
		})
	}
	cut := max(min(r.everywhere, n.applied.Index), n.outlived())
	if first, _ := n.entries.FirstIndex(); cut >= first {
		must(n.entries.Compact(cut))
	}
}

// outlived returns the last of the entries that have just become old with no
// follower waiting for them, or have gone over the limit. It is 0 if there are none.
func (n *node) outlived() (cut uint64) {
	r := &n.retention
	if len(r.marks) > 0 {
		last := r.marks[len(r.marks)-1]
		if n.now-last.at < n.timing.Retry && r.applied-last.applied < n.limits.Retained/8 {
			return 0
		}
	}
	r.marks = append(r.marks, mark{index: n.applied.Index, at: n.now, applied: r.applied})
	needed, keep := n.oldestNeeded(), n.timing.Retention
	if n.lead != nil && len(n.healthyVoters(0)) < roster.Slots {
		keep *= absentRetention
	}
	for ; len(r.marks) > 1; r.marks = r.marks[1:] {
		m := r.marks[0]
		if size := r.applied - m.applied; m.index > needed {
			// A follower that is sent a snapshot needs all that was written meanwhile.
			if size <= max(n.limits.Retained, 2*n.sessions.Bytes()) {
				break
			}
		} else if size <= n.limits.Retained && n.now-m.at < keep {
			break
		}
		cut = m.index
	}
	return cut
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
