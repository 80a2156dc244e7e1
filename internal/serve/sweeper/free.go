package sweeper

import (
	"context"
	"errors"
	"slices"

	"golang.org/x/sync/errgroup"

	"example.com/muster/internal/store/session"
)

type reservation struct{ alias, key, token []byte }

// calmPipelines are under way at once while the sweeper keeps up. A few long ones cost less than many short ones.
const calmPipelines = 2

// inWaves takes a step for some reservations, so many at a time.
func (s *sweeper) inWaves(ctx context.Context, all []reservation, atOnce int, step func(part []reservation) error) (failure error) {
	places := int64(1)
	if atOnce < pipelineSize {
		places = maxConnections / calmPipelines
	}
	for wave := range slices.Chunk(all, atOnce) {
		var parts errgroup.Group
		for part := range slices.Chunk(wave, pipelineSize) {
			parts.Go(func() error {
				if err := s.asking.Acquire(ctx, places); err != nil {
					return err
				}
				defer s.asking.Release(places)
				return step(part)
			})
		}
		if err := parts.Wait(); err != nil {
			failure = err
			if _, refused := errors.AsType[refusal](err); !refused {
				break // each further wave would wait as long
			}
		}
	}
	return failure
}

// lookUp fills in the keys and tokens of some aliases, and keeps those that are past their grace.
func (s *sweeper) lookUp(ctx context.Context, part []reservation) (old []reservation, _ error) {
	found, err := s.kept[s.Group].askEach(ctx, part, func(p *pipeline, r reservation) { p.add("ALIAS.GET", r.alias) })
	old = part[:0]
	for i, answer := range found {
		// A writer takes another value if its own is revoked, but reserves an ordinary alias again.
		isSpared := session.IsPooled(part[i].alias) && s.ages.hasJustArrived(part[i].alias, s.Group)
		if key, token, ok := answer.pair(); ok && s.ages.old(string(token)) && !isSpared {
			old = append(old, reservation{part[i].alias, key, token})
		}
	}
	return old, err
}

// free revokes reservations with the leader of their sessions, and then releases them. Revoking fails for one that is in use.
func (s *sweeper) free(ctx context.Context, leader *link, part []reservation) error {
	receipts, err := leader.askEach(ctx, part, func(p *pipeline, r reservation) { p.add("SESSION.REVOKE", r.key, r.alias, r.token) })
	if err != nil {
		return err
	}
	revoked := part[:0]
	for i, answer := range receipts {
		if receipt, _, ok := answer.cutText(); ok {
			revoked = append(revoked, reservation{alias: part[i].alias, token: receipt})
		}
	}
	_, err = s.kept[s.Group].askEach(ctx, revoked, func(p *pipeline, r reservation) { p.add("ALIAS.RELEASE", r.alias, r.token) })
	return err
}
