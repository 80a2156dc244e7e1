package voter

import (
	"testing"
	"time"

	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/tuning/timers"
)

func TestAVoterWithAFastClockEndsNoSessionEarly(t *testing.T) {
	const now, right, fast = time.Hour, 1000 * time.Hour, 1002 * time.Hour
	prompt := reading{right, right, fast, now + time.Second}
	delayed := reading{right - time.Second, right + time.Second, fast, now + time.Second}
	stale := reading{fast, fast, fast, now - time.Second}
	for name, readings := range map[string][roster.Slots]reading{
		"two links are slow":                         {{}, prompt, prompt, delayed, delayed},
		"two voters died while theirs were fast too": {{}, prompt, prompt, stale, stale},
	} {
		e := &env{clock: &timers.Clock{Now: now}, clocks: clocks{readings: readings}}
		e.cfg.Wall = func() time.Time { return time.Unix(0, int64(fast+now)) }
		if lead := e.expiryDate() - (right + now); lead > 0 || lead < -time.Second {
			t.Errorf("if %s, the date is ahead by %v", name, lead)
		}
	}
}

func TestAVoterWhoseClockHasJustBeenSetBackDoubtsItsDate(t *testing.T) {
	const right = 1000 * time.Hour
	before := reading{right, right, right, time.Second}
	for step, want := range map[time.Duration]bool{-time.Hour: true, -time.Second: false, time.Hour: false} {
		e := &env{clock: &timers.Clock{}, clocks: clocks{readings: [...]reading{{}, before, before, before, before}}}
		e.cfg.Wall = func() time.Time { return time.Unix(0, int64(right+step)) }
		if got := e.DoubtsExpiryDate(); got != want {
			t.Errorf("after a step of %v, its doubt is %v", step, got)
		}
	}
}

func TestTwoSlowClocksBesideOneDeadVoterDelayNoExpiry(t *testing.T) {
	const now, slow, right = time.Hour, 999 * time.Hour, 1000 * time.Hour
	behind, fresh, stale := reading{slow, slow, right, 2 * now}, reading{right, right, right, 2 * now}, reading{right, right, right, 1}
	e := &env{clock: &timers.Clock{Now: now}, clocks: clocks{readings: [...]reading{{}, behind, behind, fresh, stale}}}
	e.cfg.Wall = func() time.Time { return time.Unix(0, int64(right+now)) }
	if lag := right + now - e.expiryDate(); lag != 0 || e.DoubtsExpiryDate() {
		t.Errorf("the date is behind by %v, or in doubt", lag)
	}
}

func TestOpenBugTwoSlowClocksAmongThreeLengthenAnExpiry(t *testing.T) {
	const now, slow, right = time.Hour, 999 * time.Hour, 1000 * time.Hour
	behind, fresh, stale := reading{slow, slow, slow, 2 * now}, reading{right, right, slow, 2 * now}, reading{right, right, slow, 1}
	e := &env{clock: &timers.Clock{Now: now}, clocks: clocks{readings: [...]reading{{}, behind, fresh, stale, stale}}}
	e.cfg.Wall = func() time.Time { return time.Unix(0, int64(slow+now)) }
	lag := right + now - e.expiryDate()
	openbug.Shows(t, lag > 0 && !e.DoubtsExpiryDate(), "the date is behind by %v, and is not in doubt", lag)
}
