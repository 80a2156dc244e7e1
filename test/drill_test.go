//go:build full

package test

import (
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestRecordsFromSeveralRecordersMakeOneVerdict(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 2})
	voters := f.Boot()
	records := []string{filepath.Join(f.Root, "a.jsonl.gz"), filepath.Join(f.Root, "b.jsonl.gz")}
	var recorders sync.WaitGroup
	for _, path := range records {
		recorders.Go(func() { muster(t, "drill", "record", "--dir", f.Config.Dir, "--for=5s", "--rate=300", "--out", path) })
	}
	defer recorders.Wait()
	time.Sleep(time.Second)
	leader := f.Leader(voters[1]...)
	leader.Kill()
	f.Start(f.Beside(leader.Place))
	recorders.Wait()

	printed := muster(t, append([]string{"drill", "check", "--out", f.Root, "--fault", "1s=a leader moves"}, records...)...)
	expectText(t, printed, "Every promise that was tested held")
}

func muster(t *testing.T, args ...string) string {
	out, err := rig.CombinedOutput(exec.Command(rigtest.Binary(t), args...))
	if err != nil {
		t.Errorf("muster %q: %v\n%s", args, err, out)
	}
	return out
}
