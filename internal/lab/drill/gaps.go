package drill

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/drill/record"
	"example.com/muster/internal/operate/admin"
)

const (
	// longestGap is how long a group may save nothing during a fault that should not stop it. It allows for a crowded machine.
	longestGap = 10 * time.Second
	// shortestDNSOutage outlasts a cache that keeps a name for a few seconds.
	shortestDNSOutage = 7 * time.Second
	writersPause      = 50 * time.Millisecond
)

// writers keep one Go client writing to every group. Their keys are not in the record.
type writers struct {
	tallies []tally // by group
	stop    func()
}

type tally struct {
	saved, failed atomic.Int64
	slowest       atomic.Int64 // a time.Duration
}

func (t *tally) add(took time.Duration, err error) {
	if err == nil {
		t.saved.Add(1)
	} else {
		t.failed.Add(1)
	}
	t.slowest.Store(max(t.slowest.Load(), int64(took)))
}

// forgetDelays leaves the first calls, which had to connect, out of the slowest.
func (w *writers) forgetDelays() {
	for g := range w.tallies {
		w.tallies[g].slowest.Store(0)
	}
}

// startWriters gives the client only the voters' names.
func (s *stage) startWriters() *writers {
	names := s.Config.Peers(0)
	trust, password, err := s.Config.ClientCredentials(fleet.HostOf(names[0]))
	s.must(err)
	c, err := client.Dial(s.ctx, client.Options{Addrs: names, TLS: trust, Password: password})
	s.must(err)
	ctx, cancel := context.WithCancel(s.ctx)
	var running sync.WaitGroup
	tallies, run := make([]tally, s.opts.Groups), time.Now().UnixNano()
	for g, tag := range admin.OwnersOf(s.ctx, s.Config).Tags()[:len(tallies)] {
		running.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				key := fmt.Sprintf("writer:{%s}%d-%d", tag, run, n)
				began := time.Now()
				_, err := client.Bytes(c).Create(ctx, key, "writer", nil, client.TTL(time.Second))
				tallies[g].add(time.Since(began), err)
				time.Sleep(writersPause)
			}
		})
	}
	return &writers{tallies, func() {
		cancel()
		running.Wait()
		c.Close()
	}}
}

// expectWritesThroughout expects every group to go on saving writes, until each has saved some after a time.
func (s *stage) expectWritesThroughout(w *writers, what string, lasts time.Duration) {
	type progress struct {
		saved int64
		at    time.Duration
	}
	began, last := time.Now(), make([]progress, s.opts.Groups)
	for oldest := time.Duration(0); oldest <= lasts; s.sleep(100 * time.Millisecond) {
		now := time.Since(began)
		oldest = now
		for g := range last {
			if saved := w.tallies[g].saved.Load(); saved > last[g].saved {
				last[g] = progress{saved, now}
			} else if now-last[g].at > longestGap {
				s.find(record.Rejoins, what, fmt.Errorf("group %d saved nothing for %v", g, longestGap))
				return
			}
			oldest = min(oldest, last[g].at)
		}
	}
	s.find(record.Rejoins, what, nil)
}

// expectNoStall expects that none of the writes to some groups has failed or waited long, and notes the slowest.
func (s *stage) expectNoStall(w *writers, groups []int) {
	s.expectWritesThroughout(w, "every group saves writes again", time.Second/2) // so that no slow call is still unfinished
	var slowest time.Duration
	var stalls []error
	for _, g := range groups {
		took, failed := time.Duration(w.tallies[g].slowest.Load()), w.tallies[g].failed.Load()
		slowest = max(slowest, took)
		if failed > 0 || took > longestGap {
			stalls = append(stalls, fmt.Errorf("in group %d, %d failed, and one took %v", g, failed, took))
		}
	}
	s.find(record.Rejoins, "no untouched group stalls", errors.Join(stalls...))
	s.mark(record.Note, "the slowest write to the %d untouched groups took %v", len(groups), slowest.Round(time.Millisecond))
}
