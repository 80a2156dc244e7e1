package pace

import (
	"testing"
	"time"
)

func TestOnlyLargeRoundsComeSoonerThanThePace(t *testing.T) {
	const pace = 4 * time.Millisecond
	for operations, want := range map[int]time.Duration{0: pace, 8: pace, FullRound - 1: pace, FullRound: 0} {
		var p Pacer
		if p.Began(pace, pace, 0); p.Next(operations) != pace+want {
			t.Errorf("a round of %d comes after %v, want %v", operations, p.Next(operations)-pace, want)
		}
	}
}

func TestPacingEndsOnlyForRequestsThatFollowTheirAnswers(t *testing.T) {
	const pace = 4 * time.Millisecond
	for arrival, wantOff := range map[time.Duration]bool{pace / 4: true, pace * 7 / 8: false} {
		var p Pacer
		off := false
		for now := pace; now < 100*pace; now += pace {
			p.Began(now, pace, 0)
			off = off || p.Next(1) == now
			p.Arrived(now + arrival)
		}
		if off != wantOff {
			t.Errorf("with requests %v into each gap, pacing was turned off: %v", arrival, off)
		}
	}
}
