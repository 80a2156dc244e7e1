//go:build full

package test

import (
	"fmt"
	"testing"
	"time"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/writeid"
)

func TestHashesAndListsOutlastAMoveARestartAndARestore(t *testing.T) {
	g := newTwoGroups(t)
	s := &site{Fleet: g.Fleet, t: t, voters: g.voters}
	owner := keyspace.Even(2).OwnerOfKey([]byte("call"))
	expect := func(want string, words ...any) {
		t.Helper()
		s.WithLeader(s.voters[owner], func(leader *rig.Process) error {
			got, err := direct(t, leader).Do(t.Context(), words...).Result()
			if err == nil && fmt.Sprint(got) != want {
				t.Fatalf("%v: got %v, want %s", words, got, want)
			}
			return err
		})
	}
	born := time.Now()
	write := func() {
		t.Helper()
		expect("2", "ONCE", writeid.Dated(born, "1"), "HSET", "{call}:hash", "from", "alice", "legs", "1")
		expect("3", "ONCE", writeid.Dated(born, "2"), "HINCRBY", "{call}:hash", "legs", "2")
		expect("2", "ONCE", writeid.Dated(born, "3"), "LPUSH", "{call}:list", "start", "stop")
	}
	read := func() {
		t.Helper()
		expect("[alice 3]", "HVALS", "{call}:hash")
		expect("[stop start]", "LRANGE", "{call}:list", "0", "-1")
	}
	write()

	g.finish(g.order("call"))
	owner = 1 - owner
	s.AwaitReady(s.all()...)
	write()
	read()

	s.restart(s.all()...)
	s.AwaitReady(s.all()...)
	write()
	read()

	backup := s.backUp()
	expect("2", "ONCE", writeid.New(), "DEL", "{call}:hash", "{call}:list")
	s.restore(backup)
	read()
}
