package server

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/failsync"
	"example.com/muster/internal/lab/require"
)

// Promise 1, from the client's socket to the kernel: once every real sync
// fails, no write gets an OK. The failure cannot be undone, so the test runs
// again in a process of its own.
func TestNoWriteIsAcknowledgedUnlessTheKernelHasSyncedIt(t *testing.T) {
	const inChild = "MUSTER_TEST_FAIL_SYNCS"
	if os.Getenv(inChild) == "" {
		t.Parallel()
		child := exec.Command(os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		child.Env = append(os.Environ(), inChild+"=1")
		if out, err := child.CombinedOutput(); err != nil {
			t.Fatalf("%v\n%s", err, out)
		} else if strings.Contains(string(out), "--- SKIP") {
			require.Skip(t, fmt.Errorf("%s", out))
		}
		return
	}

	g := newGroup(t, fleet.Settings{})
	g.form()
	leader := g.withLeader(func(leader int) error { return g.dial(leader, false).check("SET before v", "+OK") })
	writers := make([]client, 8)
	for i := range writers {
		writers[i] = g.dial(leader, false)
	}
	if err := failsync.InProcess(failsync.Fdatasync); err != nil {
		require.Skip(t, fmt.Errorf("this kernel takes no seccomp filter: %w", err))
	}
	for i, c := range writers {
		fmt.Fprintf(c, "SET after%d v\r\n", i)
	}
	for i, c := range writers {
		if reply, _ := c.replies.ReadString('\n'); strings.HasPrefix(reply, "+") {
			t.Errorf("[unsynced] write %d was answered %q, though no sync could succeed", i, reply)
		}
	}
	g.await("a voter to report the failed sync", func() bool { return strings.Contains(g.logs.String(), "input/output error") })
}
