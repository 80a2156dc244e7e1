package frontend

import (
	"testing"
	"time"

	"example.com/muster/internal/config/priority"
)

const ms = time.Millisecond

// repeatsHome lets a long test run once. The budget is set at home in every mode.
// There one goroutine does everything, so the race detector's run, which is -short, could find nothing more.
func repeatsHome() bool { return testMode != atHome || testing.Short() }

// crowd adds so many sources of one command in each millisecond.
func (s *storm) crowd(size int) (crowd []*source) {
	for range size {
		crowd = append(crowd, s.add("default", 1, "UNORDERED"))
	}
	return crowd
}

// all sums up what some sources have had in the last run.
func all(sources []*source) *source {
	sum := new(source)
	for _, src := range sources {
		sum.served, sum.refused, sum.longest = sum.served+src.served, sum.refused+src.refused, max(sum.longest, src.longest)
	}
	return sum
}

// The voter has time to spare for the load, but needs more in flight once answers are slower.
func TestAnOverloadEndsThoughAnswersBecameSlowerAsItBegan(t *testing.T) {
	if repeatsHome() {
		return
	}
	for _, rounds := range [][2]time.Duration{{6 * ms, 40 * ms}, {10 * ms, 60 * ms}, {15 * ms, 90 * ms}, {20 * ms, 100 * ms}} {
		s := newStorm(t, rounds[0])
		crowd := s.crowd(capacity * 7 / 10)
		s.run(2 * time.Second)
		burst := s.add("default", 4*capacity, "UNORDERED")
		s.run(500 * ms)
		s.round = rounds[1]
		s.run(time.Second)
		burst.rate = 0
		s.run(3 * time.Second)
		s.run(time.Second)
		if got := all(crowd); got.refused > 0 || s.service.Stats().Overloaded {
			t.Errorf("rounds of %v: three seconds after the burst, %v", rounds, got)
		}
	}
}

func TestAStormSettlesAfterEachStepInDelay(t *testing.T) {
	if repeatsHome() {
		return
	}
	s := newStorm(t, 3*ms)
	crowd := s.crowd(2 * capacity)
	s.run(time.Second)
	for _, round := range []time.Duration{45 * ms, 3 * ms, 18 * ms, 80 * ms, 12 * ms} {
		s.round = round
		s.run(remeasureAfter + time.Second)
		s.run(remeasureAfter) // which includes the cuts that measure the time again
		if got := all(crowd); got.served < int(remeasureAfter/ms)*capacity*9/10 || got.longest > 3*round+25*ms {
			t.Errorf("rounds of %v: %v", round, got)
		}
	}
}

// Requests that mostly wait for syncs take as long with any budget, so a cut would only lower the rate.
func TestAnOverloadedVoterKeepsOnlyTheCutsThatShortenItsAnswers(t *testing.T) {
	for name, c := range map[string]struct {
		took    func(budget int) time.Duration
		wantCut bool
	}{
		"syncs":   {func(int) time.Duration { return 20 * ms }, false},
		"a queue": {func(budget int) time.Duration { return time.Duration(budget / 4) }, true},
	} {
		l, now := &load{budget: inFlightBudget, full: inFlightBudget}, time.Duration(0)
		least, cutIntervals := l.full, 0
		for range 200 {
			now += loadInterval
			l.noteAnswer(now, &burst{submitted: now - c.took(l.budget), budget: l.budget, ahead: l.budget / 3}, l.budget/3)
			l.noteLack(1)
			l.review(now, true, func() int { return 1 << 20 })
			if l.budget < l.full {
				least, cutIntervals = min(least, l.budget), cutIntervals+1
			}
		}
		if !c.wantCut && (least < l.full*2/5 || cutIntervals > 10) { // one halving shows that it is in vain
			t.Errorf("with %s a trial cut the budget to %d of %d, and lasted %d intervals", name, least, l.full, cutIntervals)
		}
		if cut := l.budget < l.full; !l.overloaded || cut != c.wantCut {
			t.Errorf("with %s the budget is %d of %d", name, l.budget, l.full)
		}
	}
}

// On a machine that is short of processors, a smaller budget makes smaller rounds and hardly quicker answers.
func TestAnOverloadedVoterKeepsRoomForWhatItCarriedBefore(t *testing.T) {
	if repeatsHome() {
		return
	}
	s := newStorm(t, 0)
	run := func(length time.Duration) (refused int) {
		for range length / ms {
			s.round = 12*ms + time.Duration(s.backend.ops())*ms/capacity*3/4
			s.run(ms)
			refused += all(s.sources).refused
		}
		return refused
	}
	s.crowd(capacity * 7 / 10)
	run(2 * time.Second)
	for _, length := range []time.Duration{time.Second, 2 * remeasureAfter} {
		burst := s.add("default", 2*capacity, "UNORDERED")
		if run(length) == 0 {
			t.Fatal("the burst was no overload")
		}
		burst.rate = 0
		run(3 * time.Second)
		if refused := run(time.Second); refused > 0 {
			t.Errorf("three seconds after a burst of %v, %d were refused", length, refused)
		}
	}
}

func TestADistantVoterCarriesAsMuchAsANearOne(t *testing.T) {
	s := newStorm(t, 3*ms)
	crowd := s.crowd(capacity * 9 / 10)
	s.run(time.Second)
	s.round = 250 * ms
	s.run(3 * time.Second)
	refused := all(crowd).refused
	s.run(time.Second)
	if got := all(crowd); refused+got.refused > 0 || got.longest > s.round+10*ms {
		t.Errorf("%d were refused at first, and then %v", refused, got)
	}
}

// Near a voter's limit, most answers take far longer than the quickest, and a smaller budget lowers its rate.
func TestAnOverloadedVoterKeepsTheQueueThatItUsuallyHad(t *testing.T) {
	const carried = 4 << 20
	l, now := load{budget: inFlightBudget, full: inFlightBudget}, time.Duration(0)
	interval := func(inFlight int, lacks bool) {
		now += loadInterval
		for _, took := range []time.Duration{2 * ms, 40 * ms * time.Duration(inFlight) / carried} {
			l.noteAnswer(now, &burst{submitted: now - took, budget: l.budget, ahead: inFlight}, inFlight)
		}
		if lacks {
			l.noteLack(1)
		}
		l.review(now, true, func() int { return 1 << 20 })
	}
	for range 1000 {
		interval(carried, false)
	}
	for range 200 {
		interval(l.budget/3, true)
	}
	if room := l.budget / 8 * eighths[priority.New] / 3; !l.overloaded || l.budget > l.full/2 || room < carried {
		t.Errorf("with a budget of %d, a user's new sessions have room for %d", l.budget, room)
	}
}
