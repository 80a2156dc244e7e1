//go:build full

package test

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// stopAndCopy kills the voters, and returns copies of their disks.
func (g *group) stopAndCopy() (disks []string) {
	rig.Kill(g.voters...)
	for _, p := range g.voters {
		disks = append(disks, g.Copy(p.Data))
	}
	return disks
}

func (g *group) startOn(disks []string) {
	for slot, disk := range disks {
		g.start(g.voters[slot].On(disk))
	}
}

// flagIn returns the value that some output gives a flag, in its first line that has a prefix.
func flagIn(t *testing.T, out, prefix, flag string) string {
	t.Helper()
	match := regexp.MustCompile(regexp.QuoteMeta(prefix) + `.*` + flag + ` (\S+)`).FindStringSubmatch(out)
	if match == nil {
		t.Fatalf("no line has %q and %s:\n%s", prefix, flag, out)
	}
	return match[1]
}

// Nothing keeps a record of a witness, so nothing shows which of its histories is the right one.
func TestRecoverHasNoPlanUntilOneOfTwoHistoriesIsNamed(t *testing.T) {
	data := newGroup(t, fleet.Settings{})
	rig.Kill(data.voters...)
	g := *data
	g.voters = g.Witnesses[0]
	before := g.stopAndCopy()
	g.restart(g.voters...)
	g.AwaitReady(g.voters...)
	disks := g.stopAndCopy()
	g.startOn(before)
	data.restart(data.voters...)
	data.expectWhole()
	g.AwaitReady(g.voters...)
	rig.Kill(data.voters...)
	disks[2] = g.stopAndCopy()[2]
	g.startOn(disks)
	g.AwaitState(rig.RecoveryRequired, g.voters...)

	out, err := g.Run("recover", "--witness", "0")
	if err == nil {
		t.Fatalf("recover has chosen a side:\n%s", out)
	}
	g.MustFail("has no plan yet", "recover", "--witness", "0", "--side", "1-abcd")
	must(t, rig.Says(out, "held at ["))
	named := []string{"--witness", "0", "--side", flagIn(t, out, "slots [2]", "--side")}
	plan := g.MustRun("recover", named...)
	flagIn(t, plan, g.voters[2].Addr(), "this log")
	g.MustRun("recover", append(named, "--confirm", flagIn(t, plan, "", "--confirm"))...)
	data.restart(data.voters...)
	data.Await("the group is recovered", func() error { return data.Recover(0) })
	data.expectWhole()
}

func TestWithWitnessesAThirdVoterRestartsUnderLoadWhileTwoArePaused(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Settings: fleet.Settings{Witnesses: 1}})
	five := f.Boot()[0]
	underLoad(t, f, func() {
		rig.Pause(five[3:]...)
		for slot := range 3 {
			five[slot] = five[slot].Restart()
			f.AwaitReady(five[:3]...)
		}
		f.AwaitStatus("1 of 1 group")
		rig.Resume(five[3:]...)
		f.AwaitReady(five...)
	})
}

func TestWithWitnessesARollbackOfTheOnlyGroupLatches(t *testing.T) {
	g := newGroup(t, fleet.Settings{Witnesses: 1})
	old := g.stopAndCopy()
	g.restart(g.voters...)
	g.expectWhole()
	rig.Kill(g.voters...)
	g.startOn(old)
	g.AwaitStatus("it has been rolled back")
	g.expectNoService(g.voters...)

	// For some seconds a witness's new leader cannot rule out that the later era still answers. That is another risk, and so another plan.
	const unsure = "That era is still answering"
	changesLeft := 2 // that doubt comes, and goes
	g.Await("a plan is carried out", func() error {
		plan := g.MustRun("recover", "--group", "0") // nobody need be named as dead
		expectText(t, plan, "the witnesses have recorded", "It takes the group's records")
		out, err := g.Run("recover", "--group", "0", "--confirm", flagIn(t, plan, "", "--confirm"))
		riskChanged := rig.PlanIn(out) != "" && strings.Contains(plan, unsure) != strings.Contains(out, unsure)
		if err != nil && (!riskChanged || changesLeft == 0) {
			t.Fatalf("%v\nThe plan was:\n%s", err, plan)
		}
		changesLeft--
		return err
	})
	g.versions = g.versions[:len(g.versions)-5]
	g.expectWhole()
}

func TestWithWitnessesRecoverAsksBeforeItDoesWithoutASilentOne(t *testing.T) {
	t.Parallel()
	g := bootGroup(t, rigtest.New(t, rig.Options{Groups: 2, Settings: fleet.Settings{Witnesses: 2}}))
	rig.Kill(slices.Concat(g.voters, g.Witnesses[1])...)
	g.restart(g.voters...)
	g.AwaitStatus("cannot restart until its witnesses answer")
	g.MustFail("--dead w1", "recover", "--group", "0")
	g.must(g.Recover(0))
	g.expectWhole()
}

func TestWithWitnessesAGroupRestartsAndSavesWhileTheOtherIsDown(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 2, Settings: fleet.Settings{Witnesses: 2}})
	groups := f.Boot()
	rig.Kill(groups[1]...)
	rig.RestartAll(groups[0])
	f.AwaitReady(groups[0]...)
	f.WithLeader(groups[0], func(leader *rig.Process) error {
		return direct(t, leader).Set(t.Context(), "b", "saved", 0).Err() // in hash slot 3300
	})
}

func TestWithWitnessesARestoreStopsNoGroupWhileOneIsDown(t *testing.T) {
	t.Parallel()
	g := bootGroup(t, rigtest.New(t, rig.Options{Groups: 2, Settings: fleet.Settings{Witnesses: 2}}))
	folder := filepath.Join(g.Root, "backups")
	g.MustRun("backup", "--to", folder)
	rig.Kill(g.Witnesses[1]...)
	g.MustFail("witness 1 is not serving", "restore", "--from", folder)
	g.expectWhole()

	rig.RestartAll(g.Witnesses[1])
	g.AwaitReady(g.Witnesses[1]...)
	g.MustRun("restore", "--from", folder, "--confirm", flagIn(t, g.MustRun("restore", "--from", folder), "", "--confirm"))
	expectText(t, fmt.Sprint(g.do("SESSION.GET", "session:19").Val()), "value of session:19")
	if later := g.do("SESSION.GET", "session:20").Val(); later != nil {
		t.Errorf("a session from after the backup reads as %v", later)
	}
}
