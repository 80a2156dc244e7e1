package server

import (
	"time"

	"example.com/muster/internal/tuning/pace"
)

// reviewGap is the time between two looks at how busy a leader's machine is.
const reviewGap = 250 * time.Millisecond

// A roundInterval is the time between this voter's rounds, when it leads.
type roundInterval struct {
	current    time.Duration
	reviewedAt time.Duration
	rounds     uint64 // that had begun by then
	// processors belongs to a goroutine while reviewing is set.
	processors processorMeter
	reviewing  bool
}

// reviewInterval fits the interval to the machine, unless fleet.toml names one. A voter that begins few rounds does not look.
func (s *server) reviewInterval(now time.Duration) {
	const fewRounds = 16
	r := &s.interval
	if r.reviewing || now < r.reviewedAt+reviewGap || s.timings.rounds.Count() < r.rounds+fewRounds {
		return
	}
	r.reviewedAt, r.rounds = now, s.timings.rounds.Count()
	if s.cfg.Fleet.RoundIntervalMS != 0 {
		s.useInterval(r.current) // the wall clock may have been set
		return
	}
	r.reviewing = true
	go func() {
		busy, known := r.processors.busy()
		s.loop.Post(func() {
			r.reviewing = false
			if known {
				r.current = pace.Adapt(r.current, busy)
			}
			s.useInterval(r.current)
		})
	}()
}

func (s *server) useInterval(interval time.Duration) {
	if s.isWitness() {
		interval /= witnessPaceShare
	}
	wall := time.Duration(time.Now().UnixNano()) - s.loop.Now()
	s.voter.SetPace(interval, wall+pace.Phase(s.cfg.Group, len(s.credentials.Layout().WitnessVoters)))
}
