//go:build full

package main_test

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestWitnessesOnHostsOfTheirOwnAreRotatedAndRestartedWithTheRest(t *testing.T) {
	t.Parallel()
	s := &site{Fleet: rigtest.New(t, rig.Options{}), t: t, ups: map[string]*daemon{}}
	var hosts []string
	for n := range 10 {
		hosts = append(hosts, withZone(n))
	}
	must(t, os.RemoveAll(s.Config.Dir))
	s.MustRun("init", "--groups", "1", "--hosts", strings.Join(hosts[:5], ","), "--witnesses", "1", "--witness-hosts", strings.Join(hosts[5:], ","),
		"--client-tls", "required", "--client-password", "required", "--base-port", strconv.Itoa(s.Home(0, 1).Port))
	s.Reload()
	for n := range hosts {
		s.join(hostName(n))
	}
	s.MustRun("form")
	s.settle()
	check, before := s.serve(), status(t, s.Fleet)
	if keys, _ := filepath.Glob(filepath.Join(s.dir(hostName(5)), "credentials", "g*")); len(keys) > 0 || before.WitnessesShareHosts {
		t.Errorf("a witness's host has a data group's voter, or its keys %v", keys)
	}
	mustFail(t, s.Fleet, "witness 0", "host", "remove", hostName(5))
	mustFail(t, s.Fleet, "not a pod's name", "manifests", "--image", "muster")

	for _, step := range []string{"begin", "switch", "finish"} {
		s.MustRun("rotate", "authority", step)
	}
	s.MustRun("restart", "--watch", "0s")
	s.settle()
	after := status(t, s.Fleet)
	for slot, p := range after.Witnesses[0].Slots {
		if slices.Contains([]int{0, before.Witnesses[0].Slots[slot].PID}, p.PID) {
			t.Errorf("the witness's voter at %s has not been restarted", p.Addr)
		}
	}

	// This is what the refusal to remove that host told the operator to do.
	file := filepath.Join(s.Config.Dir, "fleet.toml")
	slot := s.Config.VotersOn(hostName(5))[0].Slot
	must(t, os.WriteFile(file, []byte(strings.Replace(string(require.File(t, file)), hostName(5)+":", hostName(2)+":", 1)), 0o644))
	s.MustRun("apply")
	s.Await("the new process is seated", func() error {
		_, err := s.Run("replace", "--witness", "0", "--slot", strconv.Itoa(slot), "--with", s.reload().WitnessVoters[0][slot])
		return err
	})
	s.MustRun("host", "remove", hostName(5))
	s.settle()
	check()
}
