//go:build full

package main_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/keyspace"
)

// In these tests a recover or a restore meets hash slots that have moved. Only the witnesses' records say where those are.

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
		if err := rig.Says(string(reply), string(keyspace.Frozen)); err != nil {
			return errors.Join(err, rig.ErrNotLeading)
		}
		return nil
	})
}

func (f *movingFleet) latchAndWait(group, emptied int) {
	f.latch(group, emptied)
	f.AwaitState(rig.RecoveryRequired, f.voters[group]...)
}

func (f *movingFleet) awaitPlan(group int, texts ...string) {
	f.Await("the plan", func() error {
		out, _ := f.RunNamingTheDead("recover", "--group", fmt.Sprint(group))
		return rig.Says(out, texts...)
	})
}

// recoverAll confirms one plan for all that is latched, and returns its text.
func (f *movingFleet) recoverAll() (plan string) {
	f.Await("a plan is confirmed", func() (err error) {
		if plan, err = f.RunNamingTheDead("recover", "--all"); err == nil {
			_, err = f.RunNamingTheDead("recover", "--all", "--confirm", rig.PlanIn(plan))
		}
		return err
	})
	return plan
}

// expectLossOf insists that the canaries in some hash slots are gone, that each other is in exactly one group, and that all is healthy.
func (f *movingFleet) expectLossOf(lost ...keyspace.Range) {
	f.t.Helper()
	f.awaitHealth()
	left := 0
	eachCanary(f.t, f.Fleet, func(ctx context.Context, s *client.Store[[]byte], key string) error {
		_, err := s.Get(ctx, key)
		if !keyspace.Contains(lost, keyspace.HashSlot([]byte(key))) {
			left++
			return err
		} else if !errors.Is(err, client.ErrNotFound) {
			return fmt.Errorf("%s should be gone, and a read returns %v", key, err)
		}
		return nil
	})
	awaitStatus(f.Fleet, fmt.Sprintf("voters, %d sessions", left))
}

func TestRecoverChangesNoOwnerThoughBothGroupsOfAMoveAreRolledBack(t *testing.T) {
	t.Parallel()
	rolledBack := func(t *testing.T) (f *movingFleet, unaware string) {
		f = newMovingFleet(t, rig.Options{Groups: 2})
		rollBack, unaware := f.snapshot(0, 1), f.copyFolder()
		f.MustRun("move", "--hash-slots", "0-4095", "--to", "1")
		rollBack()
		f.AwaitState(rig.RecoveryRequired, slices.Concat(f.voters...)...)
		return f, unaware
	}
	t.Run("group 0 first", func(t *testing.T) {
		f, unaware := rolledBack(t)
		f.awaitPlan(1, "recover group 0 first")
		wantText(t, f.recover(0, "--dir", unaware), fmt.Sprintf("0-4095 from group 0 to group 1, with %d sessions", canariesIn(4095)))
		wantText(t, f.recover(1, "--dir", unaware), "Moved again")
		f.expectLossOf()
		if owner := f.Owners().Owner(0); owner != 1 {
			t.Errorf("the records give the hash slots to group %d", owner)
		}
	})
	t.Run("group 1 first", func(t *testing.T) {
		f, unaware := rolledBack(t)
		rig.Kill(f.voters[0]...)
		wantText(t, f.recover(1, "--dir", unaware), "Start empty: hash slots 0-4095", "Not salvaged: the disks of groups [0]")
		f.restart(func(*rig.Process) {}, 0)
		f.AwaitState(rig.RecoveryRequired, f.voters[0]...)
		wantText(t, f.recover(0, "--dir", unaware), fmt.Sprintf("Deleted: hash slots 0-4095, with %d sessions", canariesIn(4095)))
		f.expectLossOf(keyspace.Range{Last: 4095})
	})
}

func TestOneRecoveryOfBothGroupsOfAMoveKeepsItsSessions(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	rollBack := f.snapshot(0, 1)
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "1")
	rollBack()
	f.AwaitState(rig.RecoveryRequired, slices.Concat(f.voters...)...)
	f.Await("the plan makes the move again", func() error {
		out, _ := f.Run("recover", "--all")
		return rig.Says(out, "Moved again")
	})
	f.recoverAll()
	f.expectLossOf()
	f.restart(func(*rig.Process) {}, 0, 1)
	f.expectLossOf()
	if owner := f.Owners().Owner(0); owner != 1 {
		t.Errorf("the records give the hash slots to group %d", owner)
	}
}

func TestRecoverKeepsTheOnlyCopyOfHashSlotsThatLeftAndCameBack(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	rollBack, from := f.snapshot(0, 1), f.backUp()
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "1")
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "0")
	rollBack()
	f.AwaitState(rig.RecoveryRequired, slices.Concat(f.voters...)...)
	wantText(t, f.recoverAll(), fmt.Sprintf("Older copy: hash slots 0-4095 keep %d sessions", canariesIn(4095)))
	f.expectLossOf()
	f.MustRun("restore", f.planRestore(from)...)
	f.expectLossOf()
}

func TestRecoveriesOneByOneKeepTheOnlyCopyOfHashSlotsThatMovedTwice(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 3})
	rollBack := f.snapshot(0, 1, 2)
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "1")
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "2")
	rollBack()
	f.AwaitState(rig.RecoveryRequired, slices.Concat(f.voters...)...)
	f.awaitPlan(2, "recover group 0 first")
	wantText(t, f.recover(0), "Older copy: hash slots 0-4095", "from group 0 to group 2")
	wantText(t, f.recoverAll(), "Moved again")
	f.expectLossOf()
	f.restart(func(*rig.Process) {}, 0, 1, 2)
	f.expectLossOf()
}

func TestOneRecoveryKeepsTheSessionsOfHashSlotsThatMovedInACircle(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 3})
	rollBack := f.snapshot(0, 1, 2)
	for _, move := range [][2]string{{"0-1999", "1"}, {"6000-7999", "2"}, {"8000-9999", "0"}, {"12000-13999", "0"}, {"14000-15999", "1"}} {
		f.MustRun("move", "--hash-slots", move[0], "--to", move[1])
	}
	before := f.Owners()
	rollBack()
	f.AwaitState(rig.RecoveryRequired, slices.Concat(f.voters...)...)
	wantText(t, f.recoverKeepingCopies("--all"), "Salvaged")
	f.expectLossOf()
	after := f.Owners()
	if moved := keyspace.Select(after.Ranges(), func(hashSlot int) bool { return after.Owner(hashSlot) != before.Owner(hashSlot) }); len(moved) > 0 {
		t.Errorf("these have other owners now: %v", moved)
	}
}

// No disk that runs, and no folder, knows of the move.
func TestAGroupThatWasOnOldDisksDuringAnothersRecoveryComesBackAsTheOnlyOwner(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	rollBack, unaware := f.snapshot(0, 1), f.copyFolder()
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "1")
	rig.Kill(f.voters[1]...)
	own := map[string]string{}
	for _, p := range f.voters[1] {
		own[p.Data] = f.Copy(p.Data)
	}
	rollBack()
	f.AwaitState(rig.RecoveryRequired, slices.Concat(f.voters...)...)
	wantText(t, f.recover(0, "--dir", unaware), "Goes on with the move of hash slots 0-4095 from group 0 to group 1")
	f.restart(func(p *rig.Process) { f.Restore(p.Data, own[p.Data]) }, 1)
	f.awaitAll()
	f.RepairAliases(0)
	f.expectLossOf()
}

func TestAFolderFromBeforeAGrowGivesNothingBackWhileTheNewOwnerIsSilent(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	old := f.copyFolder()
	f.voters = append(f.voters, f.Enlarge(3)...)
	f.MustRun("resize", "--groups", "3")
	f.awaitHealth()
	rig.Kill(f.voters[2]...)
	f.latch(0, fleet.Slots)
	signUser(t, fleet.Folder(old), "split") // so that the folder cannot catch up
	if plan := f.recover(0, "--dir", old); strings.Contains(plan, "--dead") {
		t.Errorf("the plan rests on another group's death:\n%s", plan)
	}
	f.restart(func(*rig.Process) {}, 2)
	f.awaitAll()
	f.MustFail("group 2 has hash slots", "recover", "--dir", old, "--group", "0", "--aliases")
	f.RepairAliases(0)
	two := keyspace.Even(2)
	f.expectLossOf(two.After(two.Balance(3)).RangesOf(0)...)
}

func TestAFrozenHashSlotIsSentAgainAfterItsSourceIsRecovered(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	rollBack := f.snapshot(0)
	rig.Kill(f.voters[1]...)
	f.freeze(keyspace.Even(2), keyspace.Range{Last: 4095})
	f.awaitRecordedFreeze()
	rollBack()
	wantText(t, f.recover(0), fmt.Sprintf("0-4095 from group 0 to group 1, with %d sessions", canariesIn(4095)))
	f.restart(func(*rig.Process) {}, 1)
	f.awaitAll()
	f.MustRun("move", "--finish")
	f.RepairAliases(0)
	f.expectLossOf()
}

func (f *movingFleet) awaitRecordedFreeze() {
	c := admin.NewClient(f.Config)
	defer c.Close()
	f.Await("a record has the freeze", func() error { return rig.Says(fmt.Sprint(len(c.Census(f.t.Context()).Frozen)), "1") })
}

func TestARestoreLetsAFrozenHashSlotArriveBeforeItLoads(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	from := f.backUp()
	f.latchAndWait(1, fleet.Slots)
	f.freeze(keyspace.Even(2), keyspace.Range{Last: 4095})
	f.awaitRecordedFreeze()
	f.MustFail("on their way between groups", "backup", "--to", f.EmptyDir())
	f.MustRun("restore", f.planRestore(from)...)
	f.expectLossOf()
	wantText(t, f.MustRun("resize", "--groups", "2", "--dry-run"), "4096 hash slots")
}

func TestARestoreOfALatchedFleetFollowsAGrowThatItsFolderHasNotSeen(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2, Settings: fleet.Settings{RollCall: "manual"}})
	from, twoGroups := f.backUp(), f.copyFolder()
	f.voters = append(f.voters, f.Enlarge(3)...)
	unmoved := f.copyFolder()
	f.MustRun("resize", "--groups", "3")
	f.cutPower()
	for _, old := range []string{twoGroups, unmoved} {
		signUser(t, fleet.Folder(old), "split") // so that the folder cannot catch up
	}
	f.MustFail("group 2 has hash slots", "restore", "--dir", twoGroups, "--from", from)
	f.MustRun("restore", f.planRestore(from, "--dir", unmoved)...)
	f.expectLossOf()
	wantText(t, f.MustRun("resize", "--groups", "3", "--dry-run"), "That moves 0 hash slots")
}
