package main_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/fleet"
)

// These tests are about groups that have been formed, though the fleet's files do not say so.

func (s *site) startFirstHosts() {
	for _, host := range firstHosts(5) {
		s.start(host)
	}
}

// awaitServingOrUnrecorded waits until a group serves, or all its voters have latched for want of a record of it.
func (s *site) awaitServingOrUnrecorded(group int) (serving bool) {
	s.t.Helper()
	s.Await("the group serves or latches", func() error {
		if serving = status(s.t, s.Fleet).Groups[group].Health.Serving(); serving {
			return nil
		}
		for _, addr := range s.reload().Voters[group] {
			if told, err := s.Get(addr, "/v1/status"); err != nil || !strings.Contains(string(told), "no record of forming") {
				return fmt.Errorf("%s has not latched for that (%v)", addr, err)
			}
		}
		return nil
	})
	return serving
}

func TestAGroupFromBeforeARollbackIsStartedByNoEmptyVoterAndNoLaterBundle(t *testing.T) {
	s, moveData := rolledBackPastAGrow(t, false)
	moveData(true)
	s.MustRun("restart", "--watch", "0s")
	moveData(false)
	lost, err := filepath.Glob(filepath.Join(s.dir(hostName(0)), "data", "g1-*"))
	if err != nil || len(lost) != 1 {
		t.Fatal(lost, err)
	}
	must(t, os.RemoveAll(lost[0]))
	mustFail(t, s.Fleet, "that the plan does not know of", "resize", "--groups", "2")
	if s.awaitServingOrUnrecorded(1) {
		t.Fatal("the voter with an empty directory has restarted the other four")
	}

	s.host("add", hostName(5)) // any change publishes the folder's list of formed groups
	s.cutPower()
	s.startFirstHosts()
	if s.awaitServingOrUnrecorded(1) {
		t.Fatal("the failed resize has put the group on record, and it has restarted")
	}
}

func TestOpenBugAGroupOfAnUnfinishedGrowLatchesIfNoHostHasNotedIt(t *testing.T) {
	s := formOpenSite(t, 1)
	// These are the first steps of a resize, which publishes the groups that it has formed only at its end.
	f := s.reload()
	grown, err := f.Resized(f.Extend(2, f.Hosts()), f.Hosts())
	must(t, err)
	must(t, f.Become(grown))
	s.Await("every host has the new files", func() error {
		admin.NewExchange(s.reload(), "").Spread(t.Context())
		if running := status(t, s.Fleet).Totals.VotersRunning; running < 2*fleet.Slots {
			return fmt.Errorf("%d voters run", running)
		}
		return nil
	})
	must(t, admin.NewClient(s.reload()).Form(t.Context(), func(*admin.Report) error { return nil }))
	note := func(host string) string { return filepath.Join(s.dir(host), "served", "g1") }
	restartWithout := func(hosts []string) {
		for _, host := range firstHosts(5) {
			s.Await("the host has noted the group", func() error {
				_, err := os.Stat(note(host))
				return err
			})
		}
		s.cutPower()
		for _, host := range hosts {
			must(t, os.Remove(note(host)))
		}
		s.startFirstHosts()
	}

	restartWithout(firstHosts(4))
	if !s.awaitServingOrUnrecorded(1) {
		t.Fatal("one host's note did not restart the group")
	}
	restartWithout(firstHosts(5)) // as an older build leaves them
	openbug.Shows(t, !s.awaitServingOrUnrecorded(1), "the group has latched on its own disks")
}

// Voters that have no host's folder, as on Kubernetes, keep nothing outside their data directories.
func TestOpenBugFormStartsAFleetAfreshIfEveryDiskAndTheRecordAreLost(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 1})
	// This folder stands for the volume of the operator's pod, which alone records the forming.
	record := filepath.Join(f.EmptyDir(), "record")
	must(t, os.CopyFS(record, os.DirFS(f.Config.Dir)))
	other, err := fleet.Load(record)
	must(t, err)
	voters := f.StartGroup(0)
	must(t, admin.NewClient(other).Form(t.Context(), func(*admin.Report) error { return nil }))
	writeCanaries(t, f)
	rig.Kill(voters...)
	f.WipeDisks(voters...)
	f.StartGroup(0)
	f.Await("that record shows the loss", func() error {
		if out, _ := f.Run("status", "--dir", record); !strings.Contains(out, "it was formed, and now") {
			return errors.New(out)
		}
		return nil
	})

	_, err = f.Run("form")
	openbug.Shows(t, err == nil && status(t, f).Groups[0].Sessions == 0, "form has started the fleet with none of its sessions")
}
