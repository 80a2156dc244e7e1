// Package flow decides when a leader's messages leave, and how much of the log stays in memory.
//
// All of it is tuning. It only delays, merges, repeats or drops messages, which Raft
// cannot tell from a slow network, so a review of safety can skip this package.
package flow

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/tuning/timers"
)

// Config is the settings that flow needs.
type Config struct {
	timers.Timing
	Limits
	// Continues and Extend say whether one append follows another, and join the two.
	// That bears on safety, so the caller supplies them.
	Continues, Extend func(first, next *pb.Message) bool
}

// Limits bound a voter's memory and disk.
type Limits struct {
	// RoundBytes is the size at which a round takes no more requests.
	RoundBytes int
	// Rounds is how many rounds may be unanswered. While they hold little, there may be as many as Unapplied.
	Rounds int
	// Unapplied is how many entries may await their commit. Those of rounds that were given up count
	// too, or a slow quorum would fall ever further behind. So it is several times Rounds.
	Unapplied uint64
	// Unsynced is how many bytes may await the leader's own disk.
	Unsynced int
	// Window is how many bytes may await a follower's acknowledgement.
	Window int
	// Transfer is about how many bytes of a snapshot may await their receipts. Between busy machines a receipt can take 30 ms.
	Transfer int
	// CatchUp is how many bytes a second a voter that is behind may gain on a busy leader.
	// A large or heavily loaded group allows more; see [CatchUp].
	CatchUp int64
	// Retained is how many bytes of applied entries stay in memory, and Spare
	// how many do once every member has stored them.
	Retained, Spare int64
	// RetainedForCatchUp is the most that stay for a follower that is still waiting for them.
	RetainedForCatchUp int64
	// Checkpoint is the growth of the log, in bytes, between snapshots of an empty state. See [Checkpoints].
	Checkpoint int64
	// Overrun is how much the log may grow during one checkpoint, besides a share of the state.
	Overrun int64
	// Large is the size above which a restart reads a log only once, and keeps its files instead of writing a snapshot.
	// Up to there, a snapshot takes fewer syncs.
	Large int64
	// SegmentReplies is how many remembered replies go in one reply segment, a file that successive snapshots share.
	// Restarts keep those files, so it is part of the format.
	SegmentReplies uint64
	// CompressAll has a leader compress every entry, even if that makes it longer. It gains nothing, and is for
	// the simulator, whose writes are too short to be compressed otherwise. See journal/compression.md.
	CompressAll bool
}

// DefaultLimits suits groups of up to a few million sessions.
func DefaultLimits() Limits {
	return Limits{
		RoundBytes: 1 << 20, Rounds: 4, Unapplied: 16,
		Unsynced: 16 << 20, Window: 8 << 20, Transfer: 4 << 20, CatchUp: 2 << 20,
		Retained: 64 << 20, Spare: 1 << 20, RetainedForCatchUp: 2 << 30,
		Overrun: 128 << 20, Checkpoint: 128 << 20, Large: 4 << 20, SegmentReplies: 1 << 16,
	}
}

// Weigh guesses the bytes of a round's writes and results. A heavy one counts as full.
func (l *Limits) Weigh(writes, operations int, heavy bool) int {
	const usualResult = 1 << 10
	if heavy {
		return l.RoundBytes
	}
	return writes + operations*usualResult
}

// Share returns the part of the room for unanswered rounds that one of some weight takes.
func (l *Limits) Share(weight int) float64 {
	return min(float64(weight)/float64(l.RoundBytes), 1/float64(l.Rounds))
}

func entryBytes(m *pb.Message) (bytes int) {
	for _, e := range m.GetEntries() {
		bytes += len(e.GetData())
	}
	return bytes
}
