//go:build full

package main_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/store/keyspace"
)

// awaitFailed waits until exactly these checks fail.
func awaitFailed(t *testing.T, f *rig.Fleet, want ...string) {
	t.Helper()
	f.Await("the checks", func() error {
		var failed []string
		r := status(t, f)
		for _, check := range r.Checks {
			if check.Result == health.Failed {
				failed = append(failed, check.Name)
			}
		}
		if !slices.Equal(failed, want) || (r.Totals.Health == admin.Healthy) != (len(want) == 0) {
			return fmt.Errorf("it is %s, and these fail: %v\n%+v", r.Totals.Health, failed, r.Problems)
		}
		return nil
	})
}

func fleetFile(t *testing.T, f *rig.Fleet) (text string, write func(string)) {
	path := filepath.Join(f.Config.Dir, "fleet.toml")
	old := require.File(t, path)
	return string(old), func(text string) { must(t, os.WriteFile(path, []byte(text), 0o644)) }
}

func TestAnOldFleetFileStopsNoGroupAndIsNotCalledHealthy(t *testing.T) {
	putBackOldFleetFiles(t, 2, "hash-slots")
}

// A grow from one group adds a witness, without which the first group cannot restart.
func TestAFleetThatIsStartedOnAFileWithoutOneOfItsWitnessesWaitsForTheLatest(t *testing.T) {
	putBackOldFleetFiles(t, 1, "voters", "hash-slots")
}

// putBackOldFleetFiles adds one to so many groups. failing are the checks that fail after a start on the file from before that.
func putBackOldFleetFiles(t *testing.T, groups int, failing ...string) {
	t.Parallel()
	fewer, more := strconv.Itoa(groups), strconv.Itoa(groups+1)
	f, _ := newUp(t, groups+1) // which reserves the ports
	port := strconv.Itoa(f.Home(0, 0).Port)
	up := startDaemon(t, f, "up", "--dir", f.Config.Dir, "--groups", fewer, "--base-port", port)
	up.await("Ready")
	writeCanaries(t, f)
	beforeGrowing, write := fleetFile(t, f)
	f.MustRun("resize", "--groups", more)
	f.MustRun("resize", "--groups", fewer, "--linger", "0s")
	whileRetired, _ := fleetFile(t, f)
	f.MustRun("resize", "--groups", more)
	latest, _ := fleetFile(t, f)
	added := pids(t, f, groups)

	reasons := map[string]string{beforeGrowing: "from before its group", whileRetired: "still holds hash slots"}
	for old, reason := range reasons {
		write(old)
		up.await(reason)
		mustFail(t, f, fmt.Sprintf("No group of this fleet.toml serves %d hash slots", keyspace.HashSlots/(groups+1)), "status", "--wait", "100ms")
		readCanaries(t, f)
		write(latest)
		f.MustRun("status", "--wait", f.Patience.String())
	}
	if now := pids(t, f, groups); !slices.Equal(now, added) {
		t.Errorf("the added group was processes %v, and is %v", added, now)
	}

	// Started on the old file, it cannot know the added group's addresses. It says so, and mends that when it can.
	up.stop(syscall.SIGINT)
	write(beforeGrowing)
	startDaemon(t, f, "up", "--dir", f.Config.Dir).await("g" + fewer + "-s0 has data here")
	awaitFailed(t, f, failing...)
	write(latest)
	awaitFailed(t, f)
	readCanaries(t, f)
}

// zoned is two groups on six hosts in three zones, each host with an `up`.
func zoned(t *testing.T) (*rig.Fleet, map[string]*daemon) {
	f := rigtest.New(t, rig.Options{Groups: 2})
	initOnHosts(t, f, strings.Fields("127.0.2.1@a 127.0.2.2@a 127.0.2.3@b 127.0.2.4@b 127.0.2.5@c 127.0.2.6@c"))
	ups := map[string]*daemon{}
	for _, host := range f.Config.Hosts() {
		ups[host.Name] = startDaemon(t, f, "up", "--dir", f.Config.Dir, "--host", host.Name)
	}
	f.MustRun("form")
	return f, ups
}

func TestMovingAVoterAsTheRunbookSays(t *testing.T) {
	t.Parallel()
	h := startHosts(t)
	const host = "127.0.0.7"
	from, to := h.Config.Addr(0, 2), fleet.JoinAddr(host, h.Config.BasePort())
	original := awaitPID(t, h.Fleet, 0, 2)
	h.MustRun("host", "add", host)
	h.join(host)
	text, write := fleetFile(t, h.Fleet)
	write(strings.Replace(text, from, to, 1))
	h.MustRun("apply")
	awaitStatus(h.Fleet, "a second process for slot 2")
	if now := pids(t, h.Fleet, 0)[2]; now != original {
		t.Errorf("the slot has process %d, and no longer %d", now, original)
	}
	h.MustRun("replace", "--group", "0", "--slot", "2", "--with", to)
	awaitEnd(h.Fleet, original)
	h.MustRun("status", "--wait", h.Patience.String())
}

func awaitEnd(f *rig.Fleet, pid int) {
	f.Await("the original is stopped", func() error {
		if syscall.Kill(pid, 0) == nil {
			return fmt.Errorf("process %d is running", pid)
		}
		return nil
	})
}

func TestAMoveByHandThatGivesAZoneThreeVoters(t *testing.T) {
	t.Parallel()
	f, ups := zoned(t)
	awaitFailed(t, f)
	inZone := map[string][]int{}
	for slot, addr := range f.Config.Voters[0] {
		zone := f.Config.ZoneOf(fleet.HostOf(addr))
		inZone[zone] = append(inZone[zone], slot)
	}
	full, slot := "a", inZone["b"][0]
	if len(inZone["a"]) < 2 {
		full = "c"
	}
	host := f.Config.Zones[full][0]
	from, to := f.Config.Addr(0, slot), fleet.JoinAddr(host, f.Config.BasePort()+4*fleet.PortsPerVoter)
	original := awaitPID(t, f, 0, slot)

	// These hosts share a folder, so the new process is started by hand, on a disk of its own.
	byHand := startDaemon(t, f, "serve", "--dir", f.Config.Dir, "--group", "0", "--slot", strconv.Itoa(slot),
		"--data", f.EmptyDir(), "--host", host, "--port", strings.TrimPrefix(to, host+":"))
	awaitStatus(f, "a second process")
	text, write := fleetFile(t, f)
	write(strings.Replace(text, from, to, 1))
	ups[host].await(to + " is in use")
	ups[fleet.HostOf(from)].await("it keeps its slot until")
	must(t, syscall.Kill(original, 0))

	warning := "3 of its voters are in zone " + full
	wantText(t, f.MustRun("replace", "--group", "0", "--slot", strconv.Itoa(slot), "--with", to), warning)
	awaitEnd(f, original)
	must(t, os.RemoveAll(f.Config.DataDir(0, slot)))
	byHand.stop(syscall.SIGTERM)
	awaitFailed(t, f, "placement")
	mustFail(t, f, warning, "status", "--wait", "100ms")
	f.MustRun("status", "--wait", f.Patience.String(), "--only", "voters")
	for host, up := range ups {
		if out := up.await(""); strings.Contains(out, "restarting") {
			t.Errorf("on %s:\n%s", host, out)
		}
	}
}

func TestUpWaitsForAMissingFile(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	path := filepath.Join(f.Config.Dir, "routes.pub")
	must(t, os.Rename(path, path+".away"))
	up := startDaemon(t, f, "up", "--dir", f.Config.Dir)
	up.await("waits to start: " + path + " is missing")
	must(t, os.Rename(path+".away", path))
	if out := up.await("Ready"); strings.Contains(out, "restarting") {
		t.Error(out)
	}
}

func TestStatusNamesAHostThatMissedAResize(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	follower := f.Boot()[0][4]
	stale := filepath.Join(f.Root, "stale")
	must(t, os.Mkdir(stale, 0o700))
	for _, name := range []string{"fleet.toml", "routes.pub"} {
		must(t, os.Link(filepath.Join(f.Config.Dir, name), filepath.Join(stale, name))) // a resize renames over them
	}
	must(t, os.Symlink(filepath.Join(f.Config.Dir, "credentials"), filepath.Join(stale, "credentials")))
	follower.Term()
	f.Enlarge(2)
	f.MustRun("resize", "--groups", "2")
	startDaemon(t, f, append([]string{"serve", "--dir", stale}, follower.Flags()...)...)
	awaitStatus(f, "10 of 10 voters", "1 voter, on 127.0.0.1, is using another fleet.toml")
	mustFail(t, f, "not every voter has this folder's layout", "status", "--wait", "100ms")
}

func TestAResizeThatAddsNoGroupTakesNoHosts(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	mustFail(t, f, "A resize moves no voter", "resize", "--groups", "1", "--hosts", "127.0.0.2")
}

func TestAUsersRotationIsNotFinishedBeforeItHasArrived(t *testing.T) {
	t.Parallel()
	h := startHosts(t)
	h.user("add", "smf", "--role", "write")
	release := withhold(t, h.dirs[0])
	wantText(t, h.MustRun("user", "rotate", "smf", "begin"), "4 of 5 hosts", "not 127.0.0.2")
	mustFail(t, h.Fleet, "Move its clients to the second, and only then", "user", "rotate", "smf", "begin")
	mustFail(t, h.Fleet, "Nothing has been changed", "user", "rotate", "smf", "finish")
	mustFail(t, h.Fleet, "In force at 8 of 10", "user", "list")
	mustFail(t, h.Fleet, "2 voters, on 127.0.0.2, are behind version", "status", "--wait", "100ms")
	wantText(t, h.MustRun("host", "list"), ", behind")
	release()
	h.MustRun("status", "--wait", h.Patience.String()) // the host fetches it
	h.MustRun("user", "rotate", "smf", "finish")
}
