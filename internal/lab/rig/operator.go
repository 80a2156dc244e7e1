package rig

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// Run runs a subcommand of muster on this fleet, and returns all that it printed.
// Any goroutine may call it, and the methods below that return an error.
func (f *Fleet) Run(subcommand string, args ...string) (string, error) {
	return f.runAt(localSpawner(), f.Config.Dir, subcommand, args)
}

// RunOn is Run for an operator with another folder, who sits at a host of the Network and so is on its side of a cut.
func (f *Fleet) RunOn(host, dir, subcommand string, args ...string) (string, error) {
	return f.runAt(f.Network.byIP[host].spawner, dir, subcommand, args)
}

func (f *Fleet) runAt(where spawner, dir, subcommand string, args []string) (string, error) {
	if err := f.checkRoomFor(subcommand, args); err != nil {
		return err.Error(), err
	}
	ctx, cancel := context.WithTimeout(f.t.Context(), 2*f.Patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, f.Binary, append([]string{subcommand, "--dir", dir}, args...)...)
	out, err := where.run(cmd)
	if err != nil {
		err = fmt.Errorf("muster %s %q: %w\n%s", subcommand, args, err, out)
	}
	return out, err
}

// AwaitOutput waits until a command has written all these things to a file, and returns all that it has.
func (f *Fleet) AwaitOutput(path string, wants ...string) (out string) {
	f.t.Helper()
	f.Await("the output is there", func() error {
		text, err := os.ReadFile(path)
		f.must(err)
		out = string(text)
		return Says(out, wants...)
	})
	return out
}

// MustRun is Run for a subcommand that must succeed.
func (f *Fleet) MustRun(subcommand string, args ...string) string {
	f.t.Helper()
	out, err := f.Run(subcommand, args...)
	f.must(err)
	return out
}

// MustFail is Run for a subcommand that must fail, and say this.
func (f *Fleet) MustFail(want, subcommand string, args ...string) {
	f.t.Helper()
	out, err := f.Run(subcommand, args...)
	if err == nil {
		f.t.Fatalf("muster %s %q succeeded:\n%s", subcommand, args, out)
	}
	f.must(Says(out, want))
}

// AwaitStatus waits until `muster status` says all these things, and returns what it said.
func (f *Fleet) AwaitStatus(wants ...string) (out string) {
	f.t.Helper()
	f.Await("the status says so", func() error {
		out = f.MustRun("status")
		return Says(out, wants...)
	})
	return out
}

// Replace gives a slot to a claimant, as an operator would, and waits until it is seated.
func (f *Fleet) Replace(with *Process) error {
	_, err := f.Run("replace", groupFlag(with.Group), "--slot", strconv.Itoa(with.Slot), "--with", with.Addr())
	return err
}

// Supplant gives a paused voter's slot to a copy that has just been started, which would otherwise wait for a minute.
func (f *Fleet) Supplant(with *Process) {
	f.t.Helper()
	f.Await(with.Name+" answers", func() error { _, err := with.Status(); return err })
	f.MustRun("replace", groupFlag(with.Group), "--slot", strconv.Itoa(with.Slot), "--with", with.Addr())
}

var planID = regexp.MustCompile(`--confirm (\w+)`)

var deadFlag = regexp.MustCompile(`--dead (\S+)`)

const allowWrongAliases, giveUpCopies = "--allow-wrong-aliases", "--give-up-copies"

// RunNamingTheDead is Run for an operator who, if the subcommand asks, declares dead whoever does not answer.
// That operator also gives up old copies, and allows wrong aliases, which the last release asks for below the floor level.
func (f *Fleet) RunNamingTheDead(subcommand string, args ...string) (string, error) {
	out, err := f.Run(subcommand, args...)
	if match := deadFlag.FindStringSubmatch(out); err != nil && match != nil {
		args = slices.Concat(args, []string{"--dead", match[1]})
		out, err = f.Run(subcommand, args...)
	}
	if err != nil && strings.Contains(out, giveUpCopies) {
		args = slices.Concat(args, []string{giveUpCopies})
		out, err = f.Run(subcommand, args...)
	}
	if err != nil && strings.Contains(out, allowWrongAliases) {
		return f.Run(subcommand, slices.Concat(args, []string{allowWrongAliases})...)
	}
	return out, err
}

// PlanIn returns the name of the plan that a command has offered, or "".
func PlanIn(output string) string {
	if match := planID.FindStringSubmatch(output); match != nil {
		return match[1]
	}
	return ""
}

// Plan asks what recovering a group would do, and returns the plan's name.
func (f *Fleet) Plan(group int) (string, error) {
	out, err := f.RunNamingTheDead("recover", groupFlag(group))
	if plan := PlanIn(out); plan != "" {
		return plan, nil
	}
	if err == nil {
		err = fmt.Errorf("muster recover offered no plan:\n%s", out)
	}
	return "", err
}

// Confirm carries out a plan.
func (f *Fleet) Confirm(group int, plan string) error {
	_, err := f.RunNamingTheDead("recover", groupFlag(group), "--confirm", plan)
	return err
}

// Lapsed matches what a recover says if it has done nothing, because some voter or witness was slow to answer one of its surveys.
var Lapsed = regexp.MustCompile(`the evidence is not what was confirmed|if a disk is slow, run this again|this command see different records`)

// Recover confirms whatever plan is offered.
func (f *Fleet) Recover(group int) error {
	plan, err := f.Plan(group)
	if err != nil {
		return err
	}
	return f.Confirm(group, plan)
}

// RepairAliases does what a recover leaves to do if another group is down. It waits until every group serves.
func (f *Fleet) RepairAliases(group int) {
	f.Await("the aliases are repaired", func() error {
		if out, _ := f.Run("status", groupFlag(group)); !strings.Contains(out, "1 of 1 group") {
			return fmt.Errorf("status says:\n%s", out)
		}
		return f.TryRepairAliases(group)
	})
}

// TryRepairAliases makes one attempt, if status says that the group needs it.
func (f *Fleet) TryRepairAliases(group int) (err error) {
	if out, _ := f.Run("status", groupFlag(group)); strings.Contains(out, "--aliases") {
		_, err = f.Run("recover", groupFlag(group), "--aliases")
	}
	return err
}

// BackUpAndRestore takes a backup, and restores the fleet from it.
func (f *Fleet) BackUpAndRestore() {
	folder := f.EmptyDir()
	f.MustRun("backup", "--to", folder, "--unencrypted")
	plan := f.MustRun("restore", "--from", folder)
	f.MustRun("restore", append([]string{"--from", folder}, strings.Fields(plan[strings.LastIndex(plan, "--confirm"):])[:2]...)...)
}

// Obey waits until status prints a command that begins with some words, and runs just what it has printed.
// It goes on with each such command that the last has printed, such as a plan's confirmation, and returns the last output.
func (f *Fleet) Obey(words string) (out string, err error) {
	f.t.Helper()
	printed := regexp.MustCompile(`(?m)^\s+muster (` + words + ` .*)$`)
	var match []string
	f.Await("status advises "+words, func() error {
		out, _ = f.Run("status")
		match = printed.FindStringSubmatch(out)
		if match == nil {
			return fmt.Errorf("it says:\n%s", out)
		}
		return nil
	})
	for {
		line := match[1]
		args := strings.Fields(line)
		out, err = f.Run(args[0], args[1:]...)
		match = printed.FindStringSubmatch(out)
		if match == nil || PlanIn(line) != "" || match[1] == line {
			return out, err
		}
	}
}
