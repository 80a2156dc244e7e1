package flow

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A roundTripEstimator times one follower's answers, one at a time.
type roundTripEstimator struct {
	usual   time.Duration // a moving average of the time that it takes to store entries
	running bool
	since   time.Duration
	index   uint64 // the entry that is awaited; 0 if any answer will do
}

func (e *roundTripEstimator) sent(now time.Duration, m *pb.Message) {
	if !e.running {
		e.running, e.since = true, now
	}
	if count := len(m.GetEntries()); e.index == 0 && count > 0 {
		e.index = m.GetIndex() + uint64(count)
	}
}

// heard takes any message from the follower, and returns how long it took if it was the awaited answer. No sample counts for more than limit.
func (e *roundTripEstimator) heard(now time.Duration, m *pb.Message, limit time.Duration) (took time.Duration) {
	if e.index != 0 {
		if m.GetType() != pb.MsgAppResp || m.GetIndex() < e.index {
			return 0
		}
		e.usual += (min(now-e.since, limit) - e.usual) / 8
	}
	if e.running {
		took = now - e.since
	}
	e.running, e.index = false, 0
	return took
}

// expected estimates how long the next answer will take.
func (e *roundTripEstimator) expected(now time.Duration) time.Duration {
	if e.running {
		return max(e.usual, now-e.since)
	}
	return e.usual
}
