package bench

import (
	"sync"
	"time"

	"example.com/muster/internal/lab/bench/oracle"
	"example.com/muster/internal/lab/bench/report"
)

// gap finds the longest time between two answered writes of a group.
type gap struct {
	mu      sync.Mutex
	last    time.Duration
	longest []report.Gap // by the step in which each began
}

func (t *tally) endGap(group int, now time.Duration) {
	g := &t.gaps[group]
	g.mu.Lock()
	defer g.mu.Unlock()
	if now > g.last {
		longest := &g.longest[t.stepAt(g.last)]
		*longest, g.last = longest.OrLonger(report.Gap{From: g.last, Length: now - g.last}), now
	}
}

// tally gathers the operations that were due from start to end.
type tally struct {
	start, end, deadline time.Duration
	stepEnds             []time.Duration // since start
	gaps                 []gap

	mu     sync.Mutex
	result report.Result
	counts [][oracle.Kinds][oracle.Outcomes]int64 // for each step
}

func newTally(load *Load, steps []Step, share float64, start time.Duration) *tally {
	t := &tally{start: start, deadline: load.Deadline}
	var length time.Duration
	for _, s := range steps {
		length += s.Length
		t.stepEnds = append(t.stepEnds, length)
		t.result.Steps = append(t.result.Steps, report.NewStep(s.Rate*share, s.Length.Seconds()))
	}
	t.end, t.counts = start+length, make([][oracle.Kinds][oracle.Outcomes]int64, len(steps))
	for at := time.Duration(0); at < length; at += time.Second {
		t.result.Timeline = append(t.result.Timeline, report.Second{Writes: report.Coarse()})
	}
	for _, number := range load.Groups {
		t.gaps = append(t.gaps, gap{longest: make([]report.Gap, len(steps))})
		g := report.Group{Number: number}
		for at := time.Duration(0); at < length; at += report.Window {
			g.Windows = append(g.Windows, report.Coarse())
		}
		t.result.Groups = append(t.result.Groups, g)
	}
	return t
}

func (t *tally) add(group int, batch []sample) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, s := range batch {
		if t.start <= s.due && s.due < t.end {
			t.record(&t.result.Groups[group], s)
		}
	}
}

func (t *tally) stepAt(at time.Duration) (i int) {
	for at >= t.stepEnds[i] {
		i++
	}
	return i
}

func (t *tally) record(group *report.Group, s sample) {
	at := s.due - t.start
	i := t.stepAt(at)
	step, second := &t.result.Steps[i], &t.result.Timeline[at/time.Second]
	switch {
	case s.retry:
		step.Retries++
		return
	case s.outcome.Refused():
		step.Refusals.Record(s.took)
	case s.outcome.Final() && s.took > t.deadline:
		s.outcome = oracle.Late
	}
	t.counts[i][s.kind][s.outcome]++
	if s.outcome.Final() {
		second.Answered += int64(s.commands)
		step.Commands += int64(s.commands)
	} else {
		second.Failed++
		group.Failed++
		s.took = max(s.took, t.deadline)
	}
	switch {
	case s.kind == oracle.Read && s.commands > 1:
		step.Lookups.Record(s.took)
	case s.kind == oracle.Read:
		step.Reads.Record(s.took)
	case s.reserved:
		step.Reserved.Record(s.took)
	case s.commands > 1:
		step.Creates.Record(s.took)
	default:
		step.Writes.Record(s.took)
		second.Writes.Record(s.took)
		group.Windows[at/report.Window].Record(s.took)
	}
}

// describe tells how one second has gone.
func (t *tally) describe(second int) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.result.Timeline[second].String()
}

// finish completes the result. No lane may still refer to the tally.
func (t *tally) finish() *report.Result {
	for i := range t.gaps {
		t.endGap(i, t.end-t.start)
		for j, gap := range t.gaps[i].longest {
			group, step := &t.result.Groups[i], &t.result.Steps[j]
			group.Gap, step.Gap = group.Gap.OrLonger(gap), step.Gap.OrLonger(gap)
		}
	}
	for i, counts := range t.counts {
		for kind := range oracle.Kinds {
			for outcome := range oracle.Outcomes {
				count(&t.result.Steps[i], kind, outcome, counts[kind][outcome])
			}
		}
	}
	return &t.result
}

func count(step *report.Step, kind oracle.Kind, outcome oracle.Outcome, n int64) {
	if n == 0 {
		return
	}
	both := kind.String() + " " + outcome.String()
	if !outcome.Final() {
		step.Failed[both] = n
		return
	}
	step.Answered[kind.String()] += n
	if outcome.Unmet() {
		step.Unmet[both] = n
	}
}
