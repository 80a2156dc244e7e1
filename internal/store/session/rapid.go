package session

import "time"

// A few thousand timers that repeat rapidly ask for more than any group can fire. In one queue with the others they would make
// everybody's timers late, and keep the chore at its greatest for ever. So their sessions have a queue of their own, which comes second.
// They can never catch up once they ask for too much, and the times that pass make one event anyway. So they then get less, and not more.

// RapidTimersLevel is the feature level from which that is so. Below it the two queues are taken as one.
const RapidTimersLevel = EighthLevel

const (
	// A timer is rapid if its period is below rapidPeriod, unless it has at most fewTimes left, as a retransmission's does.
	rapidPeriod, fewTimes = time.Second, 100
	// timersPerSecond is how many a group is sure to fire. At mostExcess times that, the rapid ones have their least share.
	timersPerSecond, mostExcess = 50_000, 8
)

// A clock has each session's earliest timer of one kind, relative or absolute.
type clock struct {
	ordinary, rapid deadlines
	// rates has, by row, how often in a second its rapid timers come due. demand is their sum.
	rates  list[uint16]
	demand int
}

// A timing sums up a session's timers on one clock.
type timing struct {
	first time.Duration
	rate  uint16
}

func (t *timing) add(sc Schedule) {
	if t.first == 0 || sc.Due < t.first {
		t.first = sc.Due
	}
	if sc.Every != 0 && sc.Every < rapidPeriod && (sc.Times == 0 || sc.Times > fewTimes) {
		t.rate += uint16(time.Second / sc.Every)
	}
}

func (c *clock) set(p row, t timing) {
	if t.rate == 0 {
		c.ordinary.set(p, t.first)
		c.rapid.set(p, 0)
	} else {
		c.ordinary.set(p, 0)
		c.rapid.set(p, t.first)
		c.rates.growTo(int(p))
	}
	if int(p) < c.rates.len {
		rate := c.rates.at(int(p))
		*rate, c.demand = t.rate, c.demand+int(t.rate)-int(*rate)
	}
}

func (c *clock) len() int { return c.ordinary.len() + c.rapid.len() }

// next returns the queue that has the earliest timer, if either has any.
func (c *clock) next() *deadlines {
	if c.rapid.len() == 0 || c.ordinary.len() > 0 && c.ordinary.first().before(c.rapid.first()) {
		return &c.ordinary
	}
	return &c.rapid
}

func (c *clock) anyDue(now time.Duration) bool { return c.next().anyDue(now) }

// rapidAllowance is [Store.allowance] for a clock's rapid timers.
func (s *Store) rapidAllowance(c *clock, elapsed, now time.Duration) int {
	if c.demand <= timersPerSecond {
		return s.allowance(fixedTimerWork, elapsed, &c.rapid, now)
	}
	asIfOnTime := s.allowance(fixedTimerWork, elapsed, &c.rapid, c.rapid.first().at)
	return asIfOnTime * timersPerSecond / min(c.demand, mostExcess*timersPerSecond)
}
