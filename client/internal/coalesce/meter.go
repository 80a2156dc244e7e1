package coalesce

import "time"

const (
	// The pause is pausePerRate for each wake-up a second, but none if that is less than
	// shortestPause, and at most longestPause. So it begins at 50,000 wake-ups a second.
	pausePerRate                = 4 * time.Nanosecond
	shortestPause, longestPause = 200 * time.Microsecond, time.Millisecond
	// The rate is measured over meterWindow, which is long enough to even out a burst.
	meterWindow = 20 * time.Millisecond
)

// A meter chooses the pause from the rate at which readers and writers are woken. That is
// the cost which a pause reduces. Calls that are merely slow, or that travel in batches, add nothing to it.
type meter struct {
	since   time.Duration
	wakeUps int
	chosen  time.Duration
}

func (m *meter) pause(now time.Duration, wakeUps int) time.Duration {
	m.wakeUps += wakeUps
	if now-m.since >= meterWindow {
		rate := time.Duration(m.wakeUps) * time.Second / (now - m.since)
		*m = meter{since: now}
		if pause := rate * pausePerRate; pause >= shortestPause {
			m.chosen = min(pause, longestPause)
		}
	}
	return m.chosen
}
