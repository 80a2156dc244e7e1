//go:build full

package main_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"filippo.io/age"

	"example.com/muster/client"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/recovery"
	"example.com/muster/internal/store/keyspace"
)

// In these tests disks go back to before some moves, and no move that is made again could keep the sessions.

// recoverKeepingCopies confirms a plan that gives up nothing, and returns its text.
func (f *movingFleet) recoverKeepingCopies(flags ...string) (plan string) {
	f.Await("a plan is confirmed", func() (err error) {
		plan, err = f.Run("recover", flags...)
		if err != nil {
			return err
		}
		confirm := slices.Concat(flags, []string{"--confirm", rig.PlanIn(plan)})
		if strings.Contains(plan, "Unproved:") {
			out, err := f.Run("recover", confirm...)
			if err == nil {
				f.t.Fatalf("an unproved salvage was loaded without the operator's word:\n%s", out)
			} else if err := rig.Says(out, "may be forged", "--allow-unproved --confirm"); err != nil {
				return err
			}
			confirm = append(confirm, "--allow-unproved")
		}
		_, err = f.Run("recover", confirm...)
		return err
	})
	return plan
}

func (f *movingFleet) awaitRefusal(flags []string, texts ...string) {
	f.Await("the plan is refused", func() error {
		out, _ := f.Run("recover", flags...)
		if rig.PlanIn(out) != "" {
			return fmt.Errorf("it offers a plan:\n%s", out)
		}
		return rig.Says(out, append(texts, "muster salvage", "--give-up-copies")...)
	})
}

func TestARollbackWithARebuiltWitnessKeepsAMovesSessions(t *testing.T) {
	t.Parallel()
	rolledBack := func(t *testing.T) *movingFleet {
		f := newMovingFleet(t, rig.Options{Groups: 2})
		rollBack := f.snapshot(0, 1)
		f.MustRun("move", "--hash-slots", "0-4095", "--to", "1")
		rollBack()
		f.loseWitnesses(func(p *rig.Process) {
			if p.Slot < 2 {
				f.Wipe(p.Data)
			}
		}, 1)
		f.recoverAll()
		f.AwaitState(rig.RecoveryRequired, slices.Concat(f.voters...)...)
		return f
	}
	salvaged := fmt.Sprintf("Salvaged: hash slots 0-4095 get %d sessions", canariesIn(4095))
	t.Run("in one plan", func(t *testing.T) {
		f := rolledBack(t)
		wantText(t, f.recoverKeepingCopies("--all"), salvaged)
		f.expectLossOf()
		f.restart(func(*rig.Process) {}, 0, 1)
		f.expectLossOf()
	})
	t.Run("the source first", func(t *testing.T) {
		f := rolledBack(t)
		f.awaitRefusal([]string{"--group", "0"}, "Not salvaged: groups [1] may lack")
		saved := filepath.Join(f.EmptyDir(), "saved")
		wantText(t, f.MustRun("salvage", "--to", saved), fmt.Sprintf("with %d sessions", canariesIn(8191)))
		f.MustFail("no backup of a whole fleet", "restore", "--from", saved)
		f.recoverKeepingCopies("--group", "0", "--salvaged", saved)
		f.awaitRefusal([]string{"--group", "1"}, "Not salvaged: the disks of groups [0]")
		wantText(t, f.recoverKeepingCopies("--group", "1", "--salvaged", saved), salvaged)
		f.expectLossOf()
	})
	t.Run("from the log that the source has set aside", func(t *testing.T) {
		f := rolledBack(t)
		f.recover(0)
		var current, aside string
		var disks []string
		for _, p := range f.voters[0] {
			disks = append(disks, "--data", p.Data)
		}
		f.Await("a salvage names that log", func() error {
			current = filepath.Join(f.EmptyDir(), "saved")
			out, _ := f.Run("salvage", append(disks, "--to", current)...)
			aside = regexp.MustCompile(`\S+\.aside`).FindString(out)
			return rig.Says(out, "Not read:")
		})
		f.awaitRefusal([]string{"--group", "1", "--salvaged", current}, "Not salvaged: the disks of groups [0]", ".aside")
		saved := filepath.Join(f.EmptyDir(), "saved")
		f.MustRun("salvage", "--data", aside, "--to", saved)
		wantText(t, f.recoverKeepingCopies("--group", "1", "--salvaged", current, "--salvaged", saved), salvaged)
		f.expectLossOf()
	})
}

func TestARollbackAcrossAShrinkKeepsTheRetiredGroupsSessionsAndAHealthyGroupsLaterWrites(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 3})
	identity, err := age.GenerateHybridIdentity()
	must(t, err)
	key, saved := filepath.Join(f.EmptyDir(), "key"), filepath.Join(f.EmptyDir(), "saved")
	must(t, os.WriteFile(key, []byte(identity.String()), 0o600))
	salvage := []string{"--to", saved, "--recipient", identity.Recipient().String()}
	f.restart(func(p *rig.Process) { salvage = append(salvage, "--data", f.Copy(p.Data)) }, 2)
	rollBack := f.snapshot(0)
	f.MustRun("resize", "--groups", "2", "--linger", "0s")
	rig.Kill(f.voters[2]...)
	f.voters = f.voters[:2]
	f.Reload()
	owners := f.Owners()
	rollBack()
	f.awaitRefusal([]string{"--all"}, "Start empty", "Not salvaged: the disks of groups [2]")
	f.MustRun("salvage", append(salvage, "--dir", f.EmptyDir())...)
	verified, err := exec.CommandContext(t.Context(), f.Binary, "verify", "--from", saved, "--identity", key).CombinedOutput()
	must(t, err)
	wantText(t, string(verified), "Group 2", "every session is sound")
	f.MustFail("give --identity", "recover", "--all", "--salvaged", saved)

	later := map[string]client.Stamp{}
	inGroup1 := func(key string) bool { return owners.Owner(keyspace.HashSlot([]byte(key))) == 1 }
	eachCanary(t, f.Fleet, func(ctx context.Context, s *client.Store[[]byte], key string) error {
		if !inGroup1(key) {
			return nil
		}
		session, err := s.Get(ctx, key)
		if err == nil {
			later[key], err = s.Update(ctx, key, session.Fence, []byte("later"))
		}
		return err
	})
	// Group 2 began another era after its disks were copied.
	named := f.awaitChoices([]string{"--all", "--salvaged", saved, "--identity", key}, 1, "Forked: the only copy", "may be from a trial")[0]
	wantText(t, f.recoverKeepingCopies(named...), "from the saved log of group 2")
	f.expectLossOf()
	eachCanary(t, f.Fleet, func(ctx context.Context, s *client.Store[[]byte], key string) error {
		session, err := s.Get(ctx, key)
		if err == nil && inGroup1(key) && (string(session.Value) != "later" || session.Fence != later[key].Fence) {
			return fmt.Errorf("the healthy group had %v, and has %v", later[key], session)
		}
		return err
	})
}

func TestARollbackAcrossAGrowKeepsTheSessionsThoughTheNewGroupsDisksAreEmpty(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	rollBack := f.snapshot(0, 1)
	f.voters = append(f.voters, f.Enlarge(3)...)
	f.MustRun("resize", "--groups", "3")
	rollBack()
	f.latchAndWait(2, len(f.voters[2]))
	f.AwaitState(rig.RecoveryRequired, slices.Concat(f.voters...)...)
	f.recoverKeepingCopies("--all")
	f.expectLossOf()
}

func TestAnInterruptedRecoveryOfAnExchangeKeepsHashSlotsThatMovedTwice(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 3})
	rollBack := f.snapshot(0, 1)
	for _, move := range [][2]string{{"0-3999", "1"}, {"6000-9999", "2"}, {"6000-9999", "0"}} {
		f.MustRun("move", "--hash-slots", move[0], "--to", move[1])
	}
	rollBack()
	f.AwaitState(rig.RecoveryRequired, slices.Concat(f.voters[:2]...)...)
	c := admin.NewClient(f.Config)
	defer c.Close()
	f.Await("the first stage is carried out", func() error {
		plan, err := recovery.NewPlan(t.Context(), c, recovery.Choices{}, 0, 1)
		if err != nil || len(plan.Stages) != 2 {
			return fmt.Errorf("there is no plan of two stages: %v", err)
		}
		plan.Stages = plan.Stages[:1]
		return recovery.Recover(t.Context(), c, plan)
	})
	f.recoverKeepingCopies("--all")
	f.expectLossOf()
}

func TestASalvageSaysThatADiskIsDamaged(t *testing.T) {
	f := newMovingFleet(t, rig.Options{})
	f.AwaitCaughtUp(f.voters[0]...)
	rig.Kill(f.voters[0]...)
	disk := f.voters[0][0].Data
	segments, err := filepath.Glob(filepath.Join(disk, "*", "*.open"))
	must(t, err)
	for _, path := range segments {
		log, err := os.ReadFile(path)
		must(t, err)
		must(t, os.WriteFile(path, bytes.ReplaceAll(log, []byte("witness-1"), []byte("witness-x")), 0o600))
	}
	wantText(t, f.MustRun("salvage", "--data", disk, "--to", filepath.Join(f.EmptyDir(), "saved")), "Damaged:")
}
