package main

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// Each command is a process of its own, which adopts the voters that the last one left.
func TestEveryCommandOnOneHost(t *testing.T) {
	f := rigtest.New(t, rig.Options{})
	bin := filepath.Join(f.Root, "scale")
	if out, err := exec.Command("go", "build", "-o", bin, ".").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	require.NoError(t, os.Symlink(f.Binary, filepath.Join(f.Root, "muster")))
	scale := func(want string, args ...string) {
		t.Helper()
		common := []string{"--dir", f.Config.Dir, "--host", "127.0.0.1", "--data", f.Root, "--logs", f.LogDir()}
		out, err := exec.Command(bin, append(common, args...)...).CombinedOutput()
		if err != nil || !bytes.Contains(out, []byte(want)) {
			t.Fatalf("scale %s: %v; want %q in:\n%s", strings.Join(args, " "), err, want, out)
		}
	}
	spare, err := rig.ReservePorts(15)
	require.NoError(t, err)
	defer spare.Release()
	now := fmt.Sprint("--at=", time.Now().Unix())

	defer scale("stopped", "stop")
	scale("", "start", "--wait=0", fmt.Sprint("--spare-port=", spare.First))
	f.MustRun("form")
	scale("Every promise that was tested held", "freeze", now, "--for=1s", "--watch=1s", "--sessions=100")
	scale("2 ready", "drain", now, "--voters=2", "--copies=0", fmt.Sprint("--port=", spare.First+14))
	scale("stopped 6 processes", "stop")
	scale("5 ready", "start")
}
