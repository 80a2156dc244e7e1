//go:build full

package main_test

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/operate/upkeep"
)

func (s *site) install(host, program string) {
	must(s.t, os.Remove(s.program(host)))
	must(s.t, os.Symlink(program, s.program(host)))
}

// started returns when each host's voter of group 0 started, or zero for those that are down.
// A voter that is merely slow to answer looks down too, so it waits until no more than that many do.
func (s *site) started(down int) map[string]time.Time {
	times := map[string]time.Time{}
	s.Await("the voters that run have answered", func() error {
		silent := 0
		for _, p := range status(s.t, s.Fleet).Groups[0].Slots {
			if times[fleet.HostOf(p.Addr)] = p.Started; p.Started.IsZero() {
				silent++
			}
		}
		if silent > down {
			return fmt.Errorf("%d are silent", silent)
		}
		return nil
	})
	return times
}

func (s *site) restartedSince(before map[string]time.Time, down int) (n int) {
	for host, at := range s.started(down) {
		if !at.Equal(before[host]) {
			n++
		}
	}
	return n
}

func TestAnUpgradeStopsAtABadFirstHostAndGoesOnWithAGoodBinary(t *testing.T) {
	t.Parallel()
	s := startSite(t, 1, 5)
	check := s.serve()
	wantText(t, s.MustRun("upgrade"), "nothing to upgrade", "install the new one first")
	mustFail(t, s.Fleet, "no voter runs on db9", "restart", "db9")

	binary := require.File(t, s.Binary)
	good, bad := filepath.Join(s.Root, "good"), filepath.Join(s.Root, "bad")
	// A child that is forked while these are open for writing would keep them from being run.
	syscall.ForkLock.RLock()
	must(t, os.WriteFile(good, binary, 0o700))
	must(t, os.WriteFile(bad, []byte("#!/bin/sh\necho broken\n"), 0o700))
	syscall.ForkLock.RUnlock()
	for host := range s.ups {
		s.install(host, bad)
	}
	before := s.started(0)
	mustFail(t, s.Fleet, "left the 4 hosts after it alone", "upgrade", "--timeout", "3s")
	if n := s.restartedSince(before, 1); n != 1 {
		t.Fatalf("%d hosts have been restarted", n)
	}
	mustFail(t, s.Fleet, "is not whole", "upgrade")
	check()

	for host, at := range s.started(1) {
		s.install(host, good)
		if at.IsZero() { // as systemd would
			s.ups[host].await("broken")
			s.start(host)
		}
	}
	s.settle()
	wantText(t, s.MustRun("upgrade", "--watch", "1s"), "Leaving alone 1 host", "4 of 4", "Done")
	for host, up := range s.ups {
		if running, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", up.Process.Pid)); running != good {
			t.Errorf("the `muster up` of %s runs %s", host, running)
		}
	}
	check()

	before = s.started(0)
	s.MustRun("restart", hostName(1), hostName(3), "--watch", "0s")
	if n := s.restartedSince(before, 0); n != 2 {
		t.Errorf("%d hosts have been restarted", n)
	}
	check()
}

func TestARestartRefusesVotersThatNothingWouldStartAgain(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	f.Boot()
	mustFail(t, f, "not started by `muster up`", "restart")
}

func TestARestartStopsIfAnotherOperatorRestartsAHost(t *testing.T) {
	t.Parallel()
	s := startSite(t, 1, 5)
	first := &moves.Mover{Client: admin.NewClient(s.Config), Patience: s.Patience}
	plan, err := upkeep.PlanRestart(t.Context(), first.Client)
	must(t, err)
	s.MustRun("restart", plan[1].Host)
	before := s.started(0)
	_, err = upkeep.Restart(t.Context(), first, plan[0], 0)
	wantText(t, fmt.Sprint(err), plan[1].Host, "another operator")
	if n := s.restartedSince(before, 0); n != 0 {
		t.Errorf("%d more hosts have been restarted", n)
	}
}
