//go:build openbugs

package openbugs

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
)

// mayNotShow begins a line of each script that is a race, or needs a quiet machine.
const mayNotShow = "\n# May not show: "

// tooBusy is printed by a script whose load this machine cannot carry even without the trigger.
const tooBusy = "COULD NOT SET UP: this machine"

func TestOpenBugOfEachScript(t *testing.T) {
	muster := filepath.Join(t.TempDir(), "muster")
	require.NoError(t, rig.Build(muster))
	scripts, err := filepath.Glob("testdata/*/*-*.py")
	require.NoError(t, err)
	for _, script := range scripts {
		t.Run(strings.TrimSuffix(filepath.Base(script), ".py"), func(t *testing.T) {
			t.Parallel()
			command := exec.CommandContext(t.Context(), "python3", "-B", filepath.Join("test/openbugs", script))
			command.Dir, command.Env = "../..", append(os.Environ(), "MUSTER="+muster, "PYTHONDONTWRITEBYTECODE=1")
			out, err := command.CombinedOutput()
			if bytes.Contains(out, []byte(tooBusy)) {
				t.Skipf("%s", out)
			}
			if err != nil && command.ProcessState.ExitCode() != 1 {
				t.Fatalf("it could not set up: %v\n%s", err, out)
			}
			text := strings.TrimSpace(string(out))
			report := openbug.Shows
			if bytes.Contains(require.File(t, script), []byte(mayNotShow)) {
				report = openbug.MayShow
			}
			report(t, err != nil, "%s", text[strings.LastIndex(text, "\n")+1:])
		})
	}
}
