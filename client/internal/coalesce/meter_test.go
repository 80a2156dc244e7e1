package coalesce

import (
	"testing"
	"time"
)

func TestOnlyFrequentWakeUpsCauseAPause(t *testing.T) {
	var m meter
	var now time.Duration
	for _, c := range []struct {
		perMillisecond int
		want           time.Duration
	}{{40, 0}, {100, 400 * time.Microsecond}, {1000, longestPause}, {1, 0}} {
		var pause time.Duration
		for end := now + 2*meterWindow; now < end; {
			now += time.Millisecond
			pause = m.pause(now, c.perMillisecond)
		}
		if pause != c.want {
			t.Errorf("%d wake-ups a millisecond cause a pause of %v, want %v", c.perMillisecond, pause, c.want)
		}
	}
}
