package succession

import (
	"slices"
	"time"

	"example.com/muster/internal/protocol/roster"
)

// Latencies is what one voter has measured: its mean round trip to each other
// slot, and in its own slot's place the mean time of its syncs. Zero means unmeasured.
type Latencies [roster.Slots]time.Duration

// longestSample keeps one stall from outweighing all the other samples.
const longestSample = 100 * time.Millisecond

// A latencyMeter averages one voter's samples.
type latencyMeter [roster.Slots]struct {
	sum, count time.Duration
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
	m[slot].sum += min(max(sample, 1), longestSample)
	m[slot].count++
	m[slot].waitingSince = 0
}

// Means returns the averages. A slot that has stopped answering is as slow as it has been silent.
func (m *latencyMeter) Means(now time.Duration) (means Latencies) {
	for slot, s := range m {
		means[slot] = s.sum / max(s.count, 1)
		if s.waitingSince != 0 {
			means[slot] = max(means[slot], min(now-s.waitingSince, longestSample))
		}
	}
	return means
}

// A latencyTable holds the Latencies of all five slots.
type latencyTable [roster.Slots]Latencies

// Cost estimates how long a round would take if a slot led: the time for its own
// disk and for the quicker two of its followers. It is 0 if the slot has not reported.
func (t *latencyTable) Cost(leader int) time.Duration {
	if t[leader] == (Latencies{}) {
		return 0
	}
	var followers []time.Duration
	for slot := range t {
		if slot != leader {
			// A process that is short of CPU cannot time its own delays, but its peer can.
			roundTrip := max(t[leader][slot], t[slot][leader])
			if roundTrip == 0 {
				roundTrip = longestSample
			}
			followers = append(followers, roundTrip+t[slot][slot])
		}
	}
	slices.Sort(followers)
	return max(t[leader][leader], followers[roster.Quorum-2])
}

// SyncsTooSlowly reports whether a slot's syncs take longer than can be measured, so that its Cost may be far too low.
func (t *latencyTable) SyncsTooSlowly(slot int) bool { return t[slot][slot] >= longestSample }

// waitsForOwnDisk reports whether a slot's Cost is that of its own syncs, and not of its round trips.
func (t *latencyTable) waitsForOwnDisk(slot int) bool { return t.Cost(slot) == t[slot][slot] }

// Slower reports whether both slots have reported, and a would be slower than b by more than a margin.
func (t *latencyTable) Slower(a, b int, margin time.Duration) bool {
	return t.Cost(b) != 0 && t.Cost(a) > t.Cost(b)+margin
}
