// Package rigtest ties a rig to a Go test: it builds the program, cleans up
// afterwards, and keeps the voters' logs if the test fails.
package rigtest

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
)

// Calm are the settings for a test that harms no leader, and is not about a change of leader. On a crowded machine a
// leader with the defaults is deposed by a stall of 140 ms, and hands over after three seconds of being slower than another voter.
var Calm = fleet.Settings{SuspectAfterMS: 2000}

// New returns a fleet with nothing started yet; Boot usually comes next. It
// fills in the options' Binary and Root. The test fails if any voter crashes, or is given a port that another test could have.
func New(t testing.TB, o rig.Options) *rig.Fleet {
	t.Helper()
	o.Binary, o.Root = Binary(t), Dir(t)
	f := rig.New(t, o)
	t.Cleanup(func() {
		if err := errors.Join(f.Crashes(), f.CheckPorts()); err != nil {
			t.Error(err)
		}
		f.Close()
		if t.Failed() {
			for _, p := range f.Processes() {
				t.Logf("%v at %s ends its log with:\n%s", p, p.Addr(), p.LogTail())
			}
		}
	})
	return f
}

// Dir is like t.TempDir, but is kept if the test fails.
func Dir(t testing.TB) string {
	t.Helper()
	dir, err := os.MkdirTemp("", "muster-test-")
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("logs and data are kept in %s", dir)
		} else if err := os.RemoveAll(dir); err != nil {
			t.Error(err)
		}
	})
	return dir
}

// Ports returns the first of n consecutive ports that are the test's until it ends.
func Ports(t testing.TB, n int) int {
	t.Helper()
	ports, err := rig.ReservePorts(n)
	require.NoError(t, err)
	t.Cleanup(ports.Release)
	return ports.First
}

// BasePort returns the --base-port for a fleet that `muster init` or `muster up` lays out. Its ports are the test's until it ends.
func BasePort(t testing.TB, groups int) int {
	t.Helper()
	below, above := rig.PortsAround(groups, fleet.Settings{}.WitnessesFor(groups))
	return Ports(t, below+above) + below
}

// Dial returns a Go client that is closed when the test ends.
func Dial(t testing.TB, o client.Options) *client.Client {
	t.Helper()
	c, err := client.Dial(t.Context(), o)
	require.NoError(t, err)
	t.Cleanup(func() { c.Close() })
	return c
}

// Spawn starts a program that is killed when the test ends.
func Spawn(t testing.TB, cmd *exec.Cmd) {
	t.Helper()
	require.NoError(t, rig.Spawn(cmd))
	t.Cleanup(func() {
		_ = cmd.Process.Kill() // it may have ended, and been waited for
		_ = cmd.Wait()
	})
}

// Output runs a program that must succeed, and returns all that it printed.
func Output(t testing.TB, cmd *exec.Cmd) string {
	t.Helper()
	out, err := rig.CombinedOutput(cmd)
	if err != nil {
		t.Fatalf("%v: %v\n%s", cmd, err, out)
	}
	return out
}

// Need returns the path of an outside program, or skips the test.
func Need(t testing.TB, program, debianPackage string) string {
	t.Helper()
	path, err := exec.LookPath(program)
	if err != nil {
		Skip(t, fmt.Errorf("%s is missing: install %s", program, debianPackage))
	}
	return path
}

// Skip skips a test that this machine cannot run, or fails it if MUSTER_NO_SKIP=1.
func Skip(t testing.TB, why error) {
	t.Helper()
	require.Skip(t, why)
}

// Binary returns the muster program, built once from this tree. It has the race
// detector if the test has.
func Binary(t testing.TB) string {
	t.Helper()
	path, err := build()
	require.NoError(t, err)
	return path
}

// Restless, called from TestMain, has leaders pass their clients to other threads and back several times a second, as otherwise
// only changes of a heavy load would. That is always so under the race detector.
func Restless() { isRestless = true }

var isRestless bool

// build puts the program beside the test's own, where `go test` will delete it.
var build = sync.OnceValues(func() (string, error) {
	if path := os.Getenv(binaryEnv); path != "" {
		return path, nil
	}
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	path := self + ".muster"
	var flags []string
	if info, ok := debug.ReadBuildInfo(); ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		flags, isRestless = []string{"-race"}, true
	}
	if isRestless {
		flags = append(flags, "-ldflags=-X example.com/muster/internal/serve/server.restless=yes")
	}
	if err := rig.Build(path, flags...); err != nil {
		return "", err
	}
	return path, dependOnSources()
})

// dependOnSources looks at every file that goes into the program. That is how
// `go test` learns not to reuse a cached result once one of them has changed.
func dependOnSources() error {
	goMod, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return err
	}
	root := filepath.Dir(strings.TrimSpace(string(goMod)))
	for _, tree := range []string{"go.mod", "cmd", "internal"} {
		if err := filepath.WalkDir(filepath.Join(root, tree), func(path string, _ fs.DirEntry, _ error) error {
			_, err := os.Stat(path)
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// EachCount is for a TestMain whose tests share something that they would not find fresh a second time. It
// takes over the flag -count, and calls run that often, or until it fails. It returns the last exit code.
func EachCount(run func() int) (code int) {
	flag.Parse()
	count := flag.Lookup("test.count").Value
	times := count.(flag.Getter).Get().(uint)
	_ = count.Set("1")
	for i := uint(0); i < times && code == 0; i++ {
		code = run()
	}
	return code
}
