package bench

import (
	"context"
	"errors"
	"fmt"
	"time"

	"example.com/muster/internal/lab/bench/oracle"
)

const (
	// sweepDeadline leaves time for a group that is still starting, or holding a roll call.
	sweepDeadline = 30 * time.Second
	// A sweep keeps at most this many operations, and bytes of values, in flight in each lane.
	sweepWindow, sweepBytes = 512, 1 << 20
)

// sweep visits every key of a lane once, as fast as the store answers, and is not timed.
type sweep struct {
	kind            oracle.Kind // Read; Create, for the keys that are absent; or Delete, for the rest
	next, keys      int
	answered, found int64
	lastSent        time.Duration
	err             error // the first failure, which ends the sweep
}

func (s *sweep) over() bool { return s.next == s.keys || s.err != nil }

func (s *sweep) note(a *oracle.Answer) {
	switch {
	case a.Outcome == oracle.Found:
		s.found++
		s.answered++
	case a.Outcome.Final():
		s.answered++
	case s.err == nil && a.Outcome == oracle.Rejected:
		s.err = errors.New(string(a.Value))
	case s.err == nil:
		s.err = fmt.Errorf("no answer in %v (%v); see muster status", sweepDeadline, a.Outcome)
	}
}

func (l *lane) sendSweep(now time.Duration) {
	window := min(sweepWindow, sweepBytes/l.load.ValueSize)
	for s := l.sweep; !s.over() && l.oracle.Span() < window; s.next++ {
		switch {
		case s.kind == oracle.Create && !l.oracle.Absent(s.next):
			l.mix.changed(s.next, now) // an earlier run may have left it to expire
		case s.kind == oracle.Delete && l.oracle.Absent(s.next):
		case l.client.Room():
			s.lastSent = now
			l.send(l.begin(s.kind, s.next, now, now))
		case now-s.lastSent > sweepDeadline:
			s.note(&oracle.Answer{Outcome: oracle.Unsent})
		default:
			return
		}
	}
}

// sweep runs a sweep in every lane, and returns them once all are over.
func (b *Bench) sweep(ctx context.Context, kind oracle.Kind) ([]*sweep, error) {
	var sweeps []*sweep
	b.eachLane(func(l *lane) {
		l.sweep = &sweep{kind: kind, keys: len(l.mix.keys), lastSent: clock()}
		sweeps = append(sweeps, l.sweep)
	})
	if err := b.awaitIdle(ctx); err != nil {
		return nil, err
	}
	b.eachLane(func(l *lane) { l.sweep = nil })
	return sweeps, nil
}
