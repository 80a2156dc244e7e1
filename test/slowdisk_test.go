//go:build full

package test

import (
	"testing"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig/rigtest"
)

// After a power cut a site's voters all start at once, on disks that they
// share. Timeouts that are shorter than the syncs must not keep them down.
func TestARollCallSucceedsOnSlowDisks(t *testing.T) {
	strace := rigtest.Need(t, "strace", "strace")
	g := newGroup(t, fleet.Settings{})
	g.Patience = 3 * time.Minute
	g.Wrapper = []string{strace, "-D", "-f", "-o", "/dev/null", "-e", "trace=fsync,fdatasync",
		"-e", "inject=fsync,fdatasync:delay_enter=600ms"}
	g.restart(g.voters...)
	g.AwaitReady(g.voters...)
	g.verify()
}
