//go:build full

package main_test

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/recovery"
	"example.com/muster/internal/store/keyspace"
)

// freeze has the owner of some hash slots freeze them for group 1, which must have no leader.
func (f *movingFleet) freeze(owners keyspace.Map, hashSlots keyspace.Range) {
	m, err := keyspace.NewMove(f.Config.Name, owners, 1, hashSlots)
	must(f.t, err)
	operator, err := f.Config.OperatorKey()
	must(f.t, err)
	m.Sign(operator)
	f.WithLeader(f.voters[m.Source], func(leader *rig.Process) error {
		response, err := http.Post("http://"+fleet.HTTPAddr(leader.Addr())+adminapi.MovePath, "", bytes.NewReader(m.Encode()))
		if err != nil {
			return err
		}
		defer response.Body.Close()
		reply, _ := io.ReadAll(response.Body)
		return rig.Says(string(reply), string(keyspace.Frozen))
	})
}

// leaveParcel has a group freeze some of its first hash slots for group 1.
// The folder then has them as gone on from there to an owner.
func (f *movingFleet) leaveParcel(hashSlots keyspace.Range, owner int) {
	f.freeze(keyspace.Even(len(f.voters)), hashSlots)
	moves, err := f.Config.Moves()
	must(f.t, err)
	moves.Finished = moves.Finished.With(keyspace.Range{First: hashSlots.First, Last: hashSlots.Last, Group: owner, Epoch: 2})
	must(f.t, f.Config.RecordMoves(moves))
}

func (f *movingFleet) latchAndWait(group, emptied int) {
	f.latch(group, emptied)
	f.AwaitState(rig.RecoveryRequired, f.voters[group]...)
}

// newLeftParcelFleet has three groups. Group 1 has lost its disks, and the test goes on to leave parcels for it.
func newLeftParcelFleet(t *testing.T) *movingFleet {
	if testing.Short() {
		t.Skip("it recovers several groups")
	}
	f := newMovingFleet(t, rig.Options{Groups: 3})
	f.latchAndWait(1, 5)
	return f
}

func firstHashSlotsOf(group int) keyspace.Range { return keyspace.Even(3).RangesOf(group)[0] }

// finishWith recovers group 1, and requires that so many sessions are left.
func (f *movingFleet) finishWith(sessions int) {
	f.recover(1)
	f.MustRun("move", "--finish")
	awaitStatus(f.Fleet, fmt.Sprintf("%d of %[1]d voters, %d sessions", f.Groups*fleet.Slots, sessions))
}

func TestRecoverTakesTwoGroupsThatHaveEachOthersOnlyCopies(t *testing.T) {
	f := newLeftParcelFleet(t)
	f.leaveParcel(keyspace.Range{Last: 4095}, 2)
	f.leaveParcel(keyspace.Range{First: 12000, Last: 16383}, 0)
	f.latchAndWait(2, 3)
	f.awaitPlan(2, "Recovered first: group 0", "Recovered first: group 2")
	f.recover(2)
	f.finishWith(canaries - canariesIn(firstHashSlotsOf(1).Last) + canariesIn(firstHashSlotsOf(0).Last))
}

func TestRecoverStopsIfASourceComesBackWithoutTakingUpItsParcel(t *testing.T) {
	f := newLeftParcelFleet(t)
	f.leaveParcel(keyspace.Range{Last: 4095}, 2)
	copies := map[string]string{}
	f.restart(func(p *rig.Process) {
		copies[p.Data] = f.Copy(p.Data)
		if p.Slot < 3 {
			f.Wipe(p.Data)
		}
	}, 0)
	f.AwaitState(rig.RecoveryRequired, f.voters[0]...)
	f.latchAndWait(2, 5)
	ctx, cancel := context.WithTimeout(t.Context(), 4*f.Patience)
	defer cancel()
	client := admin.NewClient(f.Config)
	var plan *recovery.Plan
	f.Await("a plan for both", func() (err error) {
		plan, err = recovery.NewPlan(ctx, client, 2)
		if err == nil && len(plan.Feasible()) != 2 {
			err = fmt.Errorf("it has %+v", plan.Groups)
		}
		return err
	})

	f.restart(func(p *rig.Process) { f.Restore(p.Data, copies[p.Data]) }, 0)
	f.AwaitReady(f.voters[0]...)
	wantText(t, fmt.Sprint(recovery.Recover(ctx, client, plan)), "have not been recovered")
	f.AwaitState(rig.RecoveryRequired, f.voters[2]...)
	f.awaitPlan(2, "Group 0 is serving, and still has the parcel")
	f.recover(2)
	f.finishWith(canariesIn(firstHashSlotsOf(0).Last))
}

// Group 1 would give a receipt for the parcel as soon as it served. The owner is down at first, and then runs on empty disks.
func TestRecoverOfAParcelsTargetKeepsTheOnlyCopyForItsOwner(t *testing.T) {
	f := newLeftParcelFleet(t)
	f.leaveParcel(keyspace.Range{Last: 4095}, 2)
	rig.Kill(f.voters[2]...)
	f.awaitPlan(1, fmt.Sprintf("may be the only copy of hash slots 0-4095, with %d sessions", canariesIn(4095)), "group 2, could not be asked")
	f.latchAndWait(2, 5)
	f.awaitPlan(1, "Recovered first: group 0", "--dead g1,g2")
	f.recover(1)
	f.AwaitState(rig.RecoveryRequired, f.voters[2]...)
	f.recover(2)
	f.MustRun("move", "--finish")
	awaitStatus(f.Fleet, fmt.Sprintf("15 of 15 voters, %d sessions", canariesIn(firstHashSlotsOf(0).Last)))
}
