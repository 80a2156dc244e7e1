package server

import (
	"testing"
	"time"
)

func TestAStartOnACrowdedMachineRestsOnlySoMuch(t *testing.T) {
	var now, slept time.Duration
	p := &startPacer{now: func() time.Duration { return now }, sleep: func(d time.Duration) { now, slept = now+d, slept+d }, until: startTime}
	for p.rest() {
		now += startStep / 2
	}
	if slept < mostStartRest || slept > mostStartRest+startRest*longestStartStep {
		t.Errorf("it rested for %v in all, not %v", slept, mostStartRest)
	}
	if p.rested, now = 0, startTime; p.rest() {
		t.Error("it rested after its start was over")
	}
}
