package pace

import (
	"testing"
	"time"
)

// The machine's load is a fixed part, and a part that doubles with the number of rounds.
func TestTheIntervalSettlesWhateverTheLoad(t *testing.T) {
	settled, before := map[time.Duration]bool{}, Shortest
	for usual := 0.01; usual < 1.5; usual += 0.01 {
		busy := func(interval time.Duration) float64 {
			return min(usual*(0.7+0.3*float64(Usual)/float64(interval)), 1)
		}
		interval := Usual
		for range steps {
			interval = Adapt(interval, busy(interval), time.Second)
		}
		if next := Adapt(interval, busy(interval), time.Second); next != interval || interval < before {
			t.Errorf("with a load of %.2f the interval goes from %v to %v, and with less it was %v", usual, interval, next, before)
		}
		settled[interval], before = true, interval
	}
	if len(settled) != len(steps) {
		t.Errorf("only %v were ever chosen", settled)
	}
}

func TestABusyMachineAloneDoesNotLengthenRoundsThatAreQuick(t *testing.T) {
	interval := Longest
	for range steps {
		interval = Adapt(interval, 1, interval/4+time.Millisecond)
	}
	if interval != Usual {
		t.Errorf("the interval settles at %v", interval)
	}
}

func TestAWitnessesGroupsBeginTheirRoundsTogether(t *testing.T) {
	const groups, witnesses = 400, 20
	together := map[[2]int]int{}
	for group := range groups {
		var p Pacer
		p.Began(time.Second+time.Duration(group)*137*time.Microsecond, 2*Usual, Phase(group, groups, witnesses, 2*Usual))
		together[[2]int{group % witnesses, int(p.Next(1) % (2 * Usual))}]++
	}
	for at, n := range together {
		if n != groups/witnesses {
			t.Errorf("%d groups of witness %d begin at %v", n, at[0], time.Duration(at[1]))
		}
	}
}

func TestAWitnessWaitsOnlyForTheGroupsThatArrivedTogetherLastTime(t *testing.T) {
	const pace, step = time.Millisecond, 100 * time.Microsecond
	var p Pacer
	now := time.Second
	// waitAfter returns how long the round still waits when the groups have arrived.
	waitAfter := func(gap time.Duration, groups ...int) time.Duration {
		now += gap
		for _, group := range groups {
			now += step
			p.Gathering.Arrived(now, group)
		}
		wait := max(p.Next(1)-now, 0)
		p.Began(now+wait, pace, 0)
		return wait
	}
	for i, c := range []struct {
		gap    time.Duration
		groups []int
		want   time.Duration
	}{
		{Usual, []int{0, 2, 4}, 0},
		{Usual, []int{4, 0, 2}, 0},
		{Usual, []int{2, 4}, longestGathering - step},
		{Usual, []int{4, 2}, 0},
		{time.Second, []int{2}, 0},
		{Usual, []int{2, 4}, 0},
		{Usual / 2, []int{6, 8}, 0},
		{Usual / 2, []int{2}, 0}, // two are not most of four
	} {
		if got := waitAfter(c.gap, c.groups...); got != c.want {
			t.Errorf("round %d, of groups %v, waits %v, want %v", i, c.groups, got, c.want)
		}
	}
}

func TestOnlySlowSyncsLengthenTheInterval(t *testing.T) {
	const ms = time.Millisecond
	for sync, want := range map[time.Duration]time.Duration{0: Shortest, 2 * ms: Shortest, 3 * ms: 6 * ms, 5 * ms: 8 * ms, time.Second: Longest} {
		if got := Least(sync); got != want {
			t.Errorf("with syncs of %v the interval is at least %v, want %v", sync, got, want)
		}
	}
}
