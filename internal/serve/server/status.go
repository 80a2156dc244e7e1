package server

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"os"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/build"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/serve/frontend"
	"example.com/muster/internal/serve/peer"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/memory"
	"example.com/muster/internal/store/session"
)

// stallTimeout is how long a status or a scrape waits for the loop.
const stallTimeout = 250 * time.Millisecond

// A view is a copy of all that the loop can report, for HTTP to read at leisure.
type view struct {
	eventBytes                  int64
	fences                      int
	droppedEvents, unreadEvents uint64

	status    adminapi.Status
	voter     voter.Counters
	clients   frontend.Stats
	peers     peer.Stats
	timings   timings
	longTurns longTurns
	bootKey   ed25519.PrivateKey
	ownership *keyspace.Ownership

	// These are added off the loop.
	owners   keyspace.Map // by which it redirects clients
	backedUp int64
}

// look takes a view. It runs on the loop.
func (s *server) look() *view {
	v := &view{voter: s.voter.Counters(), peers: s.peers.Stats(), timings: s.timings.clone(), longTurns: s.longTurns.clone()}
	v.bootKey = s.voter.Key()
	if !s.isWitness() {
		v.clients = s.clients.Stats()
	}
	store := s.voter.Sessions()
	v.eventBytes, v.fences, v.ownership = store.SelectedBytes(), store.Fences(), store.Ownership()
	v.status = adminapi.Status{
		Status: s.voter.Status(), Fleet: s.cfg.Fleet.Name, PID: os.Getpid(),
		Build: build.Version(), FeatureLevel: cmp.Or(s.cfg.FeatureLevel, session.NewestLevel),
		Started: s.started, Machine: s.cfg.Machine, Zone: s.zone(), Spread: s.cfg.Spread, HasServed: s.hasServed,
		StoreBytes: store.Memory(), StoreLimit: s.storeLimit(), ReplyBytes: store.ReplyMemory(),
		Counters:     adminapi.Counters{Reads: v.clients.Reads, Writes: v.clients.Writes},
		ToleratedIDs: v.clients.ToleratedIDs,
		WriteLatency: v.timings.writes, ReadLatency: v.timings.reads, SyncLatency: v.timings.syncs,
	}
	v.droppedEvents = s.drops.total
	for _, lag := range store.Lags() {
		v.unreadEvents = max(v.unreadEvents, lag.Unread)
		v.status.MissedEvents += lag.Missed
	}
	s.describeWitnesses(&v.status)
	for i := range v.status.Moves {
		m := &v.status.Moves[i]
		m.Held, m.Reason = s.courier.Progress(&m.Move)
	}
	for _, word := range []string{"TRYAGAIN", "CLUSTERDOWN", "UNKNOWN", "OOM"} {
		v.status.Counters.TurnedAway += v.clients.Errors[word]
	}
	return v
}

// A footing is whether a voter has a leader, and whether it is that leader.
type footing struct{ isLed, leads bool }

// keepViewCurrent takes a view whenever the footing has changed. A stalled voter answers from its
// last view, and would otherwise claim to serve because it did so when somebody last asked, however long ago.
func (s *server) keepViewCurrent() {
	if now := (footing{s.hasLeader(), s.voter.Leads()}); now != s.footing {
		s.footing = now
		s.lastView.Store(s.look())
	}
}

// view returns a fresh view if the loop can give one promptly, or else the last.
func (s *server) view(ctx context.Context) *view {
	credentials := s.credentials.Summary() // it reads files, so not on the loop
	s.rereadUsers()                        // so that the users that it reports are in force
	v, err := ask(ctx, s, stallTimeout, func(answer func(*view, error)) {
		v := s.look()
		s.lastView.Store(v)
		answer(v, nil)
	})
	if err != nil {
		v = s.lastView.Load()
	}
	own := *v // other requests may be reading v
	own.status.Stalled, own.status.Usage = err != nil, s.usage()
	if own.status.Stalled && own.status.State == voter.Serving && s.timing.Hangs(s.loop.Now()-time.Duration(s.workedAt.Load())) {
		own.status.State, own.status.Reason = voter.Waiting, "it has long been stalled, most likely by its disk"
	}
	own.status.Credentials, own.status.Layout = credentials, s.layoutInUse()
	own.status.Async = s.credentials.Layout().IsAsync()
	own.status.AwaitingRestart = s.credentials.AwaitingRestart()
	own.status.DNS = s.dnsTrouble()
	own.status.RefusesLogins = s.usersDoubt.isStuck.Load() && s.usersDoubt.lasts()
	if b := s.credentials.Bundle(); b != nil {
		own.status.Bundle = b.ID()
	}
	if !s.isWitness() {
		own.owners, own.backedUp = s.gossip.Map().Keyspace, s.backups.completed.Load()
		own.status.Owners, own.status.Misdirection = own.owners.OwnersDigest(), s.gossip.Misdirection()
		own.status.StaleDeed = own.status.Role == voter.Leader && own.ownership != nil && !own.ownership.IsProved(s.credentials.Operators())
	}
	if s.isWitness() {
		own.status.Unmounted, own.status.HeirsHere = s.neighbouringDisks()
	}
	if own.status.Standby {
		own.status.Usage.MemoryFree = memory.Available()
	}
	own.status.Supervised, own.status.Outdated = s.cfg.RestartHost != nil, s.cfg.RestartHost != nil && build.IsReplacedAt(os.Args[0]) // `muster up` gives the whole path
	return &own
}

// zone follows fleet.toml, which may be corrected while the voter runs.
func (s *server) zone() string {
	return cmp.Or(s.cfg.Zone, s.credentials.Layout().LastingZoneOf(s.cfg.Machine))
}
