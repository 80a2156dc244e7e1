package sweeper

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"example.com/muster/internal/store/session"
)

const (
	// A count is begun again until straysPatience has passed, which outlasts an election or the move of some hash slots.
	straysPatience, straysPause = 3 * time.Second, 100 * time.Millisecond
	// straysLinger is for how long its links are kept for the next.
	straysLinger = time.Second
)

// A StrayCounter asks every group for the strays (session/strays.go) in the ranges of new pools, over links like a sweeper's.
type StrayCounter struct {
	sweeper *sweeper
	// turn is held during a count, so that no number of clients makes a leader open more connections.
	turn chan struct{}
	idle *time.Timer
}

// NewStrayCounter connects to nobody until it is used.
func NewStrayCounter(cfg Config) *StrayCounter {
	c := &StrayCounter{sweeper: newSweeper(cfg), turn: make(chan struct{}, 1)}
	c.idle = time.AfterFunc(straysLinger, func() {
		c.turn <- struct{}{}
		c.sweeper.keep(nil)
		<-c.turn
	})
	return c
}

// Count fails unless it finds some, or all the groups of one map have answered.
func (c *StrayCounter) Count(ctx context.Context, ranges []session.PoolRange) (strays int, err error) {
	ctx, cancel := context.WithTimeout(ctx, straysPatience)
	defer cancel()
	select {
	case c.turn <- struct{}{}:
	case <-ctx.Done():
		return 0, ctx.Err()
	}
	defer func() { <-c.turn }()
	defer c.idle.Reset(straysLinger)
	for {
		strays, err = c.sweeper.countStrays(context.WithoutCancel(ctx), ranges) // a large fleet may take longer
		if strays > 0 || err == nil || sleep(ctx, straysPause) != nil {
			return strays, err
		}
	}
}

func (s *sweeper) countStrays(ctx context.Context, ranges []session.PoolRange) (int, error) {
	anchors, groups := s.Routes().Keyspace.Anchors(), map[int]bool{}
	for group, anchor := range anchors {
		if anchor != "" {
			groups[group] = true
		}
	}
	s.keep(slices.Collect(maps.Keys(groups)))
	var strays atomic.Int64
	err := s.inEach(groups, func(group int) error {
		var p pipeline
		for _, r := range ranges {
			p.add("POOL.STRAYS", []byte(anchors[group]), r.Pool, r.First, r.Last)
		}
		answers, err := s.kept[group].send(ctx, &p)
		for _, answer := range answers {
			n, ok := answer.number()
			if !ok || n < 0 {
				return cmp.Or(answer.err(), errBadReply)
			}
			strays.Add(int64(n))
		}
		return err
	})
	return int(strays.Load()), err
}
