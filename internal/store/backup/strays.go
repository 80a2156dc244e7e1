package backup

import (
	"context"
	"slices"

	"example.com/muster/internal/store/session"
)

// nobody is the place of no session.
const nobody place = 0

// A poolCensus is what a first reading finds out about pools.
type poolCensus struct {
	pools session.AddressPools
	// parts has the part of each pool, and spans the values that each part's sessions carry.
	parts map[string]int
	spans []session.PoolSpans
}

func newPoolCensus(parts int) *poolCensus {
	c := &poolCensus{pools: session.AddressPools{}, parts: map[string]int{}}
	for range parts {
		c.spans = append(c.spans, session.PoolSpans{})
	}
	return c
}

func (c *poolCensus) addPool(it *session.Item, part int) {
	c.pools.Add(it.Key, it.Value)
	c.parts[string(it.Key)] = part
}

// dropStrays leaves with nobody each address that its pool has lost and another has (session/successors.go), unless its session
// is known to have carried it while that other pool existed. It reads a part once more only if that has strays.
func (s *Split) dropStrays(ctx context.Context, c *poolCensus) error {
	for i := range s.Parts {
		if len(c.pools) == 0 || !c.pools.MayHaveLost(c.spans[i]) {
			continue
		}
		mayBeNewer := func(pool string) bool { return c.parts[pool] > i || s.Parts[i].inDoubt() }
		index := 0
		err := s.readPart(ctx, &s.Parts[i], func(it *session.Item) error {
			if it.Kind != session.SessionItem {
				return nil
			}
			index++
			for l := range it.Labels.All() {
				if l.Kind == session.Alias && slices.ContainsFunc(c.pools.Successors(l.Name), mayBeNewer) {
					s.dropAlias(l.Name, placeOf(i, index))
				}
			}
			return nil
		}, func(int) {})
		if err != nil {
			return err
		}
	}
	return nil
}

// dropAlias takes an alias from the session at a place, if that was to keep it.
func (s *Split) dropAlias(alias []byte, at place) {
	if keeper, decided := s.keepers[string(alias)]; !decided || keeper == at {
		s.keepers[string(alias)] = nobody
		s.Shares[s.keyspace.OwnerOfKey(alias)].Reservations--
		s.Aliases--
	}
}
