//go:build full

package main_test

import (
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestStatusNamesTheBuildThatVersionDoes(t *testing.T) {
	f := rigtest.New(t, rig.Options{Groups: 1})
	f.Boot()
	out, err := exec.Command(f.Binary, "version").Output()
	must(t, err)
	build := strings.Fields(string(out))[1]
	wantText(t, f.MustRun("status"), "Build: "+build+"\n")
	for _, p := range wholeStatus(t, f).Groups[0].Slots {
		if p.Build != build || p.Machine != "127.0.0.1" || p.Usage.Memory == 0 {
			t.Errorf("slot %d is %+v, want build %s", p.Slot, p, build)
		}
	}
}

func TestCompletion(t *testing.T) {
	for line, want := range map[string][]string{
		"muster re":                  {"recover", "replace"},
		"muster status --w":          {"--wait", "--watch"},
		"muster serve --log-format ": {"json", "text"},
		"muster completion z":        {"zsh"},
	} {
		cmd := exec.Command(rigtest.Binary(t))
		cmd.Env = append(os.Environ(), "COMP_LINE="+line)
		out, err := cmd.Output()
		must(t, err)
		for _, word := range want {
			if !slices.Contains(strings.Fields(string(out)), word) || strings.Contains(string(out), "Usage") {
				t.Errorf("%q offers %q, want %s", line, out, word)
			}
		}
	}
}
