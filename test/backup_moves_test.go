//go:build full

package test

import (
	"fmt"
	"testing"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/store/keyspace"
)

func TestABackupAndARestoreFollowMoves(t *testing.T) {
	t.Parallel()
	s := newSite(t, rig.Options{Groups: 2})
	s.save(30)
	var folders []string
	owners := map[string]int{}
	for _, key := range []string{"session:0", "session:1"} {
		folders, owners[key] = append(folders, s.backUp()), 1-keyspace.Even(2).OwnerOfKey([]byte(key))
		s.MustRun("move", "--hash-slots", fmt.Sprint(keyspace.HashSlot([]byte(key))), "--to", fmt.Sprint(owners[key]))
	}
	for _, folder := range folders {
		s.restore(folder)
		s.expectRestored(0, s.versions)
		for key, owner := range owners {
			s.WithLeader(s.voters[owner], func(leader *rig.Process) error { return direct(t, leader).Do(t.Context(), "SESSION.GET", key).Err() })
		}
	}
}
