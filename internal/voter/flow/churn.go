package flow

import "time"

// A Churn lengthens the wait beyond Config.Election while one leader after another is silent for
// that long. The cause is then likely to be an overload, which passes to each new leader, and
// which every election makes worse, since clients send their calls again.
type Churn struct {
	losses    int // of leaders, each soon after the last
	term      uint64
	troubleAt time.Duration
}

// The wait doubles with each loss after the first quickLosses, but stays well under the time after which a roll call steps in.
const quickLosses, mostChurnDoublings = 2, 3

// Timeout returns the least wait, which is zero unless there has lately been churn.
func (c *Churn) Timeout(cfg *Config, now time.Duration) time.Duration {
	if c.losses <= quickLosses || now-c.troubleAt > cfg.Settle {
		return 0
	}
	return cfg.Election << min(c.losses-quickLosses, mostChurnDoublings)
}

// Heard records a silence that has ended. If only the longer wait has saved the leader, that wait is still needed.
func (c *Churn) Heard(cfg *Config, now, silence time.Duration) {
	if silence >= cfg.Election && silence < c.Timeout(cfg, now) {
		c.troubleAt = now
	}
}

// Lost records that the leader of a term has been silent for the whole of a wait.
func (c *Churn) Lost(cfg *Config, now, wait time.Duration, term uint64) {
	if wait < cfg.Election || term == c.term {
		return
	}
	if now-wait-c.troubleAt > cfg.Settle/2 {
		c.losses = 0
	}
	c.losses, c.term, c.troubleAt = c.losses+1, term, now
}
