package spread

import (
	"testing"
	"time"
)

func TestThreadsFollowTheWork(t *testing.T) {
	var j Judge
	var now, worked, cpu time.Duration
	for _, c := range []struct {
		what      string
		length    time.Duration
		work, cpu float64
		follows   bool
		want      int
	}{
		{"a light load", time.Second, 0.3, 0.4, false, 0},
		{"a loop that waits for a processor", time.Second, 1, 0.2, false, 0},
		{"a snapshot beside the loop", time.Second, 0.2, 1.2, false, 0},
		{"one long turn", window, 1, 1, false, 0},
		{"a full loop", 2 * window, 1, 1, false, 1},
		{"a peak", time.Second, 2, 2.5, false, 3},
		{"a lull", quietTime / 2, 0.1, 0.1, false, 3},
		{"a little less than the peak", 2 * quietTime, 1.5, 2, false, 3},
		{"half of it", 2 * quietTime, 1, 1.2, false, 2},
		{"a light load again", 2 * quietTime, 0.3, 0.4, false, 0},
		{"a busy follower", time.Second, 1, 1, true, 0},
	} {
		got := 0
		for end := now + c.length; now < end; {
			now, worked, cpu = now+window, worked+time.Duration(c.work*float64(window)), cpu+time.Duration(c.cpu*float64(window))
			got = j.Review(now, worked, cpu, 0.4, !c.follows)
		}
		if got != c.want {
			t.Errorf("%s has %d threads, want %d", c.what, got, c.want)
		}
	}
}

func TestOnACrowdedMachineOnlyANearlyFullLoopGetsThreads(t *testing.T) {
	if half, full := threadsFor(0.6, 1), threadsFor(0.95, 1); half != 0 || full == 0 {
		t.Errorf("a loop that is half busy has %d threads, and a full one %d", half, full)
	}
}
