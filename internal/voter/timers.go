package voter

import "time"

// The voter has no timers to set or cancel. Each Work asks afresh what is due,
// and the earliest answer that is not yet becomes Effects.Wake. So a call of due
// that is skipped, as by && or ||, is a wake-up that is not asked for.

// due reports whether t has come, and otherwise arranges to wake for it.
func (v *Voter) due(t time.Duration) bool {
	if v.now >= t {
		return true
	}
	v.wakeAt(t)
	return false
}

func (v *Voter) wakeAt(t time.Duration) { v.out.Wake = min(v.out.Wake, t) }

// every reports whether *next has come, and if so moves it a period ahead.
func (v *Voter) every(next *time.Duration, period time.Duration) bool {
	if !v.due(*next) {
		return false
	}
	*next = v.now + period
	v.wakeAt(*next)
	return true
}

// again asks for another Work at once, after a change of state.
func (v *Voter) again() { v.out.Wake = v.now }

// jitter returns a random duration below limit.
func (v *Voter) jitter(limit time.Duration) time.Duration {
	return time.Duration(v.dice.Int64N(int64(max(limit, 1))))
}
