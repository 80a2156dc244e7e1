//go:build full

package test

import (
	"fmt"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// A restore packs the sessions into new rows, so a cursor from before it would skip some.
// The writes have no IDs, so nothing in the backup needs feature level 4.
func TestAListingThatSpansARestoreFailsRatherThanSkipSessions(t *testing.T) {
	t.Parallel()
	const deleted, kept = 300, 1500
	s := newSite(t, rig.Options{})
	set, del := []any{"MSET"}, []any{"DEL"}
	for i := range deleted + kept {
		key := fmt.Sprint("{k}", i)
		set = append(set, key, "v")
		if i < deleted {
			del = append(del, key)
		}
		if i%100 == 99 {
			must(t, s.do(set...).Err())
			set = set[:1]
		}
	}
	must(t, s.do(del...).Err())
	folder := s.backUp()
	c := rigtest.Dial(t, client.Options{Addrs: s.Config.Voters[0]})
	list := func(afterTheFirst func()) (listed int, _ error) {
		for _, err := range c.List(t.Context(), client.Filter{}) {
			if err != nil {
				return listed, err
			}
			listed++
			if listed == 1 {
				afterTheFirst()
			}
		}
		return listed, nil
	}
	for range 2 { // the second listing begins in a restored group
		listed, err := list(func() { s.restore(folder) })
		if err == nil {
			t.Fatalf("the listing gave %d of %d sessions, and no error", listed, kept)
		}
		expectText(t, err.Error(), "has been restored")
		if listed, err := list(func() {}); listed != kept || err != nil {
			t.Fatalf("a new listing gave %d of %d sessions, and %v", listed, kept, err)
		}
	}
}
