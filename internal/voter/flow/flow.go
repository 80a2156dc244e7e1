// Package flow decides when a leader's messages leave, and how much of the log stays in memory.
//
// All of it is tuning. It only delays, merges or drops messages, which Raft
// cannot tell from a slow network, so a review of safety can skip this package.
package flow

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// Config holds the fields of the voter's Timing and Limits that have the same names.
type Config struct {
	Pace, Lag, Hedge, Retry, Retention time.Duration
	RoundBytes                         int
	CatchUp, Retained, Spare           int64
	RetainedForCatchUp                 int64
}

func entryBytes(m *pb.Message) (bytes int) {
	for _, e := range m.GetEntries() {
		bytes += len(e.GetData())
	}
	return bytes
}
