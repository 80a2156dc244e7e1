//go:build full

package main

import (
	"fmt"
	"os/exec"
	"regexp"
	"testing"

	"example.com/muster/internal/lab/rig/rigtest"
)

// TestTheDemonstration runs the command that README.md gives.
func TestTheDemonstration(t *testing.T) {
	firstPort := rigtest.BasePort(t, 2)
	out, err := exec.Command("go", "run", ".", "-base-port", fmt.Sprint(firstPort)).CombinedOutput()
	t.Logf("%s", out)
	if err != nil {
		t.Fatal(err)
	}
	for _, want := range []string{`kill -9 A`, `took over [1-9]\d* sessions`, `finds 50 dormant`, `No session and no address was lost`} {
		if !regexp.MustCompile(want).Match(out) {
			t.Errorf("the output lacks %q", want)
		}
	}
}
