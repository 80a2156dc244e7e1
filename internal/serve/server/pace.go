package server

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// After each step of a snapshot, the writer rests for this many times as
	// long as the step took.
	checkpointRest = 3
	catchUpRest    = 1
	// An urgent step that is quicker than quickStep earns no rest. The group is a voter
	// short meanwhile, and no sync can have waited longer than that for the step.
	quickStep = 1500 * time.Microsecond
	// lingerTime follows each step of a checkpoint that is in no hurry, up to ten times. That still allows 5 MB a second.
	lingerTime = 5 * time.Millisecond
	// longestStep tells a step from the gap between two snapshots.
	longestStep = 250 * time.Millisecond
)

// A pacer keeps snapshots from starving the syncs of the logs on the same disk,
// which may be those of dozens of voters. It limits a snapshot's share of time
// and not its bytes a second: when the disk is crowded steps take longer, so
// every writer backs off, without knowing of the others or of the hardware.
type pacer struct {
	now     func() time.Duration
	sleep   func(time.Duration)
	resumed atomic.Int64 // when the last rest ended
	start   *startPacer
}

// pace is a storage.Dir's Pace.
func (p *pacer) pace(_ int64, urgent bool) {
	rest := time.Duration(checkpointRest)
	if urgent {
		rest = catchUpRest
	}
	last := time.Duration(p.resumed.Load())
	switch step := p.now() - last; {
	case last == 0 || step >= longestStep:
	case urgent && p.start.rest():
	case !urgent || step >= quickStep:
		p.sleep(rest * step)
	}
	p.resumed.Store(int64(p.now()))
}

// inBackground is a storage.Dir's Start.
func inBackground(task func()) (wait func()) {
	var running sync.WaitGroup
	running.Go(task)
	return running.Wait
}

// linger is a storage.Dir's Linger.
func (p *pacer) linger() {
	p.sleep(lingerTime)
	p.resumed.Store(int64(p.now()))
}
