package sweeper

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/muster/internal/store/session"
)

// A pool's value must be free again within a minute, and a pool may have millions in use, which are too many to ask about one
// by one. So a sweep lists the values that are reserved, strikes out those that each group lists as carried, at a byte or two for
// each, and takes the usual steps for the rest. It keeps nothing from one sweep to the next, so a new leader needs nothing from the last.

const (
	// poolGrace is the time that a taker is given to use its value. It may take one ahead of need.
	poolGrace = 10 * time.Second
	// A sweep follows the last after restPerListing times as long as that one's listings took, within these bounds.
	shortestPoolRest, longestPoolRest = 4 * time.Second, 20 * time.Second
	restPerListing                    = 10
	// maxPages is more than any group's listing has.
	maxPages = 1 << 17
	// suspectsAtOnce are looked up together.
	suspectsAtOnce = maxConnections * pipelineSize
	// One pipeline at a time frees about 30,000 a second, and keeps other clients' writes waiting least. Beyond manySuspects that is too slow.
	manySuspects, hurriedPoolRest = 1 << 17, 250 * time.Millisecond
)

// suspects are the values that may be unused: for each space, bitmaps of 64 numbers.
type suspects map[session.PoolSpace]map[uint64]uint64

func (su suspects) add(page []byte) error {
	return session.ReadPoolValues(page, func(space session.PoolSpace) func(uint64) {
		if su[space] == nil {
			su[space] = map[uint64]uint64{}
		}
		bitmaps := su[space]
		return func(number uint64) { bitmaps[number/64] |= 1 << (number % 64) }
	})
}

func (su suspects) strike(page []byte) error {
	return session.ReadPoolValues(page, func(space session.PoolSpace) func(uint64) {
		bitmaps := su[space]
		return func(number uint64) {
			if bitmap := bitmaps[number/64]; bitmap != 0 {
				bitmaps[number/64] = bitmap &^ (1 << (number % 64))
			}
		}
	})
}

func (su suspects) areMany() bool {
	count := 0
	for _, bitmaps := range su {
		for _, bitmap := range bitmaps {
			count += bits.OnesCount64(bitmap)
		}
	}
	return count > manySuspects
}

// batches yields them, with only their aliases set.
func (su suspects) batches(yield func([]reservation) bool) {
	var batch []reservation
	for space, bitmaps := range su {
		for block, bitmap := range bitmaps {
			if len(batch)+bits.OnesCount64(bitmap) > suspectsAtOnce {
				if !yield(batch) {
					return
				}
				batch = nil
			}
			for ; bitmap != 0; bitmap &= bitmap - 1 {
				batch = append(batch, reservation{alias: []byte(space.Alias(block*64 + uint64(bits.TrailingZeros64(bitmap))))})
			}
		}
	}
	yield(batch)
}

func (s *sweeper) runPools(ctx context.Context) {
	defer s.keep(nil)
	s.ages.longer = poolGrace - grace
	for rest := shortestPoolRest; sleep(ctx, rest) == nil; {
		var err error
		rest, err = s.sweepPools(ctx)
		if err != nil && ctx.Err() == nil {
			s.Log.Info("some unused values of pools could not be freed, and will be tried again", "error", err)
			rest = shortestPoolRest
		} else if len(s.kept) == 0 && s.Leads != nil {
			select {
			case <-s.Leads:
			case <-time.After(poolGrace):
			case <-ctx.Done():
			}
		}
	}
}

// sweepPools returns how long to rest before the next. It carries on past a group that is down.
func (s *sweeper) sweepPools(ctx context.Context) (rest time.Duration, _ error) {
	began, owners := time.Now(), s.Routes().Keyspace
	holders, counter := map[int]bool{}, uint64(0)
	leads := s.Store(func(store *session.Store, leads bool) {
		counter = store.Counter()
		if leads {
			store.PoolHolders(func(hashSlot int) { holders[owners.Owner(hashSlot)] = true })
		}
	})
	if ctx.Err() != nil {
		return shortestPoolRest, nil
	}
	s.ages.saw(counter, time.Now()) // as a follower too, or each change of leader would begin the grace again
	if !leads || len(holders) == 0 {
		s.keep(nil)
		return shortestPoolRest, nil
	}
	s.keep(append(slices.Collect(maps.Keys(holders)), s.Group))
	unused := suspects{}
	for cursor, more := []byte(nil), true; more; more = len(cursor) > 0 {
		var page []byte
		leads := s.Store(func(store *session.Store, _ bool) { page, cursor = store.ReservedPoolValues(cursor) })
		if !leads {
			return shortestPoolRest, nil
		}
		if err := unused.add(page); err != nil {
			return shortestPoolRest, err
		}
	}
	failure := s.strikeCarried(ctx, unused, holders)
	rest, atOnce := min(max(restPerListing*time.Since(began), shortestPoolRest), longestPoolRest), pipelineSize
	if failure == nil && unused.areMany() { // all the values of a group that is down are suspects, and none of those can be freed
		rest, atOnce = hurriedPoolRest, suspectsAtOnce
	}
	for batch := range unused.batches {
		if ctx.Err() != nil || s.kept[s.Group] == nil {
			break
		}
		failure = cmp.Or(failure, s.freeSuspects(ctx, batch, holders, atOnce))
	}
	return rest, failure
}

// strikeCarried asks each group which values it carries. Those that do not say are taken out of groups.
func (s *sweeper) strikeCarried(ctx context.Context, unused suspects, groups map[int]bool) error {
	var mu sync.Mutex
	return s.inEach(groups, func(group int) error {
		for cursor, pages := []byte(nil), 0; pages == 0 || len(cursor) > 0; pages++ {
			answer, err := s.kept[group].ask(ctx, "POOL.CARRIED", s.ownGroup(), cursor)
			next, page, ok := answer.pair()
			if !ok || pages > maxPages {
				return cmp.Or(err, errBadReply)
			}
			mu.Lock()
			cursor, err = next, unused.strike(page)
			mu.Unlock()
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// inEach takes a step for some groups at once. One for which it fails is left out of the rest of the sweep,
// since each further step would wait as long, and is dialled afresh for the next, with the latest credentials.
func (s *sweeper) inEach(groups map[int]bool, step func(group int) error) error {
	const atOnce = 64
	var steps errgroup.Group
	steps.SetLimit(atOnce)
	numbers, failures := slices.Collect(maps.Keys(groups)), make([]error, len(groups))
	for i, group := range numbers {
		steps.Go(func() error {
			failures[i] = step(group)
			return nil
		})
	}
	steps.Wait()
	var first error
	for i, group := range numbers {
		if failures[i] != nil {
			first = cmp.Or(first, fmt.Errorf("group %d: %w", group, failures[i]))
			s.kept[group].close()
			delete(s.kept, group)
			delete(groups, group)
		}
	}
	return first
}

// freeSuspects frees those that are unused and past their grace, if they are for the sessions of some groups.
func (s *sweeper) freeSuspects(ctx context.Context, batch []reservation, groups map[int]bool, atOnce int) error {
	var mu sync.Mutex
	owners, byGroup := s.Routes().Keyspace, map[int][]reservation{}
	err := s.inWaves(ctx, batch, atOnce, func(part []reservation) error {
		found, err := s.lookUp(ctx, part)
		mu.Lock()
		defer mu.Unlock()
		for _, r := range found {
			group := owners.OwnerOfKey(r.key)
			byGroup[group] = append(byGroup[group], r)
		}
		return err
	})
	if err != nil {
		s.keep(nil)
		return err
	}
	return s.inEach(groups, func(group int) error {
		return s.inWaves(ctx, byGroup[group], atOnce, func(part []reservation) error { return s.free(ctx, s.kept[group], part) })
	})
}
