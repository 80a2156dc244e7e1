package server

import (
	"context"
	"os"
	"time"

	"example.com/muster/internal/adminapi"
	"example.com/muster/internal/peer"
	"example.com/muster/internal/resp"
	"example.com/muster/internal/voter"
)

// stallTimeout is how long a status or a scrape waits for the loop.
const stallTimeout = 250 * time.Millisecond

// A view is a copy of all that the loop can report, for HTTP to read at leisure.
type view struct {
	status  adminapi.Status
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
	v.status = adminapi.Status{
		Status: s.voter.Status(), Fleet: s.cfg.Fleet.Name, PID: os.Getpid(),
		Counters: adminapi.Counters{Reads: v.clients.Reads, Writes: v.clients.Writes}, WriteLatency: v.timings.writes,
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
