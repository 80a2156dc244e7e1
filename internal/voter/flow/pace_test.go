package flow

import (
	"testing"
	"time"
)

func TestOnlyLargeRoundsComeSoonerThanThePace(t *testing.T) {
	const pace = 4 * time.Millisecond
	for operations, want := range map[int]time.Duration{0: pace, 8: pace, fullRound - 1: pace, fullRound: 0} {
		var p Pacer
		if p.Began(pace, pace); p.Next(operations) != pace+want {
			t.Errorf("a round of %d comes after %v, want %v", operations, p.Next(operations)-pace, want)
		}
	}
}
