package voter

import (
	"crypto/ed25519"
	"io"
	"log/slog"
	"time"

	"example.com/muster/internal/marks"
	"example.com/muster/internal/roster"
	"example.com/muster/internal/storage"
)

// Config is what a voter is told at start. None of it grants a vote.
type Config struct {
	Fleet string
	Group int
	Slot  int
	// Addr and Bound are this process's addresses, as in [roster.Process].
	Addr, Bound string
	// Peers is where fleet.toml puts each slot.
	Peers [roster.Slots]string
	// Preference lists the slots in the order in which they should lead.
	Preference [roster.Slots]int

	// ManualRollCall makes a promise need an operator's signature.
	ManualRollCall bool
	// RebuildSuperseded treats this slot's superseded storage as empty.
	RebuildSuperseded bool
	// Level is the feature level that it offers; session.NewestLevel if zero.
	Level int
	// IDWindow is how long the writes that this voter proposes have their IDs remembered. Zero is the default.
	IDWindow time.Duration
	// Operators are the keys that may sign an Order.
	Operators []ed25519.PublicKey
	// GroupKey signs this group's marks, and Holders returns who keeps them. Holders
	// may be nil, and otherwise needs GroupKey. Its answer may change as the fleet does.
	GroupKey ed25519.PrivateKey
	Holders  func() []marks.Place
	// Groups returns how many groups this process can send clients to. It may be nil.
	Groups func() int

	Disk   Disk
	Random io.Reader
	// Clock is the clock that every call's now comes from. The voter reads it
	// only around calls that block on the disk.
	Clock func() time.Duration
	// Wall is asked only to keep versions growing when an era is founded, and to date marks.
	Wall func() time.Time
	Log  *slog.Logger
	// Observe, if set, is told of each Event as it happens.
	Observe func(Event)

	Timing Timing // DefaultTiming if zero
	Limits Limits // DefaultLimits if zero
}

// Disk is a data directory. See [storage.Dir].
type Disk interface {
	ReadManifests() (storage.Contents, error)
	ScanLogs() (storage.Contents, error)
	Read(log *storage.LogInfo, chunk func([]byte) error, record func(storage.Record) error) error
	Begin(manifest []byte) (*storage.Writer, error)
}

// Timing decides how soon things happen, never whether they are safe.
type Timing struct {
	// Heartbeat is the time between a leader's heartbeats.
	Heartbeat time.Duration
	// Election is how long a follower waits on a silent leader.
	Election time.Duration
	// Suspect is how long it waits on one that has said that it is busy.
	Suspect time.Duration
	// Stagger separates the campaigns of voters that lose a leader together.
	Stagger time.Duration
	// Idle is how long a group goes without requests before it slows its heartbeat.
	Idle time.Duration
	// Settle is how long a voter must be healthy before leadership returns to it.
	Settle time.Duration
	// Slow is how long a round may take before its leader wonders whether another would be faster.
	Slow time.Duration
	// Avoid is how long leadership is not handed to a voter that has been found slow.
	Avoid time.Duration

	// Pace is the time between a busy leader's rounds, unless they are large. Zero starts each at once.
	Pace time.Duration
	// Lag is how long two of the four followers may be kept waiting for an entry.
	Lag time.Duration
	// Hedge is the least time after which a round is sent to those two as well.
	Hedge time.Duration

	// Hold is how long a request waits for there to be a leader.
	Hold time.Duration
	// Round is how long a proposed request waits for its outcome.
	Round time.Duration
	// LogTime is the longest that log time goes uncommitted. A roll call loses up to that much.
	LogTime time.Duration
	// Retention is how long applied entries stay in memory for voters that lag.
	Retention time.Duration

	// Poll is how often a process without a leader looks at its timeouts.
	Poll time.Duration
	// Retry is the pace at which a claim, a challenge or a proposal is repeated.
	Retry time.Duration
	// Refused is the pace at which a refused claimant asks again.
	Refused time.Duration
	// Silent is how long an incumbent has to answer a claimant with the current seal.
	Silent time.Duration
	// SilentForRebuild is the same for a claimant whose storage is empty or damaged.
	SilentForRebuild time.Duration
	// Learner is how long a learner, the receiver of a snapshot, or an incumbent
	// that is writing a new seal may be silent.
	Learner time.Duration

	// Survey is how long a survey waits for answers at first; it waits longer each time.
	Survey time.Duration
	// Promise is the same for each later round of a roll call.
	Promise time.Duration
	// Deadlock is how long three live incarnations may go without a leader
	// before a roll call may stop them.
	Deadlock time.Duration

	// Mark is the time between a leader's marks.
	Mark time.Duration
	// Holders is how long, in each outage, a roll call that is otherwise ready waits for silent holders.
	Holders time.Duration
}

// DefaultTiming suits voters within a few milliseconds of each other.
func DefaultTiming() Timing {
	const ms = time.Millisecond
	return Timing{
		Heartbeat: 50 * ms, Election: 450 * ms, Stagger: 30 * ms, Idle: time.Second, Settle: 10 * time.Second,
		Suspect: 140 * ms, Slow: 5 * ms, Avoid: 3 * time.Minute,
		Pace: 4 * ms, Lag: 48 * ms, Hedge: 2 * ms,
		Hold: time.Second, Round: 3 * time.Second, LogTime: 10 * time.Second, Retention: 3 * time.Second,
		Poll: 20 * ms, Retry: 100 * ms, Refused: 2 * time.Second,
		Silent: 500 * ms, SilentForRebuild: 3 * time.Second, Learner: 10 * time.Second,
		Survey: 500 * ms, Promise: 2 * time.Second, Deadlock: 10 * time.Second,
		Mark: time.Second, Holders: 1500 * ms,
	}
}

// Limits bound a voter's memory and disk.
type Limits struct {
	// RoundBytes is the size at which a round takes no more requests.
	RoundBytes int
	// Rounds is how many rounds may be in flight.
	Rounds int
	// Unsynced is how many bytes may await the leader's own disk.
	Unsynced int
	// Window is how many bytes may await a follower's acknowledgement.
	Window int
	// CatchUp is how many bytes a second a voter that is behind may gain on a busy leader.
	// A large or heavily loaded group allows more; see flow.CatchUp.
	CatchUp int64
	// Retained is how many bytes of applied entries stay in memory, and Spare
	// how many do once every member has stored them.
	Retained, Spare int64
	// RetainedForCatchUp is the most that stay for a follower that is still waiting for them.
	RetainedForCatchUp int64
	// Checkpoint is the least growth of the log, in bytes, between snapshots.
	Checkpoint int64
	// SegmentReplies is how many remembered replies go in one reply segment, a file that successive snapshots share.
	SegmentReplies uint64
}

// DefaultLimits suits groups of up to a few million sessions.
func DefaultLimits() Limits {
	return Limits{
		RoundBytes: 1 << 20, Rounds: 4,
		Unsynced: 16 << 20, Window: 8 << 20, CatchUp: 2 << 20,
		Retained: 64 << 20, Spare: 1 << 20, RetainedForCatchUp: 2 << 30,
		Checkpoint: 128 << 20, SegmentReplies: 1 << 16,
	}
}
