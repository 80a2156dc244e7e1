package server

import (
	"context"
	"os"
	"time"

	"example.com/muster/internal/fleet"
	"example.com/muster/internal/peer"
	"example.com/muster/internal/resp"
	"example.com/muster/internal/voter"
)

// stallTimeout is how long a status or a scrape waits for the loop.
const stallTimeout = 250 * time.Millisecond

// Status is the reply to GET /v1/status.
type Status struct {
	voter.Status
	Fleet string `json:"fleet"`
	PID   int    `json:"pid"`
	// Stalled means that the voter is busy, most likely with its disk, and
	// that the rest is what it last said.
	Stalled bool `json:"stalled,omitzero"`
	// Credentials tell whether a step of a rotation has arrived.
	Credentials fleet.Holding `json:"credentials"`

	Counters     Counters  `json:"counters"`
	WriteLatency Histogram `json:"write_latency"`
}

// Counters are the commands that this process has answered as leader.
type Counters struct {
	Reads  uint64 `json:"reads"`
	Writes uint64 `json:"writes"`
}

// A view is a copy of all that the loop can report, for HTTP to read at leisure.
type view struct {
	status  Status
	voter   voter.Counters
	clients resp.Stats
	peers   peer.Stats
	timings timings

	storeBytes, storeLimit int64
}

// look takes a view. It runs on the loop.
func (s *server) look() *view {
	v := &view{voter: s.voter.Counters(), clients: s.clients.Stats(), peers: s.peers.Stats(), timings: s.timings.clone()}
	v.storeBytes, v.storeLimit = s.voter.StoreBytes(), s.cfg.Fleet.MaxStoreBytes()
	v.status = Status{
		Status: s.voter.Status(), Fleet: s.cfg.Fleet.Name, PID: os.Getpid(),
		Counters: Counters{v.clients.Reads, v.clients.Writes}, WriteLatency: v.timings.writes,
	}
	return v
}

// view returns a fresh view if the loop can give one promptly, or else the last.
func (s *server) view(ctx context.Context) *view {
	v, err := ask(ctx, s, stallTimeout, func(answer func(*view, error)) {
		v := s.look()
		s.lastView.Store(v)
		answer(v, nil)
	})
	if err != nil {
		stale := *s.lastView.Load()
		stale.status.Stalled = true
		return &stale
	}
	return v
}
