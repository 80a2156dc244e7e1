package timers

import (
	"testing"
	"time"
)

func TestOnlyALargeFleetSplitsItsNotesBetweenAPair(t *testing.T) {
	p := Preference{Clock: &Clock{Timing: Default()}}
	for groups, want := range map[int]int{2: 0, fewGroups: 0, 40: 20} {
		toSecond := 0
		for group := range groups {
			toSecond += p.First(group, groups)
		}
		if toSecond != want {
			t.Errorf("%d of %d groups prefer the second witness, want %d", toSecond, groups, want)
		}
	}
}

func TestAPassingStallSendsNoGroupToItsOtherWitness(t *testing.T) {
	for stall, want := range map[time.Duration]int{50 * time.Millisecond: 0, 150 * time.Millisecond: 1} {
		p := Preference{Clock: &Clock{Timing: Default()}}
		for ; p.Now < stall; p.Now += p.Timing.Pace {
			p.Hedged()
		}
		if got := p.First(0, 1); got != want {
			t.Errorf("after %v, witness %d is first", stall, got)
		}
	}
}

func TestAFewBusyGroupsSplitTheirNotesToo(t *testing.T) {
	const groups = 4
	p := Preference{Clock: &Clock{Timing: Default()}}
	for _, c := range []struct{ rate, want int }{{fewBytes / 2, 0}, {2 * fewBytes, 1}, {fewBytes / 2, 0}} {
		for range 300 {
			p.Now += time.Second / 100
			p.Noted(c.rate / groups / 100)
		}
		if even, odd := p.First(0, groups), p.First(1, groups); even != 0 || odd != c.want {
			t.Errorf("at %d bytes a second, groups 0 and 1 prefer witnesses %d and %d", c.rate, even, odd)
		}
	}
}
