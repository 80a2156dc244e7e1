//go:build full

package test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/store/keyspace"
)

func TestABackupAndARestoreFollowMoves(t *testing.T) {
	g := newTwoGroups(t)
	s := &site{Fleet: g.Fleet, t: t, voters: g.voters, saver: newSaver(t, g.Fleet)}
	s.save(30)
	before := s.backUp()
	record := func(unfinished ...keyspace.Move) {
		must(t, s.Config.RecordMoves(&fleet.Moves{Ledger: keyspace.Ledger{Finished: g.finished, Unfinished: unfinished}, Goal: 2}))
	}

	g.finish(g.order("session:0")) // which has no deed
	s.AwaitReady(s.all()...)
	s.MustFail("shows no signature", "backup", "--to", s.EmptyDir())
	s.MustFail("shows no signature", "restore", "--from", before)
	record()
	after := s.backUp()

	// This move is on record, and has yet to be sent.
	unsent := g.order("session:1")
	record(*unsent)
	s.MustFail("on their way between groups", "backup", "--to", s.EmptyDir())
	for _, folder := range []string{before, after} {
		s.restore(folder)
		s.expectRestored(0, s.versions)
		for i := range 2 {
			key := fmt.Sprint("session:", i)
			owner := 1 - keyspace.Even(2).OwnerOfKey([]byte(key))
			s.WithLeader(s.voters[owner], func(leader *rig.Process) error { return direct(t, leader).Do(t.Context(), "SESSION.GET", key).Err() })
		}
	}
	g.finish(unsent) // ordering it again finds it made
	s.expectRestored(0, s.versions)
	if _, err := os.Stat(filepath.Join(s.Config.Dir, "restore.json")); err == nil {
		t.Fatal("the restore is still on record as unfinished")
	}
}
