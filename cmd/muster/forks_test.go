//go:build full

package main_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// printed returns the arguments of each command of one kind that some output offers.
func printed(out, subcommand string) (commands [][]string) {
	for _, line := range regexp.MustCompile(`(?m)^  \S*muster `+subcommand+` (.*)$`).FindAllStringSubmatch(out, -1) {
		commands = append(commands, strings.Fields(line[1]))
	}
	return commands
}

// awaitChoices insists that a recover says some texts and offers no plan, and returns the flags of the commands that it offers instead.
func (f *movingFleet) awaitChoices(flags []string, count int, texts ...string) [][]string {
	var out string
	f.Await("the plan shows the fork", func() error {
		out, _ = f.Run("recover", flags...)
		return rig.Says(out, append(texts, "Nothing has been changed")...)
	})
	choices := printed(out, "recover")
	if len(choices) != count || rig.PlanIn(out) != "" {
		f.t.Fatalf("it should offer %d choices and no plan:\n%s", count, out)
	}
	for i, args := range choices {
		if at := slices.Index(args, "--dir"); at >= 0 { // which the rig gives
			choices[i] = slices.Delete(args, at, at+2)
		}
	}
	return choices
}

// salvageEach runs the commands that a salvage has printed, and returns the flags that give their folders to a recover of group 0.
func (f *movingFleet) salvageEach(out string) []string {
	flags := []string{"--group", "0"}
	for _, args := range printed(out, "salvage") {
		args[3] = filepath.Join(f.EmptyDir(), args[3])
		f.MustRun("salvage", args...)
		flags = append(flags, "--salvaged", args[3])
	}
	return flags
}

func TestSalvageOffersCommandsThatWorkForTwoErasInOneDirectory(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 1})
	shared := f.EmptyDir()
	for slot := range 2 {
		f.AwaitCaughtUp(f.voters[0]...)
		f.restart(func(p *rig.Process) {
			if p.Slot == slot {
				rigtest.Output(t, exec.Command("cp", "-aT", p.Data, shared))
			}
		}, 0)
		f.awaitAll()
	}
	out, _ := f.Run("salvage", "--data", shared, "--to", filepath.Join(f.EmptyDir(), "both"))
	if flags := f.salvageEach(out); len(flags) != 2+2*2 {
		t.Errorf("it should offer two commands:\n%s", out)
	}
}

func TestTheLogThatAReplaceSetsAsideIsDiscardedWhileItsVoterServes(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 1})
	old := f.voters[0][4]
	f.AwaitCaughtUp(f.voters[0]...)
	old.Kill()
	place := old.Place
	place.Data = f.Copy(old.Data)
	f.voters[0][4] = f.Start(old.Place)
	f.awaitAll()
	f.voters[0][4].Kill()
	f.voters[0][4] = f.Start(place)
	f.AwaitState(rig.Refused, f.voters[0][4])
	must(t, f.Replace(f.voters[0][4]))

	discard := func(flags ...string) (string, error) {
		return rig.CombinedOutput(exec.Command(f.Binary, append([]string{"discard", "--data", place.Data}, flags...)...))
	}
	f.Await("an old log is set aside", func() error {
		plan, _ := discard()
		return rig.Says(plan, ".aside", "Nothing has been changed")
	})
	if out, err := discard("--confirm", "another"); err == nil {
		t.Errorf("it takes any ID:\n%s", out)
	}
	f.Await("a plan is confirmed", func() error { // which lapses if another log is set aside
		plan, _ := discard()
		out, _ := discard("--confirm", rig.PlanIn(plan))
		return rig.Says(out, "Deleted")
	})
	f.restart(func(*rig.Process) {}, 0)
	f.awaitAll()
}

func TestTheCommandsThatAForkOffersKeepTheChosenCopy(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	disk := func() (copied string) {
		f.AwaitCaughtUp(f.voters[0]...)
		f.restart(func(p *rig.Process) {
			if p.Slot == 0 {
				copied = f.Copy(p.Data)
			}
		}, 0)
		f.awaitAll()
		return copied
	}
	rollBack := f.snapshot(0)
	first := disk()
	rollBack()
	f.AwaitState(rig.RecoveryRequired, f.voters[0]...)
	further := filepath.Join(f.EmptyDir(), "further")
	f.MustRun("salvage", "--data", first, "--to", further)
	f.Await("the plan names the file that it would give up", func() error {
		out, _ := f.Run("recover", "--group", "0", "--salvaged", further)
		return rig.Says(out, "Not salvaged:", "in the saved log of group 0", "goes further than its disks", "--give-up-copies")
	})
	f.recoverKeepingCopies("--group", "0")
	f.awaitAll()
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "1")
	second := disk() // which has the higher term, and lacks those hash slots

	out, _ := f.Run("salvage", "--data", first, "--data", second, "--to", filepath.Join(f.EmptyDir(), "both"))
	wantText(t, out, "nothing was salvaged", "is known to contain the others")
	flags := f.salvageEach(out)

	rollBack = f.snapshot(0)
	f.AwaitSettled(0)
	rollBack()
	f.AwaitState(rig.RecoveryRequired, f.voters[0]...)
	f.Await("the plan names a forked log", func() error {
		out, _ := f.Run("recover", "--group", "0", "--salvaged", further)
		return rig.Says(out, "Not salvaged:", "is not known to be of the same history")
	})

	f.latchAndWait(0, len(f.voters[0]))
	choices := f.awaitChoices(flags, 2, "Forked: each of these copies of hash slots 4096-8191", flags[3], flags[5])
	for i := range choices {
		plan := f.MustRun("recover", choices[i]...)
		wantText(t, plan, fmt.Sprintf("get %d sessions from the saved log of group 0", canariesIn(8191)-canariesIn(4095)), "in "+flags[3+2*i])
	}
	f.recoverKeepingCopies(choices[1]...)
	f.expectLossOf()
}

func TestADiskOfALaterEraDisplacesNoOther(t *testing.T) {
	f := newMovingFleet(t, rig.Options{})
	var disks []string
	for range 2 { // the second goes on from all that the first has, as a trial of it would
		f.AwaitCaughtUp(f.voters[0]...)
		f.restart(func(p *rig.Process) {
			if p.Slot == 0 {
				disks = append(disks, "--data", f.Copy(p.Data))
			}
		}, 0)
		f.awaitAll()
	}
	out, _ := f.Run("salvage", append(disks, "--to", filepath.Join(f.EmptyDir(), "both"))...)
	wantText(t, out, "nothing was salvaged", "may be a trial's")
	flags := f.salvageEach(out)
	f.latchAndWait(0, len(f.voters[0]))
	f.recoverKeepingCopies(f.awaitChoices(flags, 2, "may be from a trial", flags[3], flags[5])[0]...) // the records are of a third era
	f.expectLossOf()
}
