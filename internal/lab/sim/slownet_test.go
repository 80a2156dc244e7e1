package sim

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"
)

func TestSurveyOfElectionsOnASlowNetwork(t *testing.T) {
	if !testing.Verbose() {
		return
	}
	for _, lost := range []int{1, 2} {
		for _, jitter := range []bool{false, true} {
			for _, rtt := range []time.Duration{2, 20, 40, 70, 100, 200, 400} {
				var mu sync.Mutex
				var took []time.Duration
				t.Run("x", func(t *testing.T) {
					play(t, scriptSeeds(), func(w *World) {
						a, b, c, d, e := busy(w, 2*second)
						all := []*Process{b, c, d, e}
						k := int(w.rng.upTo(3999*ms) / second)
						gone := []*Process{a, all[k]}[:lost]
						if lost == 2 {
							all = slices.Delete(all, k, k+1)
						}
						w.Isolate(gone...)
						on := true
						var set func()
						set = func() {
							for _, p := range all {
								p.lag = rtt * ms / 4
								if jitter {
									p.lag = w.rng.upTo(rtt * ms / 2)
								}
								if !on {
									p.lag = ms / 4
								}
							}
							if on {
								w.After(50*ms, set)
							}
						}
						set()
						began := w.now
						w.Within(20*second, func() bool { return leaderAmong(all...) != nil })
						on = false
						mu.Lock()
						took = append(took, (w.now-began)/ms)
						mu.Unlock()
						w.Heal()
					})
				})
				slices.Sort(took)
				n := len(took)
				fmt.Printf("lost %d jitter %v rtt %d: p50 %d p90 %d p99 %d max %d\n", lost, jitter, rtt, took[n/2], took[n*9/10], took[n*99/100], took[n-1])
			}
		}
	}
}
