package drill

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/drill/record"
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
	saved []atomic.Int64 // by group
	stop  func()
}

// startWriters gives the client only the voters' names.
func (s *stage) startWriters() *writers {
	names := s.Config.Peers(0)
	trust, password, err := s.Config.ClientCredentials(fleet.HostOf(names[0]))
	s.must(err)
	c, err := client.Dial(s.ctx, client.Options{Addrs: names[:], TLS: trust, Password: password})
	s.must(err)
	ctx, cancel := context.WithCancel(s.ctx)
	var running sync.WaitGroup
	saved := make([]atomic.Int64, s.opts.Groups)
	for g, tag := range s.Config.Keyspace().Tags()[:len(saved)] {
		running.Go(func() {
			for n := 0; ctx.Err() == nil; n++ {
				key := fmt.Sprintf("writer:{%s}%d", tag, n)
				if _, err := client.Bytes(c).Create(ctx, key, "writer", nil, client.TTL(time.Second)); err == nil {
					saved[g].Add(1)
				}
				time.Sleep(writersPause)
			}
		})
	}
	return &writers{saved, func() {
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
			if saved := w.saved[g].Load(); saved > last[g].saved {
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
