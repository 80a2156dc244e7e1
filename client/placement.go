package client

import (
	"context"
	"crypto/rand"
	"iter"
	"slices"
	"time"

	"example.com/muster/internal/store/keyspace"
)

// placementEvery is how often [Client.Placements] asks the fleet for its map.
const placementEvery = 2 * time.Second

// A Placement says which group each key is in. It never changes. It is only a hint, for
// sending a subscriber's work to an instance that calls few groups: any instance can call any group.
type Placement struct{ owners [keyspace.HashSlots]uint16 }

// GroupOf returns the number of the group that holds a key. An alias is reserved in the group of its own name.
func (p *Placement) GroupOf(key string) int { return int(p.owners[keyspace.HashSlot([]byte(key))]) }

// Groups returns the numbers of the groups that hold keys, in rising order.
func (p *Placement) Groups() []int {
	groups := make([]int, len(p.owners))
	for hashSlot, group := range p.owners {
		groups[hashSlot] = int(group)
	}
	slices.Sort(groups)
	return slices.Clone(slices.Compact(groups))
}

// GroupOf returns the number of the group that holds a key, as last heard. It sends nothing.
func (c *Client) GroupOf(key string) int { return c.groupOf([]byte(key)).number }

// Placements yields the present placement at once, and then each new one, until ctx ends or the client is closed.
// It asks the fleet every two seconds, so it also works in a load balancer that makes no calls. During a resize it
// may skip some placements, and briefly go back to an earlier one.
func (c *Client) Placements(ctx context.Context) iter.Seq[*Placement] {
	return func(yield func(*Placement) bool) {
		var last *Placement
		for c.ctx.Err() == nil {
			if p := c.placement(); last == nil || *p != *last {
				last = p
				if !yield(p) {
					return
				}
			}
			select {
			case <-time.After(placementEvery):
				c.reload(ctx, *c.groupOf([]byte(rand.Text())).lastLeader.Load()) // any leader will do
			case <-c.ctx.Done():
			case <-ctx.Done():
				return
			}
		}
	}
}

func (c *Client) placement() *Placement {
	c.fleet.mu.Lock()
	defer c.fleet.mu.Unlock()
	p := new(Placement)
	for hashSlot := range p.owners {
		p.owners[hashSlot] = uint16(c.fleet.owners[hashSlot].Load().number)
	}
	return p
}
