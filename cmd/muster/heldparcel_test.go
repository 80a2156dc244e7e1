package main_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"testing"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/operate/adminapi"
	"example.com/muster/internal/operate/fleet"
	"example.com/muster/internal/store/keyspace"
)

// Group 0 serves, and holds a parcel for group 1. The folder has that move as finished, and a part of it as
// moving on, which is what a folder that was rebuilt beside a silent source can come to. Group 1 has lost its disks.
func TestRecoverKeepsAnOvertakenParcelButNotBesideATargetThatMayComeBack(t *testing.T) {
	if testing.Short() {
		t.Skip("it recovers two groups")
	}
	f := newMovingFleet(t, rig.Options{Groups: 3})
	first, err := keyspace.NewMove(f.Config.Name, keyspace.Even(3), 1, keyspace.Range{Last: 4095})
	must(t, err)
	operator, err := f.Config.OperatorKey()
	must(t, err)
	first.Sign(operator)
	f.latch(1, 5)
	f.AwaitState(rig.RecoveryRequired, f.voters[1]...)
	f.WithLeader(f.voters[0], func(leader *rig.Process) error {
		response, err := http.Post("http://"+fleet.HTTPAddr(leader.Addr())+adminapi.MovePath, "", bytes.NewReader(first.Encode()))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		reply, _ := io.ReadAll(response.Body)
		return rig.Says(string(reply), string(keyspace.Frozen))
	})
	finished := keyspace.Even(3).With(first.HashSlots...)
	later, err := keyspace.NewMove(f.Config.Name, finished, 2, keyspace.Range{Last: 1023})
	must(t, err)
	must(t, f.Config.RecordMoves(&fleet.Moves{Ledger: keyspace.Ledger{Finished: finished, Unfinished: []keyspace.Move{later}}}))

	// Group 1 could still come back on its own disks, and would then be a second owner.
	f.Await("the source's plan is refused", func() error {
		out, _ := f.Run("recover", "--group", "0")
		return errors.Join(rig.Says(out, "Old copy kept"), rig.Says(out, "Possible second owner: group 1"), rig.Says(out, "--dead g1"))
	})
	wantText(t, f.recover(1), fmt.Sprintf("1024-4095 from group 0 to group 1, with %d sessions from an old parcel", canariesIn(4095)-canariesIn(1023)))
	wantText(t, f.recover(0), "is serving", fmt.Sprintf("Old copy kept: hash slots 0-4095, with %d sessions", canariesIn(4095)))
	f.MustRun("move", "--finish")
	lost := canariesIn(keyspace.Even(3).RangesOf(1)[0].Last) - canariesIn(keyspace.Even(3).RangesOf(0)[0].Last)
	awaitStatus(f.Fleet, fmt.Sprintf("15 of 15 voters, %d sessions", canaries-lost))
}
