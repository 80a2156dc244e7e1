package succession

import (
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/protocol/roster"
)

// Latencies is what one voter has measured: its usual round trip to each other
// slot, and in its own slot's place the usual time of its syncs. Zero means unmeasured.
type Latencies = roster.BySlot[time.Duration]

// longestSample is what a slot costs that does not answer, and mostSamples is more than one measurement has.
const longestSample, mostSamples = 100 * time.Millisecond, 64

// A latencyMeter keeps one voter's latest samples.
type latencyMeter [roster.MaxSlots]struct {
	samples []time.Duration
	// waitingSince is when the oldest unanswered ping was sent, or 0.
	waitingSince time.Duration
}

// Sent records a ping.
func (m *latencyMeter) Sent(now time.Duration, slot int) {
	if m[slot].waitingSince == 0 {
		m[slot].waitingSince = now
	}
}

// Add records a round trip to a slot, or a sync of the voter's own.
func (m *latencyMeter) Add(slot int, sample time.Duration) {
	s := &m[slot]
	s.samples = append(s.samples[max(len(s.samples)-mostSamples, 0):], min(max(sample, 1), longestSample))
	s.waitingSince = 0
}

// Usual returns the medians, which leave out what was held up. A slot that has stopped answering has longestSample.
func (m *latencyMeter) Usual(now time.Duration) (usual Latencies) {
	for slot, s := range m {
		if s.waitingSince != 0 && now-s.waitingSince >= longestSample {
			usual[slot] = longestSample
		} else if len(s.samples) > 0 {
			usual[slot] = slices.Sorted(slices.Values(s.samples))[len(s.samples)/2]
		}
	}
	return usual
}

// A latencyTable holds what all slots have measured.
type latencyTable struct {
	shape    roster.Shape
	usual    [roster.MaxSlots]Latencies
	holdUps  holdUpTable
	machines machineTable
}

// Cost estimates how long a round would take if a slot led: the time for its own
// disk and for the quickest followers that make a quorum with it. It is 0 if the slot has not reported.
func (t *latencyTable) Cost(leader int) time.Duration {
	if t.usual[leader] == (Latencies{}) {
		return 0
	}
	var followers []time.Duration
	for slot := range t.shape.Slots() {
		if slot != leader {
			// A process that is short of CPU cannot time its own delays, but its peer can.
			roundTrip := max(t.usual[leader][slot], t.usual[slot][leader])
			if roundTrip == 0 {
				roundTrip = longestSample
			}
			followers = append(followers, roundTrip+t.usual[slot][slot])
		}
	}
	slices.Sort(followers)
	return max(t.usual[leader][leader], followers[t.shape.Quorum()-2])
}

// SyncsTooSlowly reports whether a slot's syncs take longer than can be measured, so that its Cost may be far too low.
func (t *latencyTable) SyncsTooSlowly(slot int) bool { return t.usual[slot][slot] >= longestSample }

// SyncsSlower reports whether a's syncs alone take longer than b's rounds would, by more than a margin.
func (t *latencyTable) SyncsSlower(a, b int, margin time.Duration) bool {
	return t.Cost(b) != 0 && t.usual[a][a] > t.tailCost(b)+margin
}

// compare says, for the log, why a leader has lost to another slot.
func (t *latencyTable) compare(leader, other int) string {
	text := fmt.Sprintf("a round would take %v, and takes %v here", t.Cost(other), t.Cost(leader))
	if t.holdUps.penalty(leader) > 0 {
		text += ", where messages are often held up"
	}
	if t.machines.quicker(other, leader) {
		text += fmt.Sprintf("; its work would get %.0f%% of full speed, and gets %.0f%% here", 100*t.machines.worst(other), 100*t.machines.best(leader))
	}
	return text
}

// Slower reports whether both slots have reported, and a would be slower than b by more than a margin.
func (t *latencyTable) Slower(a, b int, margin time.Duration) bool {
	return t.Cost(b) != 0 && t.tailCost(a) > t.tailCost(b)+margin
}

func (t *latencyTable) tailCost(slot int) time.Duration {
	return t.Cost(slot) + t.holdUps.penalty(slot)
}
