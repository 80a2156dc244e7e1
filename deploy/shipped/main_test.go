//go:build shipped

package shipped

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

const (
	// scratchEnv names the directory for everything that the tests make. It is
	// set only inside their namespaces.
	scratchEnv = "MUSTER_SHIPPED_SCRATCH"
	repository = "../.."
	// patience is long so that a busy machine fails no wait.
	patience = 3 * time.Minute
)

// TestMain runs the tests again in network, mount and PID namespaces of their
// own, so that however they end, no daemon, mount or interface outlives them.
func TestMain(m *testing.M) {
	if os.Getenv(scratchEnv) != "" {
		os.Exit(m.Run())
	}
	os.Exit(rigtest.EachCount(func() int {
		if err := runIsolated(); err != nil {
			fmt.Println(err)
			return 1
		}
		return 0
	}))
}

func runIsolated() error {
	if os.Getuid() != 0 {
		return errors.New("these tests need root")
	}
	scratch, err := os.MkdirTemp("", "muster-shipped-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	defer removeCgroups(filepath.Base(scratch))
	// Modules are fetched now, since there is no network inside. This build has
	// the flags of the image's, which starts from its cache and has little to do.
	prepare := exec.Command("sh", "-c", `go mod download && CGO_ENABLED=0 GOCACHE=$1 go build -trimpath -o "$2" ./cmd/muster`,
		"sh", buildCache(), scratch)
	prepare.Dir = repository
	if out, err := prepare.CombinedOutput(); err != nil {
		return fmt.Errorf("building muster: %w\n%s", err, out)
	}
	// The shell stays, as the namespace's first process, to collect orphans.
	const script = `mount -t tmpfs tmpfs /run && ip link set lo up && "$@"; exit $?`
	cmd := exec.Command("unshare", slices.Concat(
		[]string{"--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c", script, "sh"},
		os.Args, []string{"-test.count=1"})...)
	cmd.Env = append(os.Environ(), scratchEnv+"="+scratch, "PATH="+os.Getenv("PATH")+":/usr/sbin:/sbin")
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = os.Stdout, os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return cmd.Run()
}

// buildCache is kept between runs. It is not Go's usual one, which is too large to put in an image.
func buildCache() string {
	dir, _ := os.UserCacheDir()
	return filepath.Join(cmp.Or(dir, os.TempDir()), "muster-ci", "image-build")
}

// cgroupName is that of the control groups that the tests make, each below their own.
func cgroupName() string { return filepath.Base(os.Getenv(scratchEnv)) }

func removeCgroups(name string) {
	var dirs []string
	_ = filepath.WalkDir("/sys/fs/cgroup", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && strings.Contains(path, "/"+name) {
			dirs = append(dirs, path)
		}
		return nil
	})
	for _, dir := range slices.Backward(dirs) {
		_ = os.Remove(dir) // one that is left is empty and harmless
	}
}

// A shell runs commands for one test, in a directory of its own.
type shell struct {
	*testing.T
	dir string
	env []string
}

func newShell(t *testing.T, name string) *shell {
	t.Parallel()
	root, err := filepath.Abs(repository)
	s := &shell{T: t, dir: filepath.Join(os.Getenv(scratchEnv), name), env: append(os.Environ(), "REPOSITORY="+root)}
	s.must(errors.Join(err, os.Mkdir(s.dir, 0o755)))
	return s
}

func (s *shell) must(err error) {
	s.Helper()
	require.NoError(s, err)
}

func (s *shell) command(ctx context.Context, script string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "bash", "-euo", "pipefail", "-c", script)
	cmd.Dir, cmd.Env, cmd.WaitDelay = s.dir, s.env, time.Second
	return cmd
}

// try runs a script, and returns its output.
func (s *shell) try(format string, args ...any) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 2*patience)
	defer cancel()
	script := fmt.Sprintf(format, args...)
	out, err := s.command(ctx, script).CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s\n%w\n%s", script, err, out)
	}
	return strings.TrimSpace(string(out)), err
}

// run is try, for a script that must succeed.
func (s *shell) run(format string, args ...any) string {
	s.Helper()
	out, err := s.try(format, args...)
	s.must(err)
	return out
}

// await repeats a script until it succeeds.
func (s *shell) await(format string, args ...any) string {
	s.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(200 * time.Millisecond) {
		out, err := s.try(format, args...)
		if err == nil || time.Now().After(deadline) {
			s.must(err)
			return out
		}
	}
}

// start leaves a script running until the namespaces end, and shows its output if the test fails.
func (s *shell) start(format string, args ...any) *exec.Cmd {
	s.Helper()
	log, err := os.CreateTemp(s.dir, "log-")
	s.must(err)
	defer log.Close()
	cmd := s.command(context.Background(), fmt.Sprintf(format, args...))
	cmd.Stdout, cmd.Stderr = log, log
	s.must(cmd.Start())
	s.onFailure("tail -n 5 " + log.Name())
	return cmd
}

// onFailure logs a script's output at the end, if the test has failed.
func (s *shell) onFailure(script string) {
	s.Cleanup(func() {
		if s.Failed() {
			out, _ := s.try("%s", script)
			s.Logf("%s\n%s", script, out)
		}
	})
}

func (s *shell) want(got string, wants ...string) {
	s.Helper()
	s.must(rig.Says(got, wants...))
}

// A ledger writes keys with redis-cli, and checks that none has been lost.
type ledger struct {
	*shell
	// cli is a redis-cli that can reach the fleet.
	cli     string
	written int
}

// verify reads back every key that has been written, and then writes some more.
// Commands are repeated while a leader is being found, but an answer is final.
func (l *ledger) verify() {
	l.Helper()
	const more = 20
	all := func(command string, from, to int) []string {
		return strings.Fields(l.await(`seq %d %d | sed 's/.*/%s/' | %s 2>&1 | sed '/^-> Redirected/d' >replies
			cat replies; [ $(wc -l <replies) = %d ] && ! grep -qv '^\(OK\|value-[0-9]*\|\)$' replies`, from, to, command, l.cli, to-from+1))
	}
	var want []string
	for i := range l.written {
		want = append(want, fmt.Sprint("value-", i+1))
	}
	if got := all("GET key-&", 1, l.written); !slices.Equal(got, want) {
		l.Fatalf("%d keys were written, and they read back as %v", l.written, got)
	}
	all("SET key-& value-&", l.written+1, l.written+more)
	l.written += more
}
