package flow

import (
	"testing"
	"time"

	"example.com/muster/internal/tuning/timers"
)

// One bad moment can rank a slow follower among the prompt ones. Rounds then took
// as long as it did, and none was ever overdue, so it stayed there.
func TestASlowFollowerDoesNotStayPrompt(t *testing.T) {
	const ms = time.Millisecond
	d := NewDispatcher(&Config{Timing: timers.Timing{Hedge: 2 * ms, Lag: 48 * ms}}, []int{0, 1, 2, 3, 4}, 0, nil, nil)
	for place, usual := range []time.Duration{2 * ms, 22 * ms, 3 * ms, 3 * ms} {
		d.followers[place].roundTrip.usual = usual
	}
	if !d.Misranked(0) {
		t.Fatal("the slow follower went unnoticed")
	}
	d.Rank(0, func(int) bool { return true })
	if d.Misranked(0) || d.HedgeDelay() != 6*ms {
		t.Errorf("after ranking, a round is overdue after %v", d.HedgeDelay())
	}
}
