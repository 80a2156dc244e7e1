package flow

import "time"

// A FailureDetector decides how long a follower waits for a busy leader.
//
// The wait is twice the longest recent silence, so it grows on a crowded machine
// or a poor network before that causes an election. A silence that does cause one
// doubles it. What has been added halves again in every Config.Settle.
type FailureDetector struct {
	longest, longestAt time.Duration
}

func (d *FailureDetector) recent(cfg *Config, now time.Duration) time.Duration {
	return d.longest >> min((now-d.longestAt)/cfg.Settle, 63)
}

// Timeout returns the wait, which is between Config.BusyElection and Config.Election.
func (d *FailureDetector) Timeout(cfg *Config, now time.Duration) time.Duration {
	return min(max(2*d.recent(cfg, now), cfg.BusyElection), cfg.Election)
}

// Observe records a silence that has just ended. It counts for no more than the
// timeout, so that one long outage does not slow the next failover for minutes.
func (d *FailureDetector) Observe(cfg *Config, now, silence time.Duration) {
	if silence >= d.recent(cfg, now) {
		d.longest, d.longestAt = min(silence, d.Timeout(cfg, now)), now
	}
}

// A Starvation estimates how long this process may next be kept from running, from how
// late its timers have fired. That warns of a long silence before there has been one.
type Starvation struct {
	worst, worstAt time.Duration
}

const (
	// Timers are up to calmLateness late on any machine. Beyond that, the longest
	// stall on a starved one is seldom stallFactor times the worst of the last seconds.
	calmLateness, stallFactor = 3 * time.Millisecond, 4
	starvationHalfLife        = time.Second
)

// Allowance returns the stall to expect of a process whose timer was so late.
func Allowance(late time.Duration) time.Duration { return stallFactor * max(late-calmLateness, 0) }

// Observe records how late a timer fired. A long pause counts for no more than would
// bring the wait for a busy leader up to that for any other.
func (s *Starvation) Observe(cfg *Config, now, late time.Duration) {
	if late <= calmLateness {
		return
	}
	if allowance := min(Allowance(late), cfg.Election-cfg.BusyElection); allowance > s.Allowance(now) {
		s.worst, s.worstAt = allowance, now
	}
}

// Allowance returns the stall to expect now. It falls by half, in a straight line, in each starvationHalfLife.
func (s *Starvation) Allowance(now time.Duration) time.Duration {
	age := now - s.worstAt
	from := s.worst >> min(age/starvationHalfLife, 63)
	return from - from*(age%starvationHalfLife)/(2*starvationHalfLife)
}
