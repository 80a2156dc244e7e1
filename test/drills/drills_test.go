//go:build full

package drills

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"testing"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestMain(m *testing.M) {
	// Drills mostly wait, so a small machine can run more of them than it has cores.
	_ = flag.Set("test.parallel", strconv.Itoa(2*runtime.GOMAXPROCS(0)))
	rigtest.Restless()
	os.Exit(m.Run())
}

// Every scene of every drill, with short faults and a light load. docs/evidence/drills.md
// has the runs in full.
func TestShortDrills(t *testing.T) {
	pause, drain := []string{"--pause=1s", "--sessions=300"}, []string{"--groups=6"}
	for _, c := range []struct {
		name     string
		flags    []string
		loopback bool
	}{
		{name: "resize", flags: []string{"--sessions=300"}},
		{name: "pods"},
		{name: "overload", flags: []string{"--sessions=2000", "--value-bytes=4096", "--linger=200ms", "--only=killed"}, loopback: true},
		{name: "rollback"},
		{name: "majority"},
		{name: "large", loopback: true},
		{name: "pause", flags: pause, loopback: true},
		{name: "pause", flags: pause},
		{name: "disks", loopback: true},
		{name: "disks"},
		{name: "network"},
		{name: "random", flags: []string{"--for=15s", "--groups=1", "--pause=1s", "--sessions=300"}},
		{name: "drain", flags: drain, loopback: true},
		{name: "drain", flags: drain},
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
			args := append([]string{"drill", c.name, "--out", out, "--seed=1", "--rate=300", "--linger=300ms"}, c.flags...)
			printed := rigtest.Output(t, exec.Command(rigtest.Binary(t), args...))
			require.NoError(t, rig.Says(printed, "Every promise that was tested held"))
			page, err := os.ReadFile(filepath.Join(out, "report.html"))
			for _, want := range []string{"Who held each slot", `class="tenure`} {
				if !strings.Contains(string(page), want) {
					t.Errorf("the report lacks %q: %v", want, err)
				}
			}
		})
	}
}
