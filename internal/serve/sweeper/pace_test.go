package sweeper

import (
	"context"
	"testing"
	"time"
)

// The model is the worst order: a pass must check every reservation in use before it
// comes to the unused ones. Time passes only while the pacer sleeps.
func TestUnusedReservationsStayAFractionAtAnyChurn(t *testing.T) {
	const inUse, part = 100_000, 500
	for _, perSecond := range []float64{0, 100, 2000, 50_000} {
		var unused float64
		var slept time.Duration
		p := pacer{
			reservations: func() int { return inUse + int(unused) },
			sleep: func(_ context.Context, d time.Duration) error {
				slept, unused = slept+d, unused+perSecond*d.Seconds()
				return nil
			},
			count: inUse,
		}
		const passes = 10
		for range passes {
			p.beginPass(p.reservations())
			for range inUse / part {
				p.spend(t.Context(), part*checkCost)
			}
			if unused > inUse*0.4 {
				t.Fatalf("at %v a second, %.0f reservations are unused", perSecond, unused)
			}
			p.unused.Add(int64(unused))
			unused = 0
		}
		if perSecond == 0 && slept != passes*inUse*checkCost {
			t.Errorf("a quiet group was swept %d times in %v", passes, slept)
		}
	}
}

func TestAReservationIsLeftAloneDuringItsGrace(t *testing.T) {
	var a ages
	list := func(at time.Duration, tokens ...string) (old string) {
		var batch []*reservation
		for _, token := range tokens {
			batch = append(batch, &reservation{token: token})
		}
		a.saw(batch, time.Time{}.Add(at))
		for _, r := range a.old(batch) {
			old += r.token
		}
		return old
	}
	if got := [...]string{list(0, "3"), list(grace/2, "3", "5"), list(grace, "1", "3", "5"), list(2*grace, "5", "6")}; got != [...]string{"", "", "13", "5"} {
		t.Errorf("the old tokens were %q", got)
	}
}
