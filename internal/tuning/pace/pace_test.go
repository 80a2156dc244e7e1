package pace

import (
	"testing"
	"time"
)

func TestOnlyLargeRoundsComeSoonerThanThePace(t *testing.T) {
	const pace = 4 * time.Millisecond
	for operations, want := range map[int]time.Duration{0: pace, 8: pace, FullRound - 1: pace, FullRound: 0} {
		var p Pacer
		if p.Began(pace, pace); p.Next(operations) != pace+want {
			t.Errorf("a round of %d comes after %v, want %v", operations, p.Next(operations)-pace, want)
		}
	}
}

// gapAfter runs rounds of which the leader is late for each, and returns the last gap.
func gapAfter(p *Pacer, pace, late time.Duration, rounds int) time.Duration {
	for range rounds {
		now := p.Next(1) + late
		p.Running(now)
		p.Overlap()
		p.Began(now, pace)
	}
	return p.Next(1) - p.BeganAt()
}

func TestTheGapGrowsOnlyWhileTheMachineIsCrowded(t *testing.T) {
	const pace = 4 * time.Millisecond
	var p Pacer
	for _, step := range []struct {
		late        time.Duration
		rounds      int
		least, most time.Duration
	}{
		{pace / 40, 2000, pace, pace},
		{time.Minute, 1, pace, pace},
		{pace / 8, 2000, pace * 5 / 4, pace * 7 / 4},
		{pace, 2000, 2 * pace, 2 * pace},
		{0, 2000, pace, pace},
	} {
		if gap := gapAfter(&p, pace, step.late, step.rounds); gap < step.least || gap > step.most {
			t.Errorf("after %d rounds that were %v late the gap is %v", step.rounds, step.late, gap)
		}
	}
}

func TestPacingEndsOnlyForRequestsThatFollowTheirAnswers(t *testing.T) {
	const pace = 4 * time.Millisecond
	for arrival, wantOff := range map[time.Duration]bool{pace / 4: true, pace * 7 / 8: false} {
		var p Pacer
		off := false
		for now := pace; now < 100*pace; now += pace {
			p.Began(now, pace)
			off = off || p.Next(1) == now
			p.Arrived(now + arrival)
		}
		if off != wantOff {
			t.Errorf("with requests %v into each gap, pacing was turned off: %v", arrival, off)
		}
	}
}
