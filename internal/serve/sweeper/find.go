package sweeper

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/muster/internal/store/session"
)

// Most reservations are in use when a sweep begins. So it lists them from its own voter's memory,
// and asks about a page of them in one command, which takes no round. Both are only hints.

// The memory for the reservations that are checked together grows with the fleet, so that each connection has much to ask.
const batchBytes, batchBytesPerGroup = 1 << 20, 32 << 10

// A share is the reservations of one batch that are for one group's sessions.
type share struct {
	pages []session.Claims
	// count is of all of them, and inLast of those on the last page.
	count, inLast int
}

func (sh *share) add(key, alias []byte) {
	if len(sh.pages) == 0 || sh.inLast == session.MaxPage || len(sh.pages[len(sh.pages)-1]) >= session.MaxClaims/2 {
		sh.pages, sh.inLast = append(sh.pages, nil), 0
	}
	last := &sh.pages[len(sh.pages)-1]
	*last, sh.count, sh.inLast = last.Append(key, alias), sh.count+1, sh.inLast+1
}

// sweep goes once through the reservations for the sessions of the chosen groups.
func (s *sweeper) sweep(ctx context.Context, chosen func(group int) bool) (failure error) {
	for cursor, more := uint64(0), true; more; more = cursor != 0 {
		var shares []share
		shares, cursor = s.list(cursor, chosen)
		var visits errgroup.Group
		visits.SetLimit(maxConnections)
		for group, sh := range shares {
			if sh.count == 0 {
				continue
			}
			if s.kept[group] == nil {
				if sleep(ctx, dialGap) != nil {
					break
				}
				s.dials++
			}
			visits.Go(func() error {
				if err := s.visit(ctx, group, sh); err != nil {
					return fmt.Errorf("group %d: %w", group, err)
				}
				return nil
			})
		}
		failure = cmp.Or(failure, visits.Wait())
	}
	return failure
}

// list returns a batch of the reservations that are past their grace, by their sessions' groups. The next cursor is zero at the end.
func (s *sweeper) list(cursor uint64, chosen func(group int) bool) (_ []share, next uint64) {
	m, settled, size := s.Routes(), s.ages.settled, 0
	shares := make([]share, m.Groups())
	add := func(alias, key []byte, token uint64) {
		if group := m.Keyspace.OwnerOfKey(key); group < len(shares) && chosen(group) && token <= settled && !session.IsPooled(alias) {
			shares[group].add(key, alias)
			size += len(key) + len(alias)
		}
	}
	for {
		leads := s.Store(func(store *session.Store, _ bool) { cursor = store.EachReservation(cursor, add) })
		if !leads {
			return nil, 0
		}
		if cursor == 0 || size >= batchBytes+len(shares)*batchBytesPerGroup {
			return shares, cursor
		}
	}
}

// visit frees those of a share that are unused.
func (s *sweeper) visit(ctx context.Context, group int, sh share) error {
	leader, most := s.kept[group], maxConnections*pipelineSize
	if leader == nil {
		dialled := s.dial(group)
		defer dialled.close()
		leader, most = dialled, pipelineSize // on that one connection
	}
	var unused []reservation
	for _, page := range sh.pages {
		answer, err := leader.ask(ctx, "ALIAS.CHECK", page)
		if answer == nil || answer.err("ERR") != nil { // without a hint, it tries them all
			return err
		}
		verdicts, _, _ := answer.cutText()
		unused = appendUnused(unused, page, verdicts)
	}
	s.inUse.Add(int64(sh.count - len(unused)))
	return s.inWaves(ctx, unused, min(stride(len(unused), sh.count), most), func(part []reservation) error {
		part, err := s.lookUp(ctx, part)
		if err != nil {
			return err
		}
		owners := s.Routes().Keyspace
		return s.free(ctx, leader, slices.DeleteFunc(part, func(r reservation) bool { return owners.OwnerOfKey(r.key) != group }))
	})
}

// appendUnused appends those of a page that are not said to be carried, with only their aliases set.
// The verdicts have come from an address that was only a hint, so there may be any number.
func appendUnused(unused []reservation, page session.Claims, verdicts []byte) []reservation {
	i := 0
	for _, alias := range page.All() {
		if i >= len(verdicts) || verdicts[i] == 0 {
			unused = append(unused, reservation{alias: alias})
		}
		i++
	}
	return unused
}
