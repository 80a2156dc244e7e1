package moves

import (
	"cmp"
	"time"
)

// Moves share the machines with the fleet's clients, so they are small and evenly spaced.
// journal/resize-pace.md has the measurements behind these values.
const (
	// OrderBytes is about how much one order moves, unless a single hash slot holds more. Its hash slots
	// are frozen until all of it has arrived, and the target's other writes queue behind it.
	OrderBytes = 128 << 10
	// An order takes about nine rounds, whatever its size. If that is too slow for the rate, orders grow, up to largestOrder.
	largestOrder = 4 * OrderBytes
	// The default rate is ratePerGroup bytes a second for each group of the fleet, and at least leastRate.
	// That is an eighth of what a group writes under its standard load.
	ratePerGroup, leastRate = 80 << 10, 3 << 20

	// Orders are given for movingTime, and then none for restingTime. Every move makes its groups' anchors
	// stale. In a rest the targets' routes reach the whole fleet, and listings and consumers can finish.
	movingTime, restingTime = 4 * time.Second, 1200 * time.Millisecond
)

// rate returns the bytes a second to move, rests included.
func (m *Mover) rate() int64 {
	return cmp.Or(m.Rate, max(ratePerGroup*int64(m.Config.Groups), leastRate))
}

// LeastTime returns how long the rate makes it take to move so many bytes.
func (m *Mover) LeastTime(bytes int64) time.Duration { return timeAt(m.rate(), bytes) }

func timeAt(rate, bytes int64) time.Duration {
	return time.Duration(float64(bytes) / float64(rate) * float64(time.Second))
}

// A movePacer says when each order may be given. Times count from the first.
// It saves up no orders, so a wait for a slow group is never followed by a burst.
type movePacer struct {
	rate int64
	// earliest is the time for the next order, on a clock that stands still during rests.
	earliest time.Duration
}

const movingCycle = movingTime + restingTime

// next returns the time for the next order, which may have passed.
func (p *movePacer) next(now time.Duration) time.Duration {
	at := max(p.earliest, withoutRests(now))
	return at/movingTime*movingCycle + at%movingTime
}

// size returns the bytes for an order that is given now: OrderBytes, and what the rate has allowed since it was due.
func (p *movePacer) size(now time.Duration) int64 {
	late := max(withoutRests(now)-p.earliest, 0)
	return min(OrderBytes+int64(late.Seconds()*float64(p.rate)*movingCycle.Seconds()/movingTime.Seconds()), largestOrder)
}

// spend accounts for bytes that are being moved.
func (p *movePacer) spend(now time.Duration, bytes int64) {
	p.earliest = max(p.earliest, withoutRests(now))
	p.overspend(bytes)
}

// overspend accounts for bytes that an earlier order has moved beyond its size.
func (p *movePacer) overspend(bytes int64) {
	p.earliest += time.Duration(float64(timeAt(p.rate, bytes)) * movingTime.Seconds() / movingCycle.Seconds())
}

func withoutRests(t time.Duration) time.Duration {
	return t/movingCycle*movingTime + min(t%movingCycle, movingTime)
}
