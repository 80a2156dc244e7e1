//go:build full

package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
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
	rigtest.Output(t, exec.Command("go", "build", "-o", bin, "."))
	require.NoError(t, os.Symlink(f.Binary, filepath.Join(f.Root, "muster")))
	scale := func(want string, args ...string) {
		t.Helper()
		common := []string{"--dir", f.Config.Dir, "--host", "127.0.0.1", "--data", f.Root, "--logs", f.LogDir()}
		require.NoError(t, rig.Says(rigtest.Output(t, exec.Command(bin, append(common, args...)...)), want))
	}
	spare := rigtest.Ports(t, 15)
	now := fmt.Sprint("--at=", time.Now().Unix())

	defer scale("stopped", "stop")
	scale("", "start", "--wait=0", fmt.Sprint("--spare-port=", spare))
	f.MustRun("form")
	scale("Every promise that was tested held", "freeze", now, "--for=1s", "--watch=1s", "--sessions=100")
	scale("2 ready", "drain", now, "--voters=2", "--copies=0", fmt.Sprint("--port=", spare+14))
	scale("stopped 11 processes", "stop")
	scale("10 ready", "start")
}
