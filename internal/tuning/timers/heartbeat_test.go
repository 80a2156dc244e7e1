package timers

import (
	"testing"
	"time"
)

func TestAFollowerGoesOnHearingAnIdleLeaderHoweverSlowItsHeartbeats(t *testing.T) {
	for _, suspect := range []time.Duration{50 * time.Millisecond, Default().Suspect, 2 * time.Second} {
		timing := Suspecting(suspect)
		idle := Heartbeat{Clock: &Clock{Timing: timing, Now: time.Hour}, Idle: true}
		if silence := timing.LongestLeaderSilence(); silence <= idle.period() {
			t.Errorf("suspecting after %v: a leader is given %v, and speaks every %v", suspect, silence, idle.period())
		}
	}
}
