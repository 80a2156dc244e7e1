package pace

import (
	"slices"
	"time"
)

// longestGathering is about what one round of a witness takes. A note that is later than that loses little by waiting for the next.
const longestGathering = time.Millisecond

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
	before, wait := g.arrivedAt[group], longestGathering
	g.arrivedAt[group] = now
	if !g.begun && now-before > 2*wait && now-before < Longest*5/4 {
		g.until = now + wait
		for other, at := range g.arrivedAt {
			if (at - before).Abs() <= wait {
				g.expected = append(g.expected, other)
			}
		}
	}
	g.begun, g.expected = true, slices.DeleteFunc(g.expected, func(other int) bool { return other == group })
}

// Until returns when the round must begin without the notes that are still expected, or 0 if there are none.
func (g *Gathering) Until() time.Duration {
	if len(g.expected) == 0 {
		return 0
	}
	return g.until
}

func (g *Gathering) end() { g.begun, g.expected = false, g.expected[:0] }
