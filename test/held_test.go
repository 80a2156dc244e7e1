//go:build full

package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// The voters go on running, and follow the setting in their files.
func TestAllowingUnmarkedWritesFreesAHeldWriteWithNoRestart(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits for a write to time out")
	}
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 3})
	p := &markedFleet{Fleet: f, t: t, groups: f.Boot()}
	p.store = client.Bytes(p.dial())
	p.create("old")
	p.MustRun("status", "--wait", p.Patience.String())
	rig.Kill(slices.Concat(p.groups[1:]...)...)
	p.Await("a write is held", func() error {
		var errs []error
		for _, voter := range p.groups[0] {
			conn := direct(t, voter)
			errs = append(errs, conn.Set(t.Context(), p.key("held"), "v", 0).Err())
			conn.Close()
		}
		return rig.Says(fmt.Sprint(errs), "this group's mark")
	})
	path := filepath.Join(p.Config.Dir, "fleet.toml")
	text, err := os.ReadFile(path)
	must(t, err)
	must(t, os.WriteFile(path, append([]byte("unmarked_writes = \"allow\"\n"), text...), 0o600))
	p.MustRun("apply")
	p.create("new")
	p.expectGet("old", nil)
}
