package main

import (
	"context"
	"math/rand/v2"
	"time"

	"example.com/muster/client"
)

// Two Go clients wait for notices of expiries, and share the events of one consumer. Between them they must
// be given each event that the audit's own consumer reads.
const sharedConsumer = "shared"

// A delivery names an expiry.
type delivery struct {
	key     string
	version int64
}

// consumeThroughGoClient gives up its work after any time up to lifetime, even amid a page, and begins again.
func (f *fleet) consumeThroughGoClient(ctx context.Context, lifetime time.Duration) {
	for ctx.Err() == nil && !f.subscribed.Load() {
		time.Sleep(50 * time.Millisecond)
	}
	c := f.dial(ctx)
	if c == nil {
		return
	}
	defer c.Close()
	for ctx.Err() == nil {
		life, cancel := context.WithTimeout(ctx, rand.N(lifetime))
		err := client.Bytes(c).Consume(life, client.Consumer[[]byte]{
			Name: sharedConsumer,
			Expired: func(_ context.Context, s client.Session[[]byte]) error {
				f.delivered.Store(delivery{s.Key, s.Version}, true)
				f.add(f.Counts, "Go client: expiry events", 1)
				return nil
			},
		})
		f.judge(consumed, life.Err() != nil || f.lossy.Load(), "at %v, Consume ended with %v", now(), err)
		cancel()
	}
}

// expectDeliveries is called once nothing more expires.
func (f *fleet) expectDeliveries() {
	end := now() + patience
	for key, events := range f.events {
		for _, e := range events {
			given := func() bool { _, ok := f.delivered.Load(delivery{keyName(uint16(key)), e.version}); return ok }
			for !given() && now() < end {
				time.Sleep(50 * time.Millisecond)
			}
			f.judge(consumed, given(), "no Go client was given version %d of %s, read at %v", e.version, keyName(uint16(key)), e.at)
		}
	}
}
