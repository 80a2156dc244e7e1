package session

import (
	"testing"
	"time"
)

func TestRapidTimersHoldUpNoOthers(t *testing.T) {
	const step = ShortestPeriod
	for _, absolute := range []bool{false, true} {
		for _, c := range []struct {
			level, sessions int
			isLate          bool // the ordinary timer
			least, most     time.Duration
		}{
			{RapidTimersLevel - 1, 5000, true, step / choreShare, step / choreShare * 9 / 8},
			{RapidTimersLevel, 5000, false, step / choreShare / mostExcess, step / choreShare / mostExcess * 9 / 8},
			{RapidTimersLevel, 500, false, 500 * 1024, step / choreShare}, // which all fire on time
		} {
			s := New()
			s.RaiseLevel(c.level)
			s.Advance(step)
			due := time.Duration(1+bit(absolute)) * step
			for i := range c.sessions {
				do(s, Op{Kind: Create, Key: key(i), Labels: withTimer(nil, "beat", Schedule{Absolute: absolute, Due: due, Every: step})})
			}
			do(s, Op{Kind: Create, Key: []byte("other"), Labels: withTimer(nil, "once", Schedule{Absolute: absolute, Due: due + step})})
			var work time.Duration
			for range 2 {
				s = reload(t, s)
				s.Advance(s.now + step)
				do(s, *DateOp(s.now))
				work = time.Duration(s.Effort()[FiringTimers])
			}
			if isLate := do(s, Op{Kind: Get, Key: []byte("other")}).Labels.hasTimers(); isLate != c.isLate || work < c.least || work > c.most {
				t.Errorf("%+v: the other timer is late (%t), after work of %v", c, isLate, work)
			}
			for i := range c.sessions {
				do(s, Op{Kind: Remove, Keys: [][]byte{key(i)}})
			}
			if demand := s.timers.absolute.demand + s.timers.relative.demand; demand != 0 {
				t.Errorf("%+v: a demand of %d is left", c, demand)
			}
		}
	}
}
