//go:build full

package udsf

import (
	"fmt"
	"path/filepath"
	"testing"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestNoETagComesBackAfterADeleteAMoveOrARestore(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 2})
	f.Boot()
	g, backup := newGateway(t, f), filepath.Join(f.EmptyDir(), "backup")
	seen := map[string]bool{}
	// live takes the record through some lives, each of which must have ETags of its own.
	live := func(lives int) {
		for range lives {
			for _, etag := range []string{g.must(201, "PUT records/1", mixed("{}", "v=1")).etag(), g.get("records/1/blocks/v").etag()} {
				if seen[etag] {
					t.Fatalf("the ETag %s has been given out before", etag)
				}
				seen[etag] = true
			}
			g.must(204, "DELETE records/1", nothing)
		}
	}
	for i, lives := range []int{4, 8, 16} { // enough to catch up with the other group's counter
		f.MustRun("move", "--key", "udsf:"+g.storage+"/records/1", "--to", fmt.Sprint(i%2))
		live(lives)
	}

	g.must(201, "PUT records/2", mixed(`{"state":"kept"}`))
	f.MustRun("backup", "--to", backup)
	live(4)
	g.must(204, "PUT records/2", mixed(`{"state":"lost"}`))
	add := patch(`{"op":"add","path":"/a","value":1}`)
	patchOnce := func() message {
		return g.must(204, "PATCH records/2/meta", add, "3gpp-Sbi-Request-Info", "idempotency-key=1")
	}
	lost := patchOnce()

	f.MustRun("restore", "--from", backup, "--confirm", rig.PlanIn(f.MustRun("restore", "--from", backup)))
	g.kill() // so that no request fails to report the loss
	g.client.CloseIdleConnections()
	g.start()
	live(8)
	patchOnce()
	g.must(412, "PATCH records/2/meta", add, "If-Match", lost.etag())
}
