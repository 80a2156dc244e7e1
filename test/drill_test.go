package test

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"example.com/muster/internal/rig"
	"example.com/muster/internal/rig/rigtest"
)

// Every scene of every drill, with short faults and a light load. docs/drills.md
// has the runs in full.
func TestShortDrills(t *testing.T) {
	pause, drain := []string{"--pause=1s", "--sessions=300"}, []string{"--groups=6"}
	for _, c := range []struct {
		name     string
		flags    []string
		loopback bool
	}{
		{name: "pause", flags: pause, loopback: true},
		{name: "drain", flags: drain, loopback: true},
		{name: "disks", loopback: true},
		{name: "pause", flags: pause},
		{name: "drain", flags: drain},
		{name: "disks"},
		{name: "majority"},
		{name: "network"},
		{name: "pods"},
		{name: "resize", flags: []string{"--sessions=300"}},
		{name: "rollback"},
		{name: "random", flags: []string{"--for=15s", "--groups=1", "--pause=1s", "--sessions=300"}},
	} {
		title := c.name
		if c.loopback {
			title, c.flags = title+" on loopback", append(c.flags, "--loopback")
		}
		t.Run(title, func(t *testing.T) {
			t.Parallel()
			if err := rig.CanIsolate(); err != nil && !c.loopback {
				rigtest.Skip(t, err)
			}
			out := rigtest.Dir(t)
			printed := muster(t, append([]string{"drill", c.name, "--out", out, "--seed=1", "--rate=300", "--linger=300ms"}, c.flags...)...)
			expectText(t, printed, "Every promise that was tested held")
			page, err := os.ReadFile(filepath.Join(out, "report.html"))
			must(t, err)
			expectText(t, string(page), "Who held each slot", `class="tenure`)
		})
	}
}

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

// muster runs the program, which must succeed. Any goroutine may call it.
func muster(t *testing.T, args ...string) string {
	var out bytes.Buffer
	cmd := exec.Command(rigtest.Binary(t), args...)
	cmd.Stdout, cmd.Stderr = &out, &out
	err := rig.Spawn(cmd)
	if err == nil {
		err = cmd.Wait()
	}
	if err != nil {
		t.Errorf("muster %q: %v\n%s", args, err, &out)
	}
	return out.String()
}
