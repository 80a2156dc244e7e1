//go:build full

package docs

import (
	"bufio"
	"context"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// withEachHelper gives a test a group, and a function that creates a session with a snippet's write().
func withEachHelper(t *testing.T, test func(t *testing.T, f *rig.Fleet, voters []*rig.Process, create func(key string) string)) {
	if testing.Short() {
		t.Skip("a helper takes 20 s to give up")
	}
	t.Parallel()
	for _, l := range libraries {
		t.Run(l.language, func(t *testing.T) {
			t.Parallel()
			f := rigtest.New(t, rig.Options{})
			voters := f.Boot()[0]
			helpers, _, _ := strings.Cut(l.snippet(t, voters[0].Port), l.example)
			ctx, kill := context.WithCancel(t.Context())
			defer kill()
			cmd := exec.CommandContext(ctx, l.program, l.flag, helpers+l.driver)
			keys, err := cmd.StdinPipe()
			require.NoError(t, err)
			output, err := cmd.StdoutPipe()
			require.NoError(t, err)
			rigtest.Spawn(t, cmd)
			outcomes := bufio.NewReader(output)
			create := func(key string) string {
				t.Helper()
				defer time.AfterFunc(time.Minute, kill).Stop()
				fmt.Fprintln(keys, key)
				outcome, err := outcomes.ReadString('\n')
				if err != nil {
					t.Fatalf("the helper has crashed, or was still at its write after half the default window: %v", err)
				}
				return strings.TrimSpace(outcome)
			}
			expectOutcome(t, create("first"), "applied")
			expectOutcome(t, create("first"), "EXISTS")
			test(t, f, voters, create)
		})
	}
}

const unknown = "may or may not have been applied"

func expectOutcome(t *testing.T, got, want string) {
	t.Helper()
	if !strings.Contains(got, want) || want != unknown && strings.Contains(got, unknown) {
		t.Fatalf("the helper says %q, want %q", got, want)
	}
}

// The leader proposes the write, and then says CLUSTERDOWN to its repeats. It may commit when the followers wake.
func TestAHelperDoesNotCallAWriteInDoubtNotApplied(t *testing.T) {
	withEachHelper(t, func(t *testing.T, f *rig.Fleet, voters []*rig.Process, create func(string) string) {
		for _, p := range f.Followers(voters...)[:3] {
			p.Pause()
			defer p.Resume()
		}
		expectOutcome(t, create("in-doubt"), unknown)
	})
}

// The attempts die with the frozen voters, so the session can exist only if the library has sent another since.
func TestAHelperGivesUpInTimeAndLeavesNothingToBeResent(t *testing.T) {
	withEachHelper(t, func(t *testing.T, f *rig.Fleet, voters []*rig.Process, create func(string) string) {
		for _, p := range voters {
			p.Pause()
		}
		expectOutcome(t, create("given-up"), unknown)
		rig.Kill(voters...)
		rig.RestartAll(voters)
		f.AwaitReady(voters...)
		expectOutcome(t, create("later"), "applied")
		expectOutcome(t, create("given-up"), "applied")
	})
}
