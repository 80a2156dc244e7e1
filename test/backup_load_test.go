//go:build full

package test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/lab/rig"
)

// Clients read and write throughout a restore in which voters die. From the instant at which any
// of them has read restored data, none may read old data, and no acknowledged write may be lost.
func TestClientsSeeOneSwitchFromOldDataToRestored(t *testing.T) {
	t.Parallel()
	const markers, clients = 12, 6
	s := newSite(t, rig.Options{Groups: 3})
	mark := func(value string) {
		for i := range markers {
			must(t, s.do("SET", fmt.Sprint("marker:", i), value).Err())
		}
	}
	s.fill(300)
	mark("restored")
	folder := s.backUp()
	mark("old")

	var switched atomic.Bool
	var saved sync.Map
	var writes atomic.Int64
	var running sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer running.Wait()
	defer stop()
	for n := range clients {
		c := newSaver(t, s.Fleet).client
		running.Go(func() {
			for i := n; ctx.Err() == nil; i++ {
				after, key := switched.Load(), fmt.Sprint("write:", n, ":", i)
				switch value, err := c.Get(ctx, fmt.Sprint("marker:", i%markers)).Result(); {
				case value == "restored":
					switched.Store(true)
				case err == redis.Nil, err == nil && after:
					t.Errorf("a marker reads as %q; restored data had been read before: %v", value, after)
				case err != nil:
					c.ReloadState(ctx)
				}
				if c.Set(ctx, key, "v", 0).Err() == nil && after {
					saved.Store(key, true)
					writes.Add(1)
				}
			}
		})
	}
	restore := s.begin("restore", s.planRestore(folder)...)
	restore.await("emptying")
	s.restart(s.voters[0][0])
	restore.await("loading")
	s.restart(s.voters[1][:3]...)
	restore.await("opening")
	s.restart(s.voters[2]...)
	restore.await("Restored")
	must(t, restore.Wait())
	s.restart(s.all()...)
	before := writes.Load()
	s.Await("the clients have saved more", func() error {
		if more := writes.Load() - before; more < 200 {
			return fmt.Errorf("they have saved %d", more)
		}
		return nil
	})
	stop()
	running.Wait()
	for key := range saved.Range {
		must(t, s.do("GET", key).Err())
	}
}
