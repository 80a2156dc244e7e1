package client

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/internal/lab/bubble"
)

// tourOfAMove has two groups. The anchor of the second is stale, and the map has a new one after so many reloads.
func tourOfAMove(atOnce int, reloads int64, visitFirst func() error, visitSecond func()) *tour {
	var reloaded atomic.Int64
	return &tour{
		atOnce: atOnce,
		anchors: func() []anchor {
			if reloaded.Load() < reloads {
				return []anchor{{"first", 0}, {"old", 1}}
			}
			return []anchor{{"first", 0}, {"new", 1}}
		},
		reload: func(anchor) error {
			time.Sleep(longestBackoff)
			reloaded.Add(1)
			return nil
		},
		visit: func(a anchor) error {
			if a.group == 0 {
				return visitFirst()
			} else if visitSecond(); a.key == "old" {
				return errStale
			}
			return nil
		},
	}
}

func TestAGroupThatIsDownHoldsUpNoOtherGroupsNewAnchor(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var visits atomic.Int64
		down := func() error {
			if time.Sleep(patience); visits.Load() != 2 {
				t.Errorf("the group that serves has had %d visits", visits.Load())
			}
			return ErrUnavailable
		}
		if err := tourOfAMove(2, 1, down, func() { visits.Add(1) }).run(); err != ErrUnavailable {
			t.Errorf("got %v", err)
		}
	})
}

func TestOnlyAMoveThatLastsIsCalledStuck(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		quick := func() error { return nil }
		if err := tourOfAMove(1, 2, quick, func() { time.Sleep(2 * patience) }).run(); err != nil {
			t.Errorf("a slow caller got %v", err)
		}
		began := time.Now()
		if err := tourOfAMove(1, 1e9, quick, func() {}).run(); !errors.Is(err, errStuck) || time.Since(began) > patience+time.Second {
			t.Errorf("a stuck move gave %v after %v", err, time.Since(began))
		}
	})
}
