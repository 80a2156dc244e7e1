package voter

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A stopwatch times a follower's answers, one at a time.
type stopwatch struct {
	// usual is a moving average of the time that it takes to store entries.
	usual   time.Duration
	running bool
	since   time.Duration
	index   uint64 // the entry that is awaited; 0 if any answer will do
}

func (w *stopwatch) start(now time.Duration, m *pb.Message) {
	if !w.running {
		w.running, w.since = true, now
	}
	if count := len(m.GetEntries()); w.index == 0 && count > 0 {
		w.index = m.GetIndex() + uint64(count)
	}
}

// hear takes any message from the follower. No sample counts for more than limit.
func (w *stopwatch) hear(now time.Duration, m *pb.Message, limit time.Duration) {
	if w.index != 0 {
		if m.GetType() != pb.MsgAppResp || m.GetIndex() < w.index {
			return
		}
		w.usual += (min(now-w.since, limit) - w.usual) / 8
	}
	w.running, w.index = false, 0
}

// expected guesses how long the next answer will take.
func (w *stopwatch) expected(now time.Duration) time.Duration {
	if w.running {
		return max(w.usual, now-w.since)
	}
	return w.usual
}
