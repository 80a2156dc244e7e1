package supervisor

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"example.com/muster/internal/lab/require"
)

// shell returns a child that runs a script.
func shell(dir, name, script string) Child {
	return Child{Name: name, Args: []string{"/bin/sh", "-c", script}, Log: filepath.Join(dir, name)}
}

// sleeper logs its pid and stays.
const sleeper = "echo $$; exec sleep 600"

// start runs a supervisor, and returns its reports and a function that stops it.
func start(t *testing.T, children ...Child) (exits chan Exit, stop func()) {
	exits = make(chan Exit, 100)
	s := &Supervisor{Children: children, Env: os.Environ(), Grace: 200 * time.Millisecond, Exited: func(e Exit) { exits <- e }}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() { s.Run(ctx); close(done) }()
	stop = func() { cancel(); <-done }
	t.Cleanup(stop)
	return exits, stop
}

// nextPid waits until a child has logged a pid other than the given one.
func nextPid(t *testing.T, c Child, old int) int {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(5 * time.Millisecond) {
		if pid, err := strconv.Atoi(lastLine(c.Log)); err == nil && pid != old {
			return pid
		}
	}
	t.Fatalf("%s did not start: %s", c.Name, lastLine(c.Log))
	return 0
}

func TestKilledChildIsRestarted(t *testing.T) {
	child := shell(t.TempDir(), "a", sleeper)
	exits, _ := start(t, child)
	pid := nextPid(t, child, 0)
	require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	if e := <-exits; e.Cause != "killed" {
		t.Errorf("reported %+v", e)
	}
	nextPid(t, child, pid)
}

// A container's first process inherits orphans as a subreaper does.
func TestAnOrphanOfAChildIsReaped(t *testing.T) {
	require.NoError(t, unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0))
	defer unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 0, 0, 0, 0)
	child := shell(t.TempDir(), "a", `echo $(sleep 600 >/dev/null & echo $!); exec sleep 600`)
	start(t, child)
	orphan := nextPid(t, child, 0)
	require.NoError(t, syscall.Kill(orphan, syscall.SIGKILL))
	require.Eventually(t, time.Minute, "no zombie is left", func() bool { return syscall.Kill(orphan, 0) == syscall.ESRCH })
}

func TestFailureQuotesTheLastLine(t *testing.T) {
	exits, _ := start(t, shell(t.TempDir(), "a", "echo starting; echo port in use >&2; exit 3"))
	for streak := 1; streak <= 3; streak++ {
		if e := <-exits; e.Cause != "exit status 3: port in use" || e.Streak != streak {
			t.Errorf("reported %+v", e)
		}
	}
}

func TestMissingProgramIsReported(t *testing.T) {
	exits, _ := start(t, Child{Args: []string{"/no/such/program"}, Log: filepath.Join(t.TempDir(), "a")})
	if e := <-exits; !strings.Contains(e.Cause, "no such file") {
		t.Errorf("reported %+v", e)
	}
}

func TestStopEndsEvenFrozenAndDeafChildren(t *testing.T) {
	dir := t.TempDir()
	frozen, deaf := shell(dir, "frozen", sleeper), shell(dir, "deaf", "trap '' TERM; "+sleeper)
	exits, stop := start(t, frozen, deaf)
	pids := []int{nextPid(t, frozen, 0), nextPid(t, deaf, 0)}
	require.NoError(t, syscall.Kill(pids[0], syscall.SIGSTOP))
	stop()
	for _, pid := range pids {
		if err := syscall.Kill(pid, 0); err != syscall.ESRCH {
			t.Errorf("process %d outlived Run: %v", pid, err)
		}
	}
	if len(exits) > 0 {
		t.Errorf("a requested stop was reported: %+v", <-exits)
	}
}

func TestChildrenCostNoThreads(t *testing.T) {
	dir := t.TempDir()
	children := make([]Child, 200)
	for i := range children {
		children[i] = shell(dir, fmt.Sprint(i), sleeper)
	}
	before := pprof.Lookup("threadcreate").Count()
	start(t, children...)
	for _, c := range children {
		nextPid(t, c, 0)
	}
	if grown := pprof.Lookup("threadcreate").Count() - before; grown > len(children)/4 {
		t.Errorf("%d children took %d threads", len(children), grown)
	}
}

func TestDueChildrenStartInTheirOwnOrder(t *testing.T) {
	now := time.Now()
	s := &Supervisor{waiting: []*process{
		{rank: 2, startAt: now.Add(-time.Minute)},
		{rank: 0, startAt: now.Add(time.Hour)},
		{rank: 1, startAt: now.Add(-time.Second)},
	}}
	if next := s.next(); next.rank != 1 {
		t.Errorf("child %d is next", next.rank)
	}
}

func TestChildrenComeAndGoWithoutDisturbingTheRest(t *testing.T) {
	dir, changes := t.TempDir(), make(chan []Child)
	stays, comes, stubborn := shell(dir, "a", sleeper), shell(dir, "b", sleeper), shell(dir, "c", "trap '' TERM; "+sleeper)
	s := &Supervisor{Children: []Child{stays, stubborn}, Changes: changes, Env: os.Environ(), Grace: 200 * time.Millisecond,
		Exited: func(e Exit) { t.Errorf("reported %+v", e) }}
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan struct{})
	go func() { s.Run(ctx); close(done) }()
	defer func() { cancel(); <-done }()

	kept, dismissed := nextPid(t, stays, 0), nextPid(t, stubborn, 0)
	changes <- []Child{stays, comes}
	nextPid(t, comes, 0)
	require.Eventually(t, time.Minute, "the dismissed child ends", func() bool { return syscall.Kill(dismissed, 0) != nil })
	if syscall.Kill(kept, 0) != nil {
		t.Error("a child that was kept has ended")
	}
}

func TestAChildStartsThoughItsLogCannotBeOpened(t *testing.T) {
	child := shell(t.TempDir(), "a", "exit 0")
	require.NoError(t, os.Mkdir(child.Log, 0o755))
	exits, _ := start(t, child)
	if e := <-exits; e.Cause != "stopped cleanly" {
		t.Errorf("reported %+v", e)
	}
}
