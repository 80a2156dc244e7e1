//go:build full

package test

import (
	"fmt"
	"os"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestACrowdOfDataVotersYieldsToTheWitnessesOfItsMachine(t *testing.T) {
	t.Parallel()
	var allowed unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	processor := 0
	for !allowed.IsSet(processor) {
		processor++
	}
	niceness := func(thread int) int {
		priority, _ := unix.Getpriority(unix.PRIO_PROCESS, thread)
		return 20 - priority
	}
	want := niceness(0) // which stays, if somebody has chosen it
	if want == 0 {
		want = 4 // for five voters on one processor
	}
	f := rigtest.New(t, rig.Options{Wrapper: []string{"taskset", "-c", strconv.Itoa(processor)}})
	p := f.Start(f.Home(0, 0))
	f.Await("every thread has yielded", func() error {
		threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", p.Pid()))
		for _, thread := range threads {
			if id, _ := strconv.Atoi(thread.Name()); niceness(id) != want {
				return fmt.Errorf("thread %d has niceness %d, and not %d", id, niceness(id), want)
			}
		}
		return err
	})
}
