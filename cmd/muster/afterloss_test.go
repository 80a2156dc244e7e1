package main_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/keyspace"
)

// These tests are about what a recover that loses writes leaves behind.

// nameIn returns a key or an alias that a group owns.
func nameIn(m keyspace.Map, group int) string {
	for i := 0; ; i++ {
		if name := fmt.Sprint("name-", i); m.OwnerOfKey([]byte(name)) == group && keyspace.HashSlot([]byte(name)) > 4095 {
			return name
		}
	}
}

func TestOpenBugALookupWaitsForAGroupThatWasOnceRecoveredWhileItServed(t *testing.T) {
	if testing.Short() {
		t.Skip("it rolls a fleet back, and waits out a look-up")
	}
	f := newMovingFleet(t, rig.Options{Groups: 2})
	rollBack := f.snapshot(0, 1)
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "1")
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "0")
	rollBack()
	f.awaitAll()
	wantText(t, f.recover(0), "is serving")
	f.Await("the repair", func() error {
		_, err := f.Run("recover", "--group", "0", "--aliases")
		return err
	})

	sessions := client.Bytes(rigtest.Dial(t, client.Options{Addrs: f.Config.Voters[1]}))
	_, err := sessions.Create(t.Context(), nameIn(keyspace.Even(2), 0), "smf", nil)
	must(t, err)
	rig.Kill(f.voters[0]...)
	// The client asks about a group only once it has not heard from it for a second.
	f.Await("the look-up is more than a miss", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		if _, err = sessions.Lookup(ctx, nameIn(keyspace.Even(2), 1)); err == nil || !strings.Contains(err.Error(), "it has been recovered") {
			return fmt.Errorf("it got %v", err)
		}
		return nil
	})
	openbug.Shows(t, errors.Is(err, client.ErrUnavailable), "a look-up of an unused alias waits, though the client's only write came after the recovery: %v", err)
}

func TestOpenBugAMoveOutOfARecoveredGroupWaitsForItsTargetsUpgrade(t *testing.T) {
	if testing.Short() {
		t.Skip("it recovers a group beside a dead one")
	}
	f := newMovingFleet(t, rig.Options{Groups: 2})
	f.freezeTwoParcels()
	f.latch(0, 2) // the other three have the freezes, but the silent holders of marks cannot rule a loss out
	f.recover(0)
	f.Env = []string{"MUSTER_FEATURE_LEVEL=3"}
	rig.RestartAll(f.voters[1])
	f.awaitAll()
	var moves []admin.Move
	f.Await("the sessions arrive, or are refused", func() error {
		now := status(t, f.Fleet)
		if moves = now.Moves; len(moves) == 0 && now.Totals.Sessions == canaries {
			return nil
		}
		return rig.Says(fmt.Sprint(moves), "needs all five voters to be upgraded")
	})
	openbug.Shows(t, len(moves) > 0, "nobody serves the hash slots of %v", moves)
}
