package succession

import (
	"slices"
	"time"

	"example.com/muster/internal/protocol/roster"
)

// A lost packet or a wait for a processor holds up few round trips, and does not move their median. But it
// holds up as many of the clients' calls, and one in a hundred sets their p99. So hold-ups are counted too.

// HoldUps counts one voter's pings to each slot that took longer than the quickest by Timing.Slow, by twice
// that, and by four times. On a crowded machine all voters have short hold-ups, and only the longer ones tell.
type HoldUps [lengths]roster.BySlot[uint16]

const (
	lengths = 3
	// holdUpCost is about what TCP waits before it sends a packet again.
	holdUpCost = 50 * time.Millisecond
	// chanceHoldUps is the fewest in one measurement that count against a voter.
	// One that loses 5% of its packets has a dozen or more.
	chanceHoldUps = 4
)

type holdUpMeter struct {
	counts   HoldUps
	quickest Latencies
}

func (m *holdUpMeter) add(slot int, roundTrip, slow time.Duration) {
	if m.quickest[slot] == 0 || roundTrip < m.quickest[slot] {
		m.quickest[slot] = roundTrip
	}
	for length := range m.counts {
		if roundTrip > m.quickest[slot]+slow<<length {
			m.counts[length][slot]++
		}
	}
}

type holdUpTable struct {
	of [roster.MaxSlots]HoldUps
	// yielded is how many voters have lately been found slow.
	yielded int
}

// count returns the hold-ups of a length on a slot's four links, and on the six among the others.
// Its worst link counts for no more than its next, since the fault may be at the other end.
func (t *holdUpTable) count(slot, length int) (own, others int) {
	var links [roster.MaxSlots]int
	for from := range t.of {
		for to, n := range t.of[from][length] {
			if from == slot || to == slot {
				links[from+to-slot] += int(n)
			} else {
				others += int(n)
			}
		}
	}
	slices.Sort(links[:])
	for _, n := range links {
		own += min(n, links[roster.MaxSlots-2])
	}
	return own, others
}

// exceed reports whether a slot is held up far more often than the others are among themselves, and at least so often.
// That takes more where the others have many short hold-ups, or have yielded before, since an overload is hardest on whoever leads.
func (t *holdUpTable) exceed(slot, least int) bool {
	_, short := t.count(slot, 0)
	least = (least + short/4) << (2 * t.yielded)
	for length := range lengths {
		own, others := t.count(slot, length)
		if own >= least+3*others || own >= max(least, chanceHoldUps)+chanceHoldUps+12*t.amongBestThree(slot, length) {
			return true
		}
	}
	return false
}

// amongBestThree returns the fewest hold-ups on the links among any three of the other voters. A second lossy voter
// would otherwise hide the first. The best three may only be lucky, so it takes more to be found worse than those.
func (t *holdUpTable) amongBestThree(slot, length int) int {
	_, others := t.count(slot, length)
	fewest := others
	for second := range t.of {
		rest := others
		for peer := range t.of {
			if second != slot && peer != slot {
				rest -= int(t.of[second][length][peer]) + int(t.of[peer][length][second])
			}
		}
		fewest = min(fewest, rest)
	}
	return fewest
}

func (t *holdUpTable) penalty(slot int) time.Duration {
	if t.exceed(slot, chanceHoldUps) {
		return holdUpCost
	}
	return 0
}

// shared reports whether long hold-ups are common, whichever voter is left out.
func (t *holdUpTable) shared() bool {
	for slot := range t.of {
		if _, others := t.count(slot, lengths-1); others < chanceHoldUps {
			return false
		}
	}
	return true
}
