package server

import (
	"fmt"
	"math"
	"testing"
	"testing/fstest"
	"time"

	"golang.org/x/sys/unix"

	"example.com/muster/internal/tuning/pace"
)

func TestOnlyTheProcessorTimeThatAVoterMayHaveCountsAsSpare(t *testing.T) {
	// In each second, processor 0 is busy, 1 is idle, and 2 waits for the disk half the time. The cgroup uses 0.4 s.
	// The host keeps processor 0 waiting for 0.3 s.
	after := func(seconds int, quota string, allowed []int) processorTimes {
		var set unix.CPUSet
		for _, processor := range allowed {
			set.Set(processor)
		}
		return readProcessorTimes(fstest.MapFS{
			"proc/stat": {Data: fmt.Appendf(nil, "cpu  9 9 9 9 9\ncpu0 9 0 9 0 0 0 0 %d\ncpu1 9 0 9 %d 0 0 0 0\ncpu2 9 0 9 0 %d 0 0 0\nintr 1\n",
				30*seconds, 100*seconds, 50*seconds)},
			"proc/self/cgroup":             {Data: []byte("0::/voter\n")},
			"sys/fs/cgroup/voter/cpu.max":  {Data: []byte(quota + " 100000\n")},
			"sys/fs/cgroup/voter/cpu.stat": {Data: fmt.Appendf(nil, "usage_usec %d\n", 400_000*seconds)},
		}, &set, time.Unix(int64(seconds), 0))
	}
	for _, c := range []struct {
		quota   string
		allowed []int
		want    float64
	}{{"max", []int{0}, 1}, {"max", []int{1}, 0}, {"max", []int{1, 2}, 0.25}, {"50000", []int{1, 2}, 0.8}} {
		got := after(3, c.quota, c.allowed).loadSince(after(1, c.quota, c.allowed)).Machine
		if math.Abs(got-c.want) > 0.001 {
			t.Errorf("processors %v with a quota of %s are %v busy, want %v", c.allowed, c.quota, got, c.want)
		}
	}
	if after(3, "max", []int{0}).loadSince(processorTimes{}) != (pace.Load{}) {
		t.Error("one reading gave a share")
	}
	for quota, room := range map[string]float64{"max": 1.7, "100000": 0.8, "50000": 0.3} {
		all := []int{0, 1, 2}
		now := after(3, quota, all)
		now.own = 200 * time.Millisecond
		if got := now.loadSince(after(1, quota, all)); math.Abs(got.Room-room) > 0.001 || math.Abs(got.Stolen-0.2) > 0.001 {
			t.Errorf("with a quota of %s the load is %+v, want room for %v, and a fifth stolen", quota, got, room)
		}
	}
}
