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
