package bench

import (
	"math/rand/v2"
	"time"
)

// schedule is a lane's arrivals: a Poisson process that takes no notice of the answers.
// Operations that are due but cannot be sent take no memory: due merely falls behind the clock.
type schedule struct {
	steps   []Step // the current one first; empty once it is over
	share   float64
	stepEnd time.Duration
	due     time.Duration // of the next operation
}

// withBursts multiplies the rate in the sixth second of every ten, so that a window has a burst and what follows it.
func withBursts(steps []Step, times float64) (offered []Step) {
	var at time.Duration
	for _, s := range steps {
		for end := at + s.Length; at < end; {
			piece := Step{s.Rate, min(end-at, time.Second-at%time.Second)}
			if at/time.Second%10 == 5 {
				piece.Rate *= times
			}
			offered, at = append(offered, piece), at+piece.Length
		}
	}
	return offered
}

func newSchedule(steps []Step, share float64, start time.Duration) schedule {
	s := schedule{steps: steps, share: share, stepEnd: start + steps[0].Length, due: start}
	s.advance(1)
	return s
}

func (s *schedule) over() bool { return len(s.steps) == 0 }

// advance passes over so many arrivals: one for each command of the operation that was due.
func (s *schedule) advance(arrivals int) {
	for ; arrivals > 0 && !s.over(); arrivals-- {
		s.next()
	}
}

func (s *schedule) next() {
	for {
		wait := rand.ExpFloat64() / (s.steps[0].Rate * s.share) * float64(time.Second)
		if wait < float64(s.stepEnd-s.due) {
			s.due += time.Duration(wait + 0.5)
			return
		}
		if s.due, s.steps = s.stepEnd, s.steps[1:]; s.over() {
			return
		}
		s.stepEnd += s.steps[0].Length
	}
}
