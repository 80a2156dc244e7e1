package pace

import (
	"slices"
	"time"
)

// longestGathering is about what one round of a witness takes. A note that is later than that loses little by waiting for the next.
const longestGathering = time.Millisecond

// A group that has been silent for longestRhythm is not busy.
const longestRhythm = Longest * 5 / 4

// A Gathering holds a witness's round back for the notes that are about to arrive. Busy groups
// keep a rhythm, so those that arrived together with a group the last time are expected with it again.
type Gathering struct {
	arrivedAt map[int]time.Duration // by group
	begun     bool
	expected  []int
	until     time.Duration
}

// Arrived records a group's request.
func (g *Gathering) Arrived(now time.Duration, group int) {
	if g.arrivedAt == nil {
		g.arrivedAt = map[int]time.Duration{}
	}
	before := g.arrivedAt[group]
	if !g.begun && now-before > 2*longestGathering && now-before < longestRhythm {
		g.until = now + longestGathering
		g.expectThoseOf(before, now)
	}
	g.arrivedAt[group] = now
	g.begun, g.expected = true, slices.DeleteFunc(g.expected, func(other int) bool { return other == group })
}

// expectThoseOf expects the groups that arrived around some moment, if they are most of the busy
// ones. Where clocks disagree, notes come at all times, and a wait would only delay the first.
func (g *Gathering) expectThoseOf(moment, now time.Duration) {
	others := 0
	for group, at := range g.arrivedAt {
		if (at - moment).Abs() <= longestGathering {
			g.expected = append(g.expected, group)
		} else if now-at < longestRhythm {
			others++
		}
	}
	if len(g.expected) <= others {
		g.expected = g.expected[:0]
	}
}

// Until returns when the round must begin without the notes that are still expected, or 0 if there are none.
func (g *Gathering) Until() time.Duration {
	if len(g.expected) == 0 {
		return 0
	}
	return g.until
}

func (g *Gathering) end() { g.begun, g.expected = false, g.expected[:0] }
