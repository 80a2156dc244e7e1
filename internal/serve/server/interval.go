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
	// answered counts the requests since then, and waited is the time that they took.
	answered, waited time.Duration
	// sync is a moving average of this voter's syncs.
	sync time.Duration
	// processors belongs to a goroutine while reviewing is set.
	processors processorMeter
	reviewing  bool
}

func (r *roundInterval) observe(took time.Duration) {
	r.answered, r.waited = r.answered+1, r.waited+took
}

// synced takes the time of a sync. One stall moves the average little.
func (r *roundInterval) synced(took time.Duration) {
	r.sync += (min(took, r.sync+pace.Usual) - r.sync) / 64
}

// reviewInterval fits the interval to the machine, unless fleet.toml names one. A voter that begins few rounds does not look.
func (s *server) reviewInterval(now time.Duration) {
	const fewRounds = 16
	r, t := &s.interval, &s.timings
	if r.reviewing || now < r.reviewedAt+reviewGap || t.rounds.Count() < r.rounds+fewRounds {
		return
	}
	r.reviewedAt, r.rounds = now, t.rounds.Count()
	if s.cfg.Fleet.RoundIntervalMS != 0 {
		s.useInterval(r.current) // the wall clock may have been set
		return
	}
	took := r.waited / max(r.answered, 1)
	r.reviewing, r.answered, r.waited = true, 0, 0
	go func() {
		busy, known := r.processors.busy()
		s.loop.Post(func() {
			r.reviewing = false
			if known {
				r.current = pace.Adapt(r.current, busy, took)
			}
			if len(s.credentials.Layout().Voters) > 1 {
				r.current = max(r.current, pace.Least(r.sync))
			}
			s.useInterval(r.current)
		})
	}()
}

// quickSync is how long a sync may usually take, and still be made on the loop. A leader has its followers to hear
// meanwhile, but a follower has little else to do. On a crowded machine, waking another thread would only add to the crowd.
func (s *server) quickSync() time.Duration {
	if s.voter.Leads() {
		return max(s.interval.current, pace.Usual) * 3 / 4
	}
	return 2 * pace.Usual
}

func (s *server) useInterval(interval time.Duration) {
	if s.isWitness() {
		interval = 0 // its groups set the pace
	}
	layout := s.credentials.Layout()
	wall := time.Duration(time.Now().UnixNano()) - s.loop.Now()
	s.voter.SetPace(interval, wall+pace.Phase(s.cfg.Group, len(layout.Voters), len(layout.WitnessVoters), interval))
}
