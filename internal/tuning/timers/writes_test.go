package timers

import (
	"testing"
	"time"
)

func TestALongTurnIsNoSlowSync(t *testing.T) {
	var now time.Duration
	w := Writes{Clock: &Clock{Timing: Default(), Read: func() time.Duration { return now }}}
	w.Began()
	_ = w.Timed(func() error { now += time.Millisecond; return nil })()
	w.Now = 55 * time.Millisecond
	w.Ended(false)
	if w.Disk.Sync != time.Millisecond {
		t.Errorf("a sync of 1ms is taken for %v", w.Disk.Sync)
	}
}
