package sweeper

import (
	"context"
	"errors"
	"slices"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"
)

type reservation struct{ alias, key, token string }

// inWaves takes a step for some reservations, so many at a time.
func (s *sweeper) inWaves(all []reservation, atOnce int, step func(part []reservation) error) (failure error) {
	for wave := range slices.Chunk(all, atOnce) {
		var parts errgroup.Group
		for part := range slices.Chunk(wave, pipelineSize) {
			s.asking <- struct{}{}
			parts.Go(func() error {
				defer func() { <-s.asking }()
				return step(part)
			})
		}
		if err := parts.Wait(); err != nil {
			failure = err
			if _, refused := errors.AsType[redis.Error](err); !refused {
				break // each further wave would wait as long
			}
		}
	}
	return failure
}

// lookUp gets the keys and tokens of some aliases. It returns those that are past their grace, by their sessions' groups.
func (s *sweeper) lookUp(ctx context.Context, part []reservation) (map[int][]reservation, error) {
	found, err := ask(ctx, s.kept[s.Group], part, func(r reservation) []any { return []any{"ALIAS.GET", r.alias} })
	owners, byGroup := s.Routes().Keyspace, map[int][]reservation{}
	for i, reply := range found {
		if r, ok := parseReservation(part[i].alias, reply); ok && s.ages.old(r.token) {
			group := owners.OwnerOfKey([]byte(r.key))
			byGroup[group] = append(byGroup[group], r)
		}
	}
	return byGroup, err
}

// parseReservation parses a reply to ALIAS.GET. The address that it came from was only a hint, so it may have any shape.
func parseReservation(alias string, reply any) (_ reservation, ok bool) {
	fields, _ := reply.([]any)
	if len(fields) != 2 {
		return reservation{}, false
	}
	key, hasKey := fields[0].(string)
	token, hasToken := fields[1].(string)
	return reservation{alias, key, token}, hasKey && hasToken
}

// free revokes reservations with the leader of their sessions, and then releases them. Revoking fails for one that is in use.
func (s *sweeper) free(ctx context.Context, leader *redis.Client, part []reservation) error {
	receipts, err := ask(ctx, leader, part, func(r reservation) []any { return []any{"SESSION.REVOKE", r.key, r.alias, r.token} })
	if err != nil {
		return err
	}
	var revoked []reservation
	for i, r := range part {
		if receipt, ok := receipts[i].(string); ok {
			revoked = append(revoked, reservation{alias: r.alias, token: receipt})
		}
	}
	_, err = ask(ctx, s.kept[s.Group], revoked, func(r reservation) []any { return []any{"ALIAS.RELEASE", r.alias, r.token} })
	return err
}
