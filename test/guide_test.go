package test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestTheGuidesProgramPrintsWhatTheGuideSays(t *testing.T) {
	t.Parallel()
	guide := require.File(t, "../docs/start/network-function.md")
	_, rest, _ := strings.Cut(string(guide), "```go\n")
	source, rest, _ := strings.Cut(rest, "```")
	path := filepath.Join(t.TempDir(), "main.go")
	must(t, os.WriteFile(path, []byte(source), 0o600))

	f := rigtest.New(t, rig.Options{Groups: 2})
	f.Boot()
	printed, err := exec.CommandContext(t.Context(), "go", "run", path, f.Config.Addr(0, 0)).CombinedOutput()
	if err != nil || len(printed) == 0 {
		t.Fatalf("%v\n%s", err, printed)
	}
	expectText(t, rest, strings.Split(strings.TrimSpace(string(printed)), "\n")...)
}
