//go:build full

package main_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
)

// refusedUntilNamed waits until a subcommand asks for a flag, and requires that it offers no plan without that.
func (f *movingFleet) refusedUntilNamed(names, subcommand string, args ...string) {
	f.t.Helper()
	f.Await("the plan is refused", func() error {
		out, _ := f.Run(subcommand, args...)
		if strings.Contains(out, "--confirm") {
			f.t.Fatalf("there is a plan, though %s may be alive:\n%s", names, out)
		}
		return rig.Says(out, "may be alive", "--dead "+names+"\n")
	})
}

func TestRecoverNeedsOnlyThreeSlotsAndNoOtherGroup(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	rollBack := f.snapshot(0)
	f.restart(func(*rig.Process) {}, 0)
	f.awaitAll()
	rig.Kill(f.voters[1]...)
	rollBack()
	rig.Kill(f.voters[0][2:]...)
	f.awaitPlan(0, "no process in slot 2")
	rig.RestartAll(f.voters[0][2:3])
	f.MustFail("none of these", "recover", "--group", "0", "--dead", "1")
	wantText(t, f.recover(0), "would seat these three", "Not heard: the disks of slots [3 4]")
	rig.RestartAll(f.voters[0][3:])
	rig.RestartAll(f.voters[1])
	f.RepairAliases(0)
	f.expectLossOf()
}

func TestThreeEmptyDisksAreRecoveredAndTheOtherTwoJoinLater(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	rig.Kill(f.voters[0]...)
	f.WipeDisks(f.voters[0]...)
	rig.RestartAll(f.voters[0][2:])
	f.recover(0)
	f.AwaitReady(f.voters[0][2:]...)
	rig.RestartAll(f.voters[0][:2])
	f.expectLossOf(keyspace.Even(2).RangesOf(0)...)
}

// The three have been seated away from their homes, so no disk that the command can read knows of them.
func TestRecoverAndRestoreFenceThreeVotersThatAreOnlyPaused(t *testing.T) {
	t.Parallel()
	for _, command := range []string{"recover", "restore"} {
		t.Run(command, func(t *testing.T) {
			f := newMovingFleet(t, rig.Options{})
			args := map[string][]string{"recover": {"--group", "0"}, "restore": {"--from", f.backUp()}}[command]
			paused := f.seatThreeElsewhere()
			rig.Pause(paused...)
			f.latchAndWait(0, fleet.Slots)
			f.Await("a plan is confirmed, with nobody named as dead", func() error {
				plan, err := f.Run(command, args...)
				if err == nil {
					_, err = f.Run(command, append(args, "--confirm", rig.PlanIn(plan))...)
				}
				return err
			})
			f.awaitAll()
			rig.Pause(f.voters[0]...) // so that only the witness can tell the three
			for _, p := range paused {
				p.Resume()
			}
			f.Await("their era has ended", func() error {
				var serving []error
				members := 0
				for _, p := range paused {
					old := redis.NewClient(&redis.Options{Addr: p.Addr(), MaxRetries: -1})
					defer old.Close()
					if old.Set(t.Context(), "late", "write", 0).Err() == nil {
						t.Fatalf("[two-eras] slot %d has saved a write", p.Slot)
					}
					status, err := admin.NewClient(f.Config).Status(t.Context(), p.Addr(), 0)
					if err != nil || status.State == voter.Serving {
						serving = append(serving, fmt.Errorf("slot %d still serves (%v)", p.Slot, err))
					} else if status.Role != voter.NoRole {
						members++
					}
				}
				if members == len(paused) {
					return errors.New("they are still a quorum")
				}
				return errors.Join(serving...)
			})
		})
	}
}

func TestAWitnessBesideThreeSilentVotersIsNotRecoveredUntilTheyAreNamedAsDead(t *testing.T) {
	f := newMovingFleet(t, rig.Options{})
	three := f.Witnesses[0][:3]
	rig.Pause(three...)
	var copies []*rig.Process
	for _, p := range three {
		copies = append(copies, f.Start(f.Elsewhere(p.Place).On(f.Copy(p.Data))))
	}
	f.AwaitState(rig.RecoveryRequired, copies...)
	f.refusedUntilNamed("w0-s0,w0-s1,w0-s2", "recover", "--witness", "0", "--dead", "w0-s0")
	wantText(t, f.recoverAll(), "Will be deleted: all its records")
	f.AwaitReady(copies...)
}

// seatThreeElsewhere gives three slots of group 0 to processes that are away from their homes.
func (f *movingFleet) seatThreeElsewhere() (moved []*rig.Process) {
	for _, old := range f.voters[0][:3] {
		p := f.Start(f.Elsewhere(old.Place).On(f.EmptyDir()))
		f.Await("the replacement", func() error { return f.Replace(p) })
		f.AwaitReady(p)
		moved = append(moved, p)
	}
	return moved
}

func TestARecoverThatIsRunAgainSaysThatAliasesAreStillClosed(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 3})
	rig.Kill(f.voters[1]...) // so the repair cannot be made, as if the command had been killed before it
	f.latch(0, fleet.Slots)
	f.recover(0)
	f.Await("the advice", func() error {
		out, _ := f.Run("recover", "--group", "0")
		return rig.Says(out, "needs no recovery", "--group 0 --aliases")
	})
}
