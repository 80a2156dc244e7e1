package client

import (
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/internal/lab/bubble"
)

func TestGroupsThatAreDownTakeNoRoomInATour(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		began := time.Now()
		var inTime atomic.Bool
		visits := tour{
			atOnce:  2,
			anchors: func() []anchor { return []anchor{{"a", 0}, {"b", 1}, {"c", 2}} },
			isLate:  func(anchor) bool { return time.Since(began) > time.Second },
			visit: func(a anchor) error {
				if a.group < 2 {
					time.Sleep(time.Minute)
				} else {
					inTime.Store(time.Since(began) < 2*time.Second)
				}
				return nil
			},
		}
		if err := visits.run(); err != nil || !inTime.Load() {
			t.Errorf("the healthy group waited for the others (%v)", err)
		}
	})
}
