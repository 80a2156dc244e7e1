//go:build full

package main_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/keyspace"
)

// freezeForALatchedTarget empties group 1's disks, and has group 0 freeze a parcel for it. The folder knows nothing of that.
func (f *movingFleet) freezeForALatchedTarget() keyspace.Move {
	first, err := keyspace.NewMove(f.Config.Name, keyspace.Even(3), 1, keyspace.Range{Last: 4095})
	must(f.t, err)
	operator, err := f.Config.OperatorKey()
	must(f.t, err)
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
	return first
}

// Group 0 serves, and holds a parcel for group 1. The folder has that move as finished, and a part of it as
// moving on, which is what a folder that was rebuilt beside a silent source can come to. Group 1 has lost its disks.
func TestRecoverKeepsAnOvertakenParcelButNotBesideATargetThatMayComeBack(t *testing.T) {
	if testing.Short() {
		t.Skip("it recovers two groups")
	}
	f := newMovingFleet(t, rig.Options{Groups: 3})
	first := f.freezeForALatchedTarget()
	finished := keyspace.Even(3).With(first.HashSlots...)
	later, err := keyspace.NewMove(f.Config.Name, finished, 2, keyspace.Range{Last: 1023})
	must(t, err)
	must(t, f.Config.RecordMoves(&fleet.Moves{Ledger: keyspace.Ledger{Finished: finished, Unfinished: []keyspace.Move{later}}}))

	// Group 1 could still come back on its own disks, and would then be a second owner.
	f.Await("the source's plan is refused", func() error {
		out, _ := f.Run("recover", "--group", "0")
		return errors.Join(rig.Says(out, "Old copy kept"), rig.Says(out, "Possible second owner: group 1"), rig.Says(out, "--dead g1"))
	})
	var plan string
	f.Await("the plan is offered once that is named", func() error {
		out, err := f.Run("recover", "--group", "0", "--dead", "g1")
		plan = strings.TrimSpace(out[strings.LastIndex(out, " ")+1:])
		return err
	})
	recorded, err := f.Config.Moves()
	must(t, err)
	for _, dead := range [][]string{nil, {"--dead", "g2"}} {
		f.Await("the confirmation is refused", func() error {
			out, err := f.Run("recover", append(dead, "--group", "0", "--confirm", plan)...)
			if err == nil {
				t.Fatalf("the plan was carried out with %v:\n%s", dead, out)
			}
			return rig.Says(out, "may be alive", "--dead g1")
		})
	}
	if now, err := f.Config.Moves(); err != nil || !bytes.Equal(binfmt.JSON(now), binfmt.JSON(recorded)) {
		t.Fatalf("a refused confirmation has changed the record of moves to %v (%v)", now, err)
	}
	f.awaitPlan(0, "--confirm "+plan)
	f.Await("group 0 still has its parcel, and has not been closed to aliases", func() error {
		out, _ := f.Run("status")
		if strings.Contains(out, "--aliases") {
			t.Fatalf("a refused confirmation has closed a group:\n%s", out)
		}
		return rig.Says(out, "Moving hash slots 0-4095 from group 0 to group 1: frozen")
	})

	wantText(t, f.recover(1), fmt.Sprintf("1024-4095 from group 0 to group 1, with %d sessions from an old parcel", canariesIn(4095)-canariesIn(1023)))
	wantText(t, f.recover(0), "is serving", fmt.Sprintf("Old copy kept: hash slots 0-4095, with %d sessions", canariesIn(4095)))
	f.MustRun("move", "--finish")
	lost := canariesIn(keyspace.Even(3).RangesOf(1)[0].Last) - canariesIn(keyspace.Even(3).RangesOf(0)[0].Last)
	awaitStatus(f.Fleet, fmt.Sprintf("15 of 15 voters, %d sessions", canaries-lost))
}

func (f *movingFleet) awaitPlan(group int, texts ...string) {
	f.Await("the plan", func() error {
		out, _ := f.RunNamingTheDead("recover", "--group", fmt.Sprint(group))
		return rig.Says(out, texts...)
	})
}

// Hash slots went from group 0 to group 1 and on to group 2, which has lost its disks. Group 0 is back on disks
// that still have the first parcel. Group 1 is sound, and would give a receipt for that as soon as it was asked.
func TestRecoverTakesALatchedSourceFirstIfItsParcelIsTheOnlyCopy(t *testing.T) {
	if testing.Short() {
		t.Skip("it makes two moves, and recovers two groups")
	}
	f := newMovingFleet(t, rig.Options{Groups: 3})
	f.freezeTwoParcels()
	copies := map[string]string{}
	f.restart(func(p *rig.Process) { copies[p.Data] = f.Copy(p.Data) }, 0, 1)
	f.awaitAll()
	f.MustRun("move", "--finish")
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "2")
	f.awaitHealth()
	f.restart(func(p *rig.Process) { f.Restore(p.Data, copies[p.Data]) }, 0)
	f.AwaitState(rig.RecoveryRequired, f.voters[0]...)
	f.latch(2, 5)
	f.AwaitState(rig.RecoveryRequired, f.voters[2]...)

	f.awaitPlan(2, "Recovered first: group 0", fmt.Sprintf("Old copy kept: hash slots 0-4095, with %d sessions", canariesIn(4095)))
	f.recover(2)
	f.awaitAll()
	f.MustRun("move", "--finish")
	lost := canaries - canariesIn(keyspace.Even(3).RangesOf(1)[0].Last)
	awaitStatus(f.Fleet, fmt.Sprintf("15 of 15 voters, %d sessions", canaries-lost))
}

// The same, but group 0 serves. It still has the parcel only because group 1 has no leader to give a receipt.
func TestRecoverTakesAServingSourceFirstIfItsParcelIsTheOnlyCopy(t *testing.T) {
	if testing.Short() {
		t.Skip("it recovers three groups")
	}
	f := newMovingFleet(t, rig.Options{Groups: 3})
	first := f.freezeForALatchedTarget()
	finished := keyspace.Even(3).With(first.HashSlots...).With(keyspace.Range{Last: 4095, Group: 2, Epoch: 2})
	must(t, f.Config.RecordMoves(&fleet.Moves{Ledger: keyspace.Ledger{Finished: finished}}))
	f.latch(2, 5)
	f.AwaitState(rig.RecoveryRequired, slices.Concat(f.voters[1:]...)...)

	f.awaitPlan(2, "Recovered first: group 0", "Group 0 is serving, and still has the parcel", "--dead g2,g1",
		fmt.Sprintf("0-4095 from group 0 to group 2, with %d sessions from an old parcel", canariesIn(4095)))
	f.recover(2)
	f.recover(1) // which then gives a receipt for any old parcel
	f.MustRun("move", "--finish")
	awaitStatus(f.Fleet, fmt.Sprintf("15 of 15 voters, %d sessions", canariesIn(keyspace.Even(3).RangesOf(0)[0].Last)))
}

// Both groups of the second move lose it. The target's folder has it as unfinished, and the source's as finished.
func TestAMoveThatBothGroupsLostNeedsNoThirdRecoverFromAnotherFolder(t *testing.T) {
	if testing.Short() {
		t.Skip("it makes two moves, and recovers two groups")
	}
	f := newMovingFleet(t, rig.Options{Groups: 3})
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "1")
	rollBack, other := f.snapshot(0), f.copyFolder()
	f.recordOrder(other, 0, keyspace.Range{Last: 4095})
	unfinished, err := os.ReadFile(filepath.Join(other, "moves.json"))
	must(t, err)
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "0")
	f.awaitHealth()
	finished, err := f.Config.Moves()
	must(t, err)
	f.latch(1, 5)
	rollBack()
	f.AwaitState(rig.RecoveryRequired, slices.Concat(f.voters[:2]...)...)

	must(t, os.WriteFile(filepath.Join(f.Config.Dir, "moves.json"), unfinished, 0o600))
	f.awaitPlan(0, "Goes on with the move of hash slots 0-4095 from group 1 to group 0")
	f.recover(0)
	must(t, f.Config.RecordMoves(finished))
	f.awaitPlan(1, "Start empty: hash slots 0-4095")
	f.recover(1)
	f.MustRun("move", "--finish")
	awaitStatus(f.Fleet, "15 of 15 voters")
	f.awaitHealth()
}
