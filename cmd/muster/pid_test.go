//go:build full

package main_test

import (
	"errors"
	"testing"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// awaitPID returns the pid of a voter, for a test that will signal it. The status gives 0 for a voter that is slow
// to answer, and a signal to that pid would go to the test's whole process group.
func awaitPID(t *testing.T, f *rig.Fleet, group, slot int) int {
	t.Helper()
	return awaitAnswer(f, func() int { return status(t, f).Groups[group].Slots[slot].PID })
}

func awaitAnswer(f *rig.Fleet, lookUp func() int) (pid int) {
	f.Await("the status has the voter's pid", func() error {
		if pid = lookUp(); pid <= 0 {
			return errors.New("it does not answer")
		}
		return nil
	})
	return pid
}

func TestNoTestIsGivenPIDZeroForAVoterThatIsSlowToAnswer(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	slow := f.Boot()[0][4]
	slow.Pause()
	pid := awaitAnswer(f, func() int {
		defer slow.Resume()
		return status(t, f).Groups[0].Slots[4].PID
	})
	if pid != slow.Pid() {
		t.Errorf("got the pid %d, want %d", pid, slow.Pid())
	}
}
