package server

import (
	"testing"
	"time"
)

// A start is a startPacer on a clock of its own, beside others that use so much of the machine.
type start struct {
	*startPacer
	clock, slept time.Duration
	load         float64
}

func newStart(load float64) *start {
	s := &start{load: load}
	s.startPacer = &startPacer{
		now: func() time.Duration { return s.clock }, sleep: func(d time.Duration) { s.clock, s.slept = s.clock+d, s.slept+d },
		used:    func() time.Duration { return s.clock - s.slept },
		measure: func() float64 { return s.load }, until: startTime,
	}
	return s
}

// work returns the rests that so much work has earned.
func (s *start) work(length time.Duration) time.Duration {
	before := s.slept
	for range length / (startStep / 2) {
		s.clock += startStep / 2
		s.rest()
	}
	return s.slept - before
}

func TestAStartOnACrowdedMachineRestsOnlySoMuch(t *testing.T) {
	s := newStart(1)
	if slept := s.work(2 * time.Second); slept < mostStartRest*9/10 || slept > mostStartRest {
		t.Errorf("it rested for %v in all, not %v", slept, mostStartRest)
	}
	s.rested, s.clock = 0, startTime
	if s.rest() {
		t.Error("it rested after its start was over")
	}
}

// In a drain it is the starts themselves that fill the machine, after each has begun.
func TestAStartRestsWhileTheMachineIsBusyAndOnlyThen(t *testing.T) {
	const work = 100 * time.Millisecond
	s := newStart(0.45)
	if slept := s.work(work); slept > 0 {
		t.Errorf("it rested for %v with half the machine free", slept)
	}
	s.load = 0.9
	if slept := s.work(work); slept < 8*work {
		t.Errorf("it rested for only %v once the machine was full", slept)
	}
	s.load = 0.3
	s.work(work / 10)
	if slept := s.work(work); slept > 0 {
		t.Errorf("it rested for %v after the others had finished", slept)
	}
}
