package client

import (
	"testing"
	"time"
	"unsafe"
)

// stepped returns what time.Now would give at the same instant if the wall clock had been set by so much.
// Package time cannot make such a value, so this puts the monotonic reading back, which is a Time's second word.
func stepped(t *testing.T, now time.Time, by time.Duration) time.Time {
	set := now.Add(by)
	(*[2]int64)(unsafe.Pointer(&set))[1] -= int64(by)
	if set.Sub(now) != 0 || set.Round(0).Sub(now) != by {
		t.Fatal("package time has changed its layout")
	}
	return set
}

func TestADeadlineThatIsATimeOfDayGoesByThePresentWallClock(t *testing.T) {
	for _, step := range []time.Duration{0, -5 * time.Second, time.Hour} {
		now := stepped(t, epoch.Add(time.Minute), step)
		for _, deadline := range []time.Time{now.Add(2 * time.Second), now.Add(2 * time.Second).UTC(), time.Unix(0, now.UnixNano()+2e9)} {
			if got := readingAt(deadline, time.Hour, func() time.Time { return now }); got != 62*time.Second {
				t.Errorf("after a step of %v, %v is read as %v", step, deadline, got)
			}
		}
		if got := readingAt(now.AddDate(1000, 0, 0), time.Hour, func() time.Time { return now }); got != 0 {
			t.Errorf("a far deadline is read as %v", got)
		}
	}
}
