//go:build full

package main_test

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// newUp returns a rig whose folder does not exist yet, and the command that makes and runs it.
func newUp(t *testing.T, groups int) (*rig.Fleet, func() *daemon) {
	f := rigtest.New(t, rig.Options{Groups: groups})
	must(t, os.RemoveAll(f.Config.Dir))
	return f, func() *daemon {
		return startDaemon(t, f, "up", "--dir", f.Config.Dir, "--groups", strconv.Itoa(groups), "--base-port", strconv.Itoa(f.Home(0, 0).Port))
	}
}

func TestUpKeepsVotersRunningAndBringsBackTheData(t *testing.T) {
	t.Parallel()
	f, start := newUp(t, 2)
	up := start()
	wantText(t, up.await("Ctrl-C stops"), "Ready: 2 groups serving", "redis-cli -c")
	writeCanaries(t, f)
	mustFail(t, f, "If this fleet is running already", "up")
	mustFail(t, f, "a fleet of 2 groups", "up", "--groups", "3")

	pid := awaitPID(t, f, 1, 1)
	environment := require.File(t, fmt.Sprintf("/proc/%d/environ", pid))
	if !bytes.Contains(environment, []byte("GOMAXPROCS=")) {
		t.Error("a voter starts with a thread for every core")
	}
	must(t, syscall.Kill(pid, syscall.SIGKILL))
	up.await("g1-s1 ended (killed); restarting it")
	f.MustRun("status", "--wait", f.Patience.String())

	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGKILL} {
		up.stop(signal)
		awaitStatus(f, "10 voters on 127.0.0.1 are not running")
		up = start()
		up.await("Ready")
		readCanaries(t, f)
	}
}

func TestEmptiedGroupIsNeverFormedAgain(t *testing.T) {
	t.Parallel()
	f, start := newUp(t, 1)
	up := start()
	up.await("Ready")
	up.stop(syscall.SIGINT)
	must(t, os.RemoveAll(filepath.Join(f.Config.Dir, "data")))

	up = start()
	up.await("no slot has a log")
	mustFail(t, f, "muster recover", "form")
	wantText(t, awaitStatus(f, "latched"), "muster recover")
	plan := f.MustRun("recover", "--group", "0")
	wantText(t, plan, "Could be lost: every session")
	follow(t, f, plan)
	up.await("Ready")
}

func TestFormIsSafeToRepeatEvenWithoutItsRecord(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	voters := f.Boot()[0]
	writeCanaries(t, f)
	era := status(t, f).Groups[0].Era
	must(t, os.Remove(f.Config.BundlePath()))
	must(t, os.Remove(filepath.Join(f.Config.Dir, "formed")))
	f.MustRun("form")
	if now := status(t, f).Groups[0].Era; now != era {
		t.Errorf("the era went from %d to %d", era, now)
	}

	// One disk with data among four empty ones must stop it too.
	rig.Kill(voters...)
	must(t, os.Remove(filepath.Join(f.Config.Dir, "formed")))
	f.WipeDisks(voters[:4]...)
	rig.RestartAll(voters)
	awaitStatus(f, "latched")
	f.Await("form has heard the witness", func() error { // which a stall can keep from answering in so short a time
		out, err := f.Run("form", "--timeout", "3s")
		advice := rig.Says(out, "muster recover")
		if err == nil || advice != nil && !strings.Contains(out, "until its witnesses answer") {
			t.Fatalf("form ends with %v, and says:\n%s", err, out)
		}
		return advice
	})
	follow(t, f, f.MustRun("recover", "--group", "0"))
	readCanaries(t, f)
}

func TestUpNamesThePortInUse(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	taken := fleet.PeerAddr(f.Config.Addr(0, 3))
	listener, err := net.Listen("tcp", taken)
	must(t, err)
	defer listener.Close()
	mustFail(t, f, fmt.Sprintf("%s is in use, and g0-s3 needs it", taken), "up")
	if _, err := os.Stat(f.Config.DataDir(0, 0)); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("a voter was started: %v", err)
	}
}

func TestUpWritesNoFleetOnAPortInUse(t *testing.T) {
	t.Parallel()
	f, _ := newUp(t, 1)
	listener, err := net.Listen("tcp", f.Config.Addr(0, 2))
	must(t, err)
	defer listener.Close()
	mustFail(t, f, "choose another --base-port", "up", "--groups", "1", "--base-port", strconv.Itoa(f.Home(0, 0).Port))
	if _, err := fleet.Load(f.Config.Dir); !errors.Is(err, fleet.ErrNoFleet) {
		t.Errorf("the next --base-port would be ignored, since a fleet was written: %v", err)
	}
}

func TestHelpAndVersion(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	for args, want := range map[string]string{"": "Create and run a fleet\n  up ", "help": "Create and run a fleet\n  up ", "help up": "--base-port", "--version": "muster "} {
		wantText(t, rigtest.Output(t, exec.Command(f.Binary, strings.Fields(args)...)), want)
	}
}

func TestUpResumesARepairOfAliasesOnceEveryGroupServes(t *testing.T) {
	t.Parallel()
	f, start := newUp(t, 4)
	up := start()
	up.await("Ready")
	up.stop(syscall.SIGINT)
	for slot := range fleet.Slots {
		must(t, os.RemoveAll(f.Config.DataDir(0, slot)))
	}
	up = start()
	awaitStatus(f, "3 of 4 groups serving")
	var last []int
	for slot := range fleet.Slots {
		last = append(last, awaitPID(t, f, 3, slot))
	}
	signalLast := func(signal syscall.Signal) {
		for _, pid := range last {
			must(t, syscall.Kill(pid, signal))
		}
	}
	signalLast(syscall.SIGSTOP)
	f.Await("group 0 is recovered", func() error { return f.Recover(0) })
	awaitStatus(f, "Commands on aliases are refused")

	signalLast(syscall.SIGCONT)
	up.await("Every alias is on one session")
	f.MustRun("status", "--wait", f.Patience.String())
}
