//go:build full

package main_test

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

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
	check, before := s.serve(), wholeStatus(t, s.Fleet)
	if keys, _ := filepath.Glob(filepath.Join(s.dir(hostName(5)), "credentials", "g*")); len(keys) > 0 || before.WitnessesShareHosts {
		t.Errorf("a witness's host has a data group's voter, or its keys %v", keys)
	}
	mustFail(t, s.Fleet, "--for-witnesses", "host", "remove", hostName(5))
	mustFail(t, s.Fleet, "not a pod's name", "manifests", "--image", "muster")

	for _, step := range []string{"begin", "switch", "finish"} {
		s.MustRun("rotate", "authority", step)
	}
	s.MustRun("restart", "--watch", "0s")
	s.settle()
	after := wholeStatus(t, s.Fleet)
	for slot, p := range after.Witnesses[0].Slots {
		if slices.Contains([]int{0, before.Witnesses[0].Slots[slot].PID}, p.PID) {
			t.Errorf("the witness's voter at %s has not been restarted", p.Addr)
		}
	}

	wantText(t, s.MustRun("rebalance"), "No voter needs to move")
	s.MustRun("host", "add", "--for-witnesses", withZone(11))
	s.join(hostName(11))
	s.MustRun("host", "remove", hostName(5))
	s.settle()
	if f := s.reload(); f.WitnessesShareHosts() || len(f.VotersOn(hostName(11))) != 1 || len(f.WitnessHosts) != 5 {
		t.Errorf("the witness is at %v, and its hosts are %v", f.WitnessVoters, f.WitnessHosts)
	}
	check()
}
