package pace

import (
	"testing"
	"time"
)

const ms = time.Millisecond

func TestTheIntervalGrowsWithTheLoadButNotFarBeyondARound(t *testing.T) {
	for _, c := range []struct {
		machine    float64
		took, want time.Duration
	}{{0, 5 * ms, ms}, {0.25, 5 * ms, 4 * ms}, {0.5, 7 * ms, 12 * ms}, {1, 10 * ms, Longest}, {1, ms, 2 * ms}} {
		if got := Interval(12*ms, Load{Machine: c.machine}, 0, c.took); got != c.want {
			t.Errorf("at a load of %v, with rounds of %v, the interval is %v, want %v", c.machine, c.took, got, c.want)
		}
	}
}

func TestTheIntervalFallsAsTheRootOfTheRate(t *testing.T) {
	for operations, want := range map[int]time.Duration{1: 12 * ms, 16: 12 * ms, 64: 6 * ms, 256: 3 * ms} {
		var p Pacer
		for now := 4 * ms; now < 400*ms; now += 4 * ms {
			p.Began(now, State{Operations: operations}, 4*ms)
		}
		if got := Interval(12*ms, Load{Machine: 0.5}, p.Rate(), Longest); (got - want).Abs() > ms/100 {
			t.Errorf("with %d operations every 4 ms, the interval is %v, want %v", operations, got, want)
		}
	}
}

// Rounds cost a share of the machine, which sets their interval in turn.
func TestTheIntervalSettles(t *testing.T) {
	for _, cost := range []time.Duration{ms / 10, ms, 3 * ms, 6 * ms} {
		var load Load
		var interval, before time.Duration
		for range 100 {
			before, interval = interval, Interval(12*ms, load, 0, Longest)
			load = load.Toward(Load{Machine: 0.2 + float64(cost)/float64(interval)}, 250*ms)
		}
		if (interval - before).Abs() > interval/100 {
			t.Errorf("with rounds that cost %v, it still goes from %v to %v", cost, before, interval)
		}
	}
}

func TestExpressRoundsAreEarlyButNoMoreInNumber(t *testing.T) {
	for _, every := range []int{1, 3} {
		var p Pacer
		rounds, early := 0, 0
		for now := Longest; now < Longest+400*ms; now += ms {
			p.Arrived()
			s := p.State()
			s.Operations, s.Express = 1, rounds%every == 0
			if now < s.Next() {
				continue
			}
			if now < s.Due {
				early++
			}
			p.Began(now, s, 4*ms)
			rounds++
		}
		if rounds > 101 || early < 99/every {
			t.Errorf("with one in %d express, a hundred intervals had %d rounds, of which %d were early", every, rounds, early)
		}
	}
}

func TestABusyGroupWaitsOnlyUntilItsRoundShouldBeFull(t *testing.T) {
	var p Pacer
	for now := 4 * ms; now < 100*ms; now += 4 * ms {
		p.Began(now, State{Operations: 2 * FullRound}, Longest)
	}
	if wait := p.State().Next() - p.BeganAt; (wait - 2*ms).Abs() > ms/100 {
		t.Errorf("it waits %v", wait)
	}
}

func TestAFullRoundEarnsNoExpressOne(t *testing.T) {
	var p Pacer
	p.Began(8*ms, State{Operations: FullRound}, 4*ms)
	s := p.State()
	s.Express = true
	if got := s.Next(); got != 12*ms {
		t.Errorf("it begins at %v", got)
	}
}

func TestOnlyARequestDuringARoundMakesTheNextWait(t *testing.T) {
	for overlapped, want := range map[bool]time.Duration{false: 0, true: 4 * ms} {
		var p Pacer
		p.Began(0, p.State(), 4*ms)
		if overlapped {
			p.Arrived()
		}
		p.Answered(ms, 0)
		p.Arrived()
		if got := p.State().Next(); got != want {
			t.Errorf("overlapped is %v, and the next round begins at %v", overlapped, got)
		}
	}
}

func TestOnlyALightGroupWithALongIntervalKeepsTheBeat(t *testing.T) {
	for _, c := range []struct {
		operations     int
		interval, wait time.Duration
	}{{8, 3 * ms, 3500 * time.Microsecond}, {8, 7 * ms, 7500 * time.Microsecond}, {8, 2 * ms, 2 * ms}, {80, 3 * ms, 3 * ms}} {
		var p Pacer
		for now := Beat; now < 100*ms; now += Beat {
			p.Began(now, State{Operations: c.operations}, c.interval)
		}
		p.KeepBeat(PhaseOf(time.Unix(7, int64(3*Beat+ms/2))), c.interval)
		if wait := p.State().Due - p.BeganAt; wait != c.wait {
			t.Errorf("half a millisecond after a beat, with %d operations a round and an interval of %v, it waits %v", c.operations, c.interval, wait)
		}
	}
}

func TestAFullRoundIsLargerOnABusyMachine(t *testing.T) {
	for machine, full := range map[float64]int{0: FullRound, 0.5: FullRound, 0.75: 3 * FullRound, 1: mostFullRounds * FullRound} {
		var p Pacer
		s := State{Operations: full, Load: Load{Machine: machine}}
		for now := 4 * ms; now < 200*ms; now += 4 * ms {
			p.Began(now, s, Longest)
		}
		if wait := p.State().Next() - p.BeganAt; (wait - 4*ms).Abs() > ms/100 {
			t.Errorf("at a load of %v, a round that fills in 4 ms is given %v", machine, wait)
		}
		s.Due = time.Hour
		atOnce := s.Next() == 0
		s.Operations--
		if !atOnce || s.Next() == 0 {
			t.Errorf("at a load of %v, a round is not full at just %d", machine, full)
		}
	}
}

// Four rounds may be unanswered, and a hundred operations arrive in each millisecond.
func TestLargeRoundsAreSpreadOverTheTimeThatAnAnswerTakes(t *testing.T) {
	const rounds, each = 4, 100
	var p Pacer
	var began []time.Duration
	now, waiting := Longest, 0
	for _, takes := range []time.Duration{4 * ms, 40 * ms, 200 * ms, 4 * ms} {
		largest := 0
		for from := now; now < from+2*time.Second; now += ms {
			for len(began) > 0 && now >= began[0]+takes {
				began = began[1:]
			}
			p.Answered(now, len(began))
			p.Arrived()
			waiting += each
			s := p.State()
			s.Operations = waiting
			if len(began) == rounds || now < s.Next() {
				continue
			}
			p.Began(now, s, 2*ms)
			p.Takes(1.0 / rounds)
			if now > from+time.Second {
				largest = max(largest, waiting)
			}
			began, waiting = append(began, now), 0
		}
		if want := each * int(takes/rounds/ms+1); largest > want {
			t.Errorf("with answers in %v, a round had %d operations, want %d at most", takes, largest, want)
		}
	}
}
