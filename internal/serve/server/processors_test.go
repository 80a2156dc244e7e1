package server

import (
	"fmt"
	"math"
	"testing"
	"testing/fstest"
	"time"

	"golang.org/x/sys/unix"
)

func TestOnlyTheProcessorTimeThatAVoterMayHaveCountsAsSpare(t *testing.T) {
	// In each second, processor 0 is busy, 1 is idle, and 2 waits for the disk half the time. The cgroup uses 0.4 s.
	after := func(seconds int, quota string, allowed []int) processorTimes {
		var set unix.CPUSet
		for _, processor := range allowed {
			set.Set(processor)
		}
		return readProcessorTimes(fstest.MapFS{
			"proc/stat": {Data: fmt.Appendf(nil, "cpu  9 9 9 9 9\ncpu0 9 0 9 0 0 0\ncpu1 9 0 9 %d 0 0\ncpu2 9 0 9 0 %d 0\nintr 1\n",
				100*seconds, 50*seconds)},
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
		got, known := after(3, c.quota, c.allowed).busySince(after(1, c.quota, c.allowed))
		if !known || math.Abs(got-c.want) > 0.001 {
			t.Errorf("processors %v with a quota of %s are %v busy, want %v", c.allowed, c.quota, got, c.want)
		}
	}
	if _, known := after(3, "max", []int{0}).busySince(processorTimes{}); known {
		t.Error("one reading gave a share")
	}
}
