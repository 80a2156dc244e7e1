package flow

import (
	"testing"
	"time"
)

func TestOnlyLastingStarvationEarnsMoreThanAMildAllowance(t *testing.T) {
	const ms = time.Millisecond
	cfg := &Config{Election: 450 * ms, BusyElection: 70 * ms}
	for name, c := range map[string]struct {
		stalls      int
		late, after time.Duration
		least, most time.Duration
	}{
		"punctual":                 {100, 3 * ms, 0, 0, 0},
		"one bad moment":           {1, 30 * ms, 0, mildAllowance, mildAllowance},
		"one stall after another":  {10, 30 * ms, 0, 100 * ms, 120 * ms},
		"a second after the burst": {10, 100 * ms, time.Second, mildAllowance, mildAllowance},
		"a long pause":             {3, time.Hour, 0, mildAllowance, 380 * ms},
		"ten seconds after it":     {1, time.Hour, 10 * time.Second, 0, ms},
	} {
		var s Starvation
		var now time.Duration
		for range c.stalls {
			now += c.late
			s.Observe(cfg, now, c.late)
		}
		if _, got := s.Allowance(now + c.after); got < c.least || got > c.most {
			t.Errorf("%s: the allowance is %v, want %v to %v", name, got, c.least, c.most)
		}
	}
}
