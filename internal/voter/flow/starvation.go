package flow

import (
	"math"
	"time"
)

// A Starvation estimates how long this process may next be kept from running, from how
// late its timers have fired. That warns of a long silence before there has been one.
//
// The estimate follows the worst recent lateness. But a busy machine has a bad moment
// now and then too, and must still fail over within 200 ms. So the lasting estimate
// exceeds mildAllowance only while the process is losing much of its time.
type Starvation struct {
	// worst is the greatest Allowance, and lost the sum of all lateness. Both fade, and are as of the time at.
	worst, lost, at time.Duration
}

const (
	// Timers are up to calmLateness late on any machine. Beyond that, the next
	// stall on a starved one is seldom over stallFactor times the last.
	calmLateness, stallFactor   = 3 * time.Millisecond, 4
	worstHalfLife, lostHalfLife = time.Second, 250 * time.Millisecond

	// mildAllowance is the most that still lets a frozen leader be replaced within 200 ms.
	mildAllowance = 60 * time.Millisecond
)

// Allowance returns the stall to expect of a process whose timer was so late.
func Allowance(late time.Duration) time.Duration { return stallFactor * max(late-calmLateness, 0) }

// Observe records how late a timer fired. A long pause counts for no more than would
// bring the wait for a busy leader up to that for any other.
func (s *Starvation) Observe(cfg *Config, now, late time.Duration) {
	if late > calmLateness {
		allowance := min(Allowance(late), cfg.Election-cfg.BusyElection)
		worst, lost := s.faded(now)
		s.worst, s.lost, s.at = max(worst, allowance), lost+allowance/stallFactor, now
	}
}

// Allowance returns the stall to expect now, and as much of it as lasting starvation justifies.
func (s *Starvation) Allowance(now time.Duration) (worst, lasting time.Duration) {
	worst, lost := s.faded(now)
	return worst, min(worst, max(mildAllowance, 2*lost))
}

func (s *Starvation) faded(now time.Duration) (worst, lost time.Duration) {
	fade := func(d, halfLife time.Duration) time.Duration {
		return time.Duration(float64(d) * math.Exp2(float64(s.at-now)/float64(halfLife)))
	}
	return fade(s.worst, worstHalfLife), fade(s.lost, lostHalfLife)
}
