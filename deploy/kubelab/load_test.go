//go:build kubelab

package kubelab

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/drill/check"
	"example.com/muster/internal/lab/drill/record"
	"example.com/muster/internal/lab/drill/recorder"
	"example.com/muster/internal/lab/require"
)

// A stage is a site under a load that is being recorded.
type stage struct {
	*site
	fleet   *fleet.Config
	log     *record.Writer
	load    *recorder.Recorder
	playing context.Context
	clients sync.WaitGroup
	// outageEnded, if a scene sets it, has the slowest request since then logged.
	outageEnded time.Duration
}

// play runs a scene under load, and checks the record. Each scene finds the fleet whole and leaves it so,
// so any may be chosen with MUSTER_SCENES=PATTERN, and none is played after a failure.
func (s *site) play(name string, scene func(*stage)) {
	if s.Failed() {
		return
	}
	s.Run(name, func(t *testing.T) {
		f, err := fleet.Load(filepath.Join(s.dir, "fleet"))
		require.NoError(t, err)
		path := filepath.Join(s.dir, "record")
		log, err := record.NewWriter(path, record.Header{Title: name, Groups: f.Groups})
		require.NoError(t, err)
		load, err := recorder.New(f, log, recorder.Options{Rate: 200, Clients: 4, ValueBytes: 256, Seed: 1, Spread: name == "resize"})
		require.NoError(t, err)
		defer load.Close()

		playing, stop := context.WithCancel(t.Context())
		defer stop()
		st := &stage{site: &site{t, s.dir, s.checks}, fleet: f, log: log, load: load, playing: playing}
		st.clients.Go(func() { load.Load(playing) })
		for v := range f.All() {
			st.watch(f.Addr(v.Group, v.Slot), v.Group)
		}
		st.awaitWrites()
		scene(st)
		st.awaitWhole()
		st.awaitWrites()
		stop()
		st.clients.Wait()

		reading, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		load.ReadBack(reading)
		require.NoError(t, log.Close())
		judge(t, path, st.outageEnded)
	})
}

// watch keeps asking the process at an address whether it is ready, and for sessions.
func (s *stage) watch(addr string, group int) {
	s.clients.Go(func() { s.load.Watch(s.playing, addr, group, s.load.Pace()) })
}

// awaitWrites waits until every group has saved more writes than can have been in flight.
func (s *stage) awaitWrites() {
	s.Helper()
	for group := range s.fleet.Groups {
		enough := s.load.Saved(group) + int64(2*s.load.Clients)
		require.Eventually(s, patience, fmt.Sprint("writes in group ", group), func() bool { return s.load.Saved(group) > enough })
	}
}

// forbid has the check fail if a process at one of some addresses is ready, or answers, while a function runs.
func (s *stage) forbid(promise record.Promise, why string, addrs []string, during func()) {
	from := s.log.Now()
	during()
	for _, addr := range addrs {
		s.log.Ban(record.Ban{To: addr, Span: record.Span{From: from, Until: s.log.Now()}, Promise: promise, Why: why})
	}
}

func judge(t *testing.T, path string, outageEnded time.Duration) {
	r, err := record.Read(path)
	require.NoError(t, err)
	verdict := check.Records([]*record.Record{r}, patience)
	t.Logf("%d operations, %d saved writes, and the longest gaps were %v", verdict.Counts.Operations, verdict.Counts.SavedWrites, verdict.Service.Gaps)
	if outageEnded > 0 {
		var slowest time.Duration
		for _, interval := range verdict.Service.Timeline[outageEnded/verdict.Service.Step+1:] {
			slowest = max(slowest, interval.Max)
		}
		t.Logf("after the outage, the slowest request took %v", slowest)
	}
	if verdict.Result != check.Held || verdict.Of(record.Durable).Result != check.Held || verdict.Of(record.Linearizable).Result != check.Held {
		t.Errorf("the verdict is %v: %+v %+v", verdict.Result, verdict.Run, verdict.Promises)
	}
	for _, ban := range r.Bans {
		if verdict.Of(ban.Promise).Tempted == 0 {
			t.Errorf("nothing was sent to %s while %s", ban.To, ban.Why)
		}
	}
}
