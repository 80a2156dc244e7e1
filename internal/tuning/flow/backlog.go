package flow

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A Backlog decides when a follower applies the entries that it knows to be committed.
//
// The append that says so also brings the next entry, for whose sync the leader is waiting. So the follower
// acknowledges first. And it applies a few rounds together, since the first of them finds every cache cold.
// A new leader must apply its backlog before it serves, so that is about a millisecond's work. See journal/what-every-copy-pays.md.
type Backlog struct {
	bytes int
	since time.Duration
}

const (
	// A backlog is due at these fractions of the largest round, 32 KiB by default, and of Lag.
	backlogsPerRound, backlogsPerLag = 32, 3
	// If syncs follow each other with no gap, it may grow to so many times that.
	backlogOverrun = 2
)

// Add records the entries of a message.
func (b *Backlog) Add(now time.Duration, m *pb.Message) {
	if *b == (Backlog{}) {
		b.since = now
	}
	b.bytes += entryBytes(m)
}

// IsDue reports whether it should be applied once no acknowledgement would wait for that.
func (b *Backlog) IsDue(cfg *Config, now time.Duration) bool { return b.reaches(cfg, now, 1) }

// IsOverdue reports whether it should be applied in any case.
func (b *Backlog) IsOverdue(cfg *Config, now time.Duration) bool {
	return b.reaches(cfg, now, backlogOverrun)
}

func (b *Backlog) reaches(cfg *Config, now time.Duration, times int) bool {
	return b.bytes >= times*cfg.RoundBytes/backlogsPerRound || now-b.since >= time.Duration(times)*cfg.Lag/backlogsPerLag
}
