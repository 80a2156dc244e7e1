//go:build full

package heirs

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig/rigtest"
)

// The test runs itself again in a namespace that needs no root, where the directory is a mount point.
func TestOpenBugAnHeirsMountPointCannotBeMovedAside(t *testing.T) {
	if dir := os.Getenv("HEIRS_MOUNT_POINT"); dir != "" {
		require.NoError(t, syscall.Mount("small", dir, "tmpfs", 0, "size=1m"))
		_, err := moveAside(dir)
		openbug.Shows(t, errors.Is(err, syscall.EBUSY), "superseded files stay in the heir's way: %v", err)
		return
	}
	unshare := rigtest.Need(t, "unshare", "util-linux")
	if out, err := exec.Command(unshare, "-Urm", "true").CombinedOutput(); err != nil {
		rigtest.Skip(t, fmt.Errorf("cannot mount a small disk (%w %s): allow unprivileged user namespaces", err, out))
	}
	again := exec.Command(unshare, "-Urm", os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	again.Env = append(os.Environ(), "HEIRS_MOUNT_POINT="+t.TempDir())
	out, err := again.CombinedOutput()
	t.Logf("%s", out)
	require.NoError(t, err)
}
