package frontend

import "time"

// A unit of weight is taken to cost a nanosecond, so inFlightBudget is budgetTime of work. A leader with porters answers
// ordinary commands twice as fast as that. By Little's law, a fixed budget would then be what limits its rate:
// one user could send 400,000 commands a second only if each took under 12 ms. So the budget is budgetTime of the work
// that the voter has lately been seen to do, if that is more. See journal/past-capacity.md.
const (
	budgetTime = inFlightBudget * time.Nanosecond
	// speedWindow is long enough for a pause, and the rush that follows it, to change little.
	speedWindow = 250 * time.Millisecond
	// ordinaryWeight is the most that one command counts for. A page is weighed as if it were full, so answering
	// many of them proves no speed.
	ordinaryWeight = 16 << 10
)

// speed measures how much weight a voter answers.
type speed struct {
	// most bounds the budget, so that one connection's replies stay below maxOverrun, and all fit in memory.
	most     int
	began    time.Duration
	answered int // since then
}

func (s *speed) count(b *burst) { s.answered += min(b.weight, len(b.pending)*ordinaryWeight) }

// reviewSpeed sets the full budget. An overloaded voter steers its own below that.
func (s *Service) reviewSpeed(now time.Duration) {
	m, l := &s.speed, &s.load
	elapsed := now - m.began
	if elapsed < speedWindow {
		return
	}
	shown := int(float64(m.answered) * float64(budgetTime) / float64(elapsed))
	m.began, m.answered = now, 0
	l.full = min(max(shown, inFlightBudget), m.most)
	if !l.overloaded || l.budget > l.full {
		l.budget = l.full
	}
}
