package voter

import (
	"testing"
	"time"
)

func TestOnlyLargeRoundsComeSoonerThanThePace(t *testing.T) {
	const pace = 4 * time.Millisecond
	for operations, want := range map[int]time.Duration{0: pace, 8: pace, fullRound: pace, 4 * fullRound: pace / 4} {
		var p pacer
		if p.began(pace, pace, operations); p.next() != pace+want {
			t.Errorf("a round of %d is followed after %v, want %v", operations, p.next()-pace, want)
		}
	}
}
