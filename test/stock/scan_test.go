//go:build full

package stock

import (
	"fmt"
	"testing"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestAScanSurvivesANewLeaderAndFailsAcrossAMove(t *testing.T) {
	t.Parallel()
	const keys = 50
	f := rigtest.New(t, rig.Options{Groups: 2})
	voters, tag := f.Boot()[0], f.Config.Keyspace().Tags()[0]
	writer := open(t, "go-redis", f.Config.Addr(0, 0))
	for i := range keys {
		f.Await("a key is written", func() error {
			_, err := writer.do("set", fmt.Sprintf("{%s}%d", tag, i), "v")
			return err
		})
	}

	node, seen := direct(t, f.Leader(voters...).Addr()), map[string]bool{}
	page := func(cursor uint64) (next uint64) {
		f.Await("a page", func() (err error) {
			var found []string
			found, next, err = node.Scan(t.Context(), cursor, "", 10).Result()
			for _, key := range found {
				seen[key] = true
			}
			return err
		})
		return next
	}
	second := page(0)
	depose(f, voters)
	node = direct(t, f.Followers(voters...)[3].Addr()) // a library keeps to one node, which is now a follower
	for cursor := second; cursor != 0; {
		cursor = page(cursor)
	}
	if len(seen) != keys {
		t.Errorf("a scan across a change of leader gave %d of %d keys", len(seen), keys)
	}

	for held, to := range []string{"1", "0"} { // away, and back into other rows
		f.MustRun("move", "--key", "{"+tag+"}", "--to", to)
		f.Await("the cursor is refused", func() error {
			found, _, err := node.Scan(t.Context(), second, "", 10).Result()
			if err == nil {
				t.Fatalf("after a move to group %s the scan went on, with %d keys", to, len(found))
			}
			return rig.Says(err.Error(), "ERR hash slots have moved")
		})
		clear(seen)
		for cursor := page(0); cursor != 0; {
			cursor = page(cursor)
		}
		if len(seen) != held*keys {
			t.Errorf("a scan that began after the move to group %s gave %d keys", to, len(seen))
		}
	}
}
