//go:build full

package main_test

import (
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/operate/admin"
)

func TestStatusFindsCopiesAndItsAdviceWorks(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	voters := f.Boot()[0]
	writeCanaries(t, f)
	mustFail(t, f, "Start the replacement first", "replace", "--group", "0", "--slot", "2")

	copied := f.Start(f.Beside(voters[2].Place).On(voters[2].Backup()))
	advice := awaitStatus(f, "a second process for slot 2, at "+copied.Addr()+", is refused")
	mustFail(t, f, "was started for slot 2, not 3", "replace", "--group", "0", "--slot", "3", "--with", copied.Addr())
	wantText(t, follow(t, f, advice), copied.Addr()+" is seated in slot 2")
	must(t, copied.Ready())

	// Now the original is the slot's only claimant.
	awaitStatus(f, "at "+voters[2].Addr()+", is refused")
	wantText(t, f.MustRun("replace", "--group", "0", "--slot", "2"), voters[2].Addr()+" is seated")
	readCanaries(t, f)
}

func TestStatusTellsFrozenFromDead(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	voters := f.Boot()[0]
	voters[3].Pause()
	voters[4].Kill()
	awaitStatus(f, "3 of 5 voters", voters[3].Addr()+" does not answer", "nothing is running at "+voters[4].Addr(), "--group 0 --slot 4")
	mustFail(t, f, "not every voter was serving", "status", "--wait", "100ms")
}

func TestStatusFindsAGroupThatLeftAllItsAddresses(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 2})
	var moved []string
	for _, p := range f.Boot()[0] {
		p.Term()
		p = f.Start(f.Beside(p.Place))
		f.AwaitReady(p)
		moved = append(moved, p.Addr())
	}
	awaitStatus(f, "10 of 10 voters")
	for slot, p := range wholeStatus(t, f).Groups[0].Slots {
		if p.Addr != moved[slot] {
			t.Errorf("slot %d is shown at %s, and is at %s", slot, p.Addr, moved[slot])
		}
	}
}

// restoreOld puts a voter on a backup that a restart has superseded.
func restoreOld(f *rig.Fleet, p *rig.Process) *rig.Process {
	backup := p.Backup()
	p = p.Restart()
	f.AwaitReady(p)
	p.Kill()
	f.Restore(p.Data, backup)
	p = p.Restart()
	f.AwaitState(rig.Refused, p)
	return p
}

func TestOneCommandMendsAMassRestore(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 3})
	voters := f.Boot()
	writeCanaries(t, f)
	restored := []*rig.Process{restoreOld(f, voters[0][0]), restoreOld(f, voters[0][3]), restoreOld(f, voters[1][2])}
	bystander := f.Start(f.Beside(voters[2][1].Place).On(voters[2][1].Backup()))
	f.AwaitState(rig.Refused, bystander)

	awaitStatus(f, "3 slots have only a refused process", "replace --dir "+f.Config.Dir+" --all")
	wantText(t, f.MustRun("replace", "--all"), "Replaced 3 refused voters")
	f.AwaitReady(append(restored, voters[2][1])...)
	if bystander.Ready() == nil {
		t.Error("a copy took the slot of a live voter")
	}
	readCanaries(t, f)
}

func TestReplaceAllFailsIfAGroupCannotSeatAnyone(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	voters := f.Boot()[0]
	voters[1] = restoreOld(f, voters[1])
	rig.Kill(voters...)
	mustFail(t, f, "group 0 is not serving", "replace", "--all")
}

func TestOnePlanRecoversEveryLatchedGroup(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 3})
	voters := f.Boot()
	writeCanaries(t, f)
	mustFail(t, f, "nothing to recover", "recover", "--all")
	mustFail(t, f, "needs no recovery", "recover", "--group", "0")

	// A power cut, after which three disks of each group are blank, and three voters stay down.
	rig.Kill(slices.Concat(voters...)...)
	late := slices.Clone(voters[2][:3])
	for _, group := range voters {
		f.WipeDisks(group[:3]...)
		for slot, p := range group {
			if !slices.Contains(late, p) {
				group[slot] = p.Restart()
			}
		}
	}
	awaitStatus(f, "3 groups have lost their majority")
	stale := f.MustRun("recover", "--all")
	wantText(t, stale, "Group 0 would seat", "this log wins", "Group 2 is left out", "no process in slot 0")

	rig.RestartAll(late)
	f.AwaitState(rig.RecoveryRequired, late...)
	words := strings.Fields(stale)
	mustFail(t, f, "not what was confirmed", "recover", "--all", "--confirm", words[len(words)-1])
	for _, g := range status(t, f).Groups {
		if g.Health != admin.Latched {
			t.Fatalf("group %d is %s, and no plan was confirmed", g.Number, g.Health)
		}
	}
	wantText(t, follow(t, f, f.MustRun("recover", "--all")), "3 groups recovered and serving")
	readCanaries(t, f)
}

func TestWatchShowsTheLoad(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	f.Boot()
	watch := startDaemon(t, f, "status", "--dir", f.Config.Dir, "--watch", "--every", "50ms")
	watch.await("0 reads and 0 writes a second")
	writeCanaries(t, f)
	watch.await("write p99")
	watch.await("32 sessions")
}
