//go:build full

package main_test

import (
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/lab/rig"
)

// printed returns the arguments of each command of one kind that some output offers.
func printed(out, subcommand string) (commands [][]string) {
	for _, line := range regexp.MustCompile(`(?m)^  \S*muster `+subcommand+` (.*)$`).FindAllStringSubmatch(out, -1) {
		commands = append(commands, strings.Fields(line[1]))
	}
	return commands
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
	wantText(t, f.recoverKeepingCopies("--group", "0", "--salvaged", further), "Not used: the saved log of group 0", "goes further than its disks")
	f.awaitAll()
	f.MustRun("move", "--hash-slots", "0-4095", "--to", "1")
	second := disk() // which has the higher term, and lacks those hash slots

	out, _ := f.Run("salvage", "--data", first, "--data", second, "--to", filepath.Join(f.EmptyDir(), "both"))
	wantText(t, out, "nothing was salvaged", "is known to contain the others")
	flags := []string{"--group", "0"}
	for _, args := range printed(out, "salvage") {
		args[3] = filepath.Join(f.EmptyDir(), args[3])
		f.MustRun("salvage", args...)
		flags = append(flags, "--salvaged", args[3])
	}

	rollBack = f.snapshot(0)
	f.AwaitSettled(0)
	rollBack()
	f.AwaitState(rig.RecoveryRequired, f.voters[0]...)
	f.Await("the plan passes over a forked log", func() error {
		out, _ := f.Run("recover", "--group", "0", "--salvaged", further)
		return rig.Says(out, "Not used:", "is not known to be of the same history")
	})

	f.latchAndWait(0, len(f.voters[0]))
	f.Await("the plan shows the fork", func() error {
		out, _ = f.Run("recover", flags...)
		return rig.Says(out, "Forked: each of these copies of hash slots 4096-8191", flags[3], flags[5], "Nothing has been changed")
	})
	choices := printed(out, "recover")
	if len(choices) != 2 || rig.PlanIn(out) != "" {
		t.Fatalf("it should offer two choices and no plan:\n%s", out)
	}
	for i, args := range choices {
		if at := slices.Index(args, "--dir"); at >= 0 { // which the rig gives
			choices[i] = slices.Delete(args, at, at+2)
		}
		plan := f.MustRun("recover", choices[i]...)
		wantText(t, plan, fmt.Sprintf("get %d sessions from the saved log of group 0", canariesIn(8191)-canariesIn(4095)), "in "+flags[3+2*i])
	}
	f.recoverKeepingCopies(choices[1]...)
	f.expectLossOf()
}
