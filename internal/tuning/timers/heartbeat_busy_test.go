package timers

import (
	"testing"
	"time"
)

// Rounds that only expire sessions make a leader busy, though no client has given it anything to do.
func TestALeaderThatIsSuspectedQuicklyNeverSlowsItsHeartbeats(t *testing.T) {
	c := &Clock{Timing: Default(), Now: time.Hour}
	h := c.NewHeartbeat()
	c.Now += c.Timing.Idle
	for range busyRounds {
		h.RoundBegan(0)
	}
	for h.Sent(true); h.Busy; h.Sent(true) {
		if gap := h.Next() - c.Now; gap >= c.Timing.Suspect {
			t.Fatalf("it is silent for %v, and its followers campaign after %v", gap, c.Timing.Suspect)
		}
		c.Now = h.Next()
	}
	if gap := h.Next() - c.Now; gap != idleBeats*c.Timing.Heartbeat {
		t.Errorf("once it is no longer busy, it speaks every %v", gap)
	}
}

func TestALeaderIsBusyIfItsRoundsLeaveNoTimeForMore(t *testing.T) {
	for interval, busy := range map[time.Duration]bool{Default().Heartbeat / 2: true, Default().Heartbeat / 4: false} {
		c := &Clock{Timing: Default(), Now: time.Hour}
		h := c.NewHeartbeat()
		h.RoundBegan(interval)
		c.Now = h.Next()
		h.Sent(true)
		if h.Busy != busy {
			t.Errorf("[busy] after one round, at a pace of %v, it is busy: %v", interval, h.Busy)
		}
	}
}
