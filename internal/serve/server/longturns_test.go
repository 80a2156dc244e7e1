package server

import (
	"maps"
	"testing"
	"time"

	"example.com/muster/internal/store/session"
)

func TestALongTurnIsPutDownToItsCauseAndForgottenLater(t *testing.T) {
	const ms = time.Millisecond
	turns := newLongTurns()
	expect := func(want map[string]time.Duration) {
		t.Helper()
		got := map[string]time.Duration{}
		for cause := range turnCauses {
			if longest := max(turns.current[cause], turns.previous[cause]); longest > 0 {
				got[turnCause(cause)] = longest
			}
		}
		if !maps.Equal(got, want) {
			t.Errorf("the longest turns are %v, want %v", got, want)
		}
	}
	effort := [session.Chores]int64{session.Expiring: 1e6, session.Moving: 2e6}
	turns.observe(0, [...]time.Duration{ms, 3 * ms, 0}, effort)
	effort[session.Expiring] += 1e6 // which cannot explain 20 ms
	turns.observe(time.Second, [...]time.Duration{ms, ms, 18 * ms}, effort)
	turns.observe(turnWindow, [...]time.Duration{ms, 0, 0}, effort)
	expect(map[string]time.Duration{"moves": 4 * ms, "output": 20 * ms, "input": ms})
	turns.observe(2*turnWindow, [...]time.Duration{0, 2 * ms, 0}, [session.Chores]int64{}) // as after a snapshot is installed
	expect(map[string]time.Duration{"input": ms, "voter": 2 * ms})
	turns.observe(4*turnWindow, [...]time.Duration{0, ms, 0}, [session.Chores]int64{})
	expect(map[string]time.Duration{"voter": ms})
}
