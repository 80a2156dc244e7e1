package main

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/muster/client"
)

// A balancer stands in for whatever chooses an instance for a new subscriber. It divides Muster's groups among the
// instances, so that each writes its sessions to few groups, in larger batches. That is only a preference: after a
// failure or a resize, an instance serves the subscribers that it has, whichever group they are in.
type balancer struct {
	instances int
	latest    atomic.Pointer[division]
}

type division struct {
	*client.Placement
	groups []int
}

// startBalancer follows the fleet's placement of keys until ctx ends.
func startBalancer(ctx context.Context, musterAddr string, instances int) (*balancer, error) {
	muster, err := client.Dial(ctx, client.Options{Addrs: []string{musterAddr}})
	if err != nil {
		return nil, err
	}
	b, ready := &balancer{instances: instances}, make(chan struct{})
	becomeReady := sync.OnceFunc(func() { close(ready) })
	go func() {
		defer muster.Close()
		for placement := range muster.Placements(ctx) {
			b.latest.Store(&division{placement, placement.Groups()})
			becomeReady()
		}
	}()
	<-ready
	return b, nil
}

// prefer returns the instance for a subscriber.
func (b *balancer) prefer(subscriber string) int {
	d := b.latest.Load()
	place, _ := slices.BinarySearch(d.groups, d.GroupOf(sessionPrefix+subscriber))
	return place % b.instances
}
