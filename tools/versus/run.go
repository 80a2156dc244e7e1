package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"example.com/muster/internal/lab/bench/report"
	"example.com/muster/internal/lab/rig"
)

// A run is stopped when the machine has less than reserve bytes of disk or of memory left.
const reserve = 3 << 30

// A runner runs targets.sh with the programs in dir.
type runner struct {
	dir, keep string
	limit     time.Duration
}

// run returns a result, or says in a few words why there is none. It leaves no data behind.
func (r runner) run(ctx context.Context, row string, s store, turn int) (*report.Result, error) {
	data, files := filepath.Join(r.dir, "data"), cmp.Or(r.keep, r.dir)
	if err := errors.Join(os.Mkdir(data, 0o700), os.MkdirAll(files, 0o755)); err != nil {
		return nil, err
	}
	defer syscall.Sync() // or the next store would wait for this one's writes
	defer removeAll(data)
	name := filepath.Join(files, strings.NewReplacer(" ", "_", "/", "_").Replace(fmt.Sprint(row, ".", s.name, ".", turn)))
	_ = os.Remove(name + ".json") // an earlier table's

	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	go r.guard(ctx, data, stop)
	cmd := exec.CommandContext(ctx, "tools/measure/targets.sh", append(strings.Fields(row), "--quiet=false", "--json", name+".json")...)
	cmd.Env = append(os.Environ(), "PEER=", s.env, "TMPDIR="+data, "MEASURE="+filepath.Join(r.dir, "measure"), "COMPARE="+filepath.Join(r.dir, "compare"))
	out, failure := rig.CombinedOutput(cmd)
	if err := os.WriteFile(name+".txt", []byte(out), 0o644); err != nil {
		return nil, err
	}
	result, err := report.Load(name + ".json")
	if err == nil && (failure == nil || result.Check.Err() != nil) {
		return result, nil
	}
	if stopped := context.Cause(ctx); stopped != nil {
		return nil, fmt.Errorf("%w, at: %s", stopped, reasonIn(out))
	}
	return nil, errors.New(reasonIn(out))
}

// guard stops a run that takes too long, or is about to take the machine down.
func (r runner) guard(ctx context.Context, data string, stop func(error)) {
	for began := time.Now(); ctx.Err() == nil; time.Sleep(time.Second / 2) {
		var disk syscall.Statfs_t
		_, available, _ := strings.Cut(readFile("/proc/meminfo"), "MemAvailable:")
		var kib int64
		_, err := fmt.Sscan(available, &kib)
		switch took := time.Since(began).Round(time.Second); {
		case took > r.limit:
			stop(fmt.Errorf("stopped after %v", r.limit))
		case syscall.Statfs(data, &disk) == nil && int64(disk.Bavail)*disk.Bsize < reserve:
			stop(fmt.Errorf("the disk was full after %v", took))
		case err == nil && kib<<10 < reserve:
			stop(fmt.Errorf("memory was full after %v", took))
		}
	}
}

func readFile(path string) string {
	text, _ := os.ReadFile(path)
	return string(text)
}

// removeAll keeps trying, since the servers of a run that was stopped may still be ending.
func removeAll(dir string) {
	for tries := 100; os.RemoveAll(dir) != nil && tries > 0; tries-- {
		time.Sleep(100 * time.Millisecond)
	}
}

// reasonIn returns the start of a failed run's last line, but for the one that says where its logs are.
func reasonIn(output string) (reason string) {
	for line := range strings.Lines(output) {
		if line = strings.Join(strings.Fields(line), " "); line != "" && !strings.Contains(line, "logs are") {
			reason = line
		}
	}
	return fmt.Sprintf("%.100s", reason)
}
