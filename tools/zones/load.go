package main

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/operate/admin"
)

// A caller counts in one session, and so notices any write that is lost or repeated.
type caller struct {
	key   string
	stamp client.Stamp
	count int
}

type load struct {
	site
	store   *client.Store[int]
	callers []*caller
}

// newLoad creates a session for each key. Its calls come from a host, or with "" from the router.
func (s site) newLoad(from string, keys []string) *load {
	trust, password, err := s.Config.ClientCredentials(s.Network.Hosts[0])
	s.Must(err)
	options := client.Options{Addrs: s.Config.Voters[0], TLS: trust, Password: password}
	if from != "" {
		options.Dialer = s.Network.DialFrom(from)
	}
	conn, err := client.Dial(s.Ctx, options)
	s.Must(err)
	l := &load{site: s, store: client.JSON[int](conn)}
	for _, key := range keys {
		stamp, err := l.store.Create(s.Ctx, key, "zones", 0)
		s.Must(err)
		l.callers = append(l.callers, &caller{key: key, stamp: stamp})
	}
	return l
}

// during writes while a function runs. Any call that fails ends the program.
func (l *load) during(run func()) latencies {
	calling, stop := context.WithCancel(l.Ctx)
	var running sync.WaitGroup
	took := make([]latencies, len(l.callers))
	gap := time.Second * time.Duration(len(l.callers)) / time.Duration(*rate)
	for i, c := range l.callers {
		running.Go(func() {
			for due := time.Now().Add(rand.N(gap)); admin.Pause(calling, time.Until(due)); due = due.Add(rand.N(2 * gap)) {
				began := time.Now()
				stamp, err := l.store.Update(l.Ctx, c.key, c.stamp.Fence, c.count+1, client.IfVersion(c.stamp.Version))
				l.Must(err)
				c.stamp, c.count, took[i] = stamp, c.count+1, append(took[i], time.Since(began))
			}
		})
	}
	run()
	stop()
	running.Wait()
	return slices.Concat(took...)
}

// readBack waits until every session can be read, and insists that each has its last saved write.
func (l *load) readBack() {
	var running sync.WaitGroup
	for _, c := range l.callers {
		running.Go(func() {
			l.Await("the session is served", func() error {
				found, err := l.store.Get(l.Ctx, c.key)
				if err == nil && (found.Value != c.count || found.Version != c.stamp.Version) {
					l.Fatalf("%s has %d after %d saved writes", c.key, found.Value, c.count)
				}
				return err
			})
		})
	}
	running.Wait()
}

type latencies []time.Duration

func (l latencies) String() string {
	slices.Sort(l)
	ms := func(percent int) float64 { return l[(len(l)-1)*percent/100].Seconds() * 1000 }
	return fmt.Sprintf("%d calls, p50 %.1f ms, p99 %.1f, longest %.0f", len(l), ms(50), ms(99), ms(100))
}
