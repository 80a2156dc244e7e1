//go:build full

package main_test

import (
	"strings"
	"testing"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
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

func TestRecoverBesideASilentGroupIsRefusedUntilThatIsNamedAsDead(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 2})
	rig.Kill(f.voters[1]...)
	f.latch(0, 2)
	f.AwaitState(rig.RecoveryRequired, f.voters[0]...)
	f.refusedUntilNamed("g1", "recover", "--group", "0")
	f.MustFail("is neither", "recover", "--group", "0", "--dead", "1")
	plan := f.MustRun("recover", "--group", "0", "--dead", "g1")
	words := strings.Fields(plan)
	f.MustFail("may be alive", "recover", "--group", "0", "--dead", "g1-s0", "--confirm", words[len(words)-1])
	wantText(t, follow(t, f.Fleet, plan), "recovered and serving")
}

func TestAPlanBesideThreeSilentVotersIsRefusedUntilTheyAreNamedAsDead(t *testing.T) {
	if testing.Short() {
		t.Skip("each command waits several times for the paused voters")
	}
	f := newMovingFleet(t, rig.Options{})
	from, three := f.backUp(), f.voters[0][:3]
	rig.Pause(three...)
	var copies []*rig.Process
	for _, p := range three {
		copies = append(copies, f.Start(f.Elsewhere(p.Place).On(f.Copy(p.Data))))
	}
	f.AwaitState(rig.RecoveryRequired, copies...)
	const names = "g0-s0,g0-s1,g0-s2"
	f.refusedUntilNamed(names, "restore", "--from", from)
	f.refusedUntilNamed(names, "recover", "--group", "0")
	f.Await("a plan is confirmed", func() error {
		plan, err := f.Run("recover", "--group", "0", "--dead", names)
		if words := strings.Fields(plan); err == nil {
			_, err = f.Run("recover", "--group", "0", "--dead", names, "--confirm", words[len(words)-1])
		}
		return err
	})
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

func TestFiveEmptyDisksNeedTheirGroupNamedAsDeadThoughNoRouteRemembersIt(t *testing.T) {
	if testing.Short() {
		t.Skip("it replaces three voters in turn")
	}
	f := newMovingFleet(t, rig.Options{})
	from := f.backUp()
	rig.Pause(f.seatThreeElsewhere()...)
	f.latch(0, fleet.Slots)
	f.refusedUntilNamed("g0", "recover", "--group", "0")
	f.refusedUntilNamed("g0", "restore", "--from", from)
}

func TestOldDisksDoNotShowThatVotersWhichMovedLaterAreDead(t *testing.T) {
	if testing.Short() {
		t.Skip("it replaces three voters in turn")
	}
	f := newMovingFleet(t, rig.Options{Groups: 2})
	from, rollBack := f.backUp(), f.snapshot(0)
	moved := f.seatThreeElsewhere()
	f.awaitRoute(moved) // which comes with the marks
	rig.Kill(moved...)
	rollBack()
	f.AwaitState(rig.RecoveryRequired, f.voters[0]...)
	f.refusedUntilNamed("g0", "recover", "--group", "0")
	f.refusedUntilNamed("g0", "restore", "--from", from)
}

// A fleet of one group has no marks. Only the refusals show that these disks are old.
func TestRefusedDisksDoNotShowThatVotersWhichMovedLaterAreDead(t *testing.T) {
	if testing.Short() {
		t.Skip("it replaces three voters in turn")
	}
	f := newMovingFleet(t, rig.Options{})
	var places []rig.Place
	for _, p := range f.voters[0][:3] {
		places = append(places, p.On(p.Backup()))
	}
	moved := f.seatThreeElsewhere()
	rig.Kill(f.voters[0][:3]...)
	for slot, place := range places {
		f.voters[0][slot] = f.Start(place)
	}
	f.AwaitState(rig.Refused, f.voters[0][:3]...)
	rig.Kill(moved...)
	f.restart(func(p *rig.Process) {
		if p.Slot >= len(places) {
			f.Wipe(p.Data)
		}
	}, 0)
	f.refusedUntilNamed("g0", "recover", "--group", "0")
}

// awaitRoute waits until group 1 knows where three voters of group 0 are.
func (f *movingFleet) awaitRoute(moved []*rig.Process) {
	for _, p := range f.voters[1] {
		f.Await("the other group has the route", func() error {
			members, _ := f.Get(p.Addr(), adminapi.MembersPath+"0")
			return rig.Says(string(members), moved[0].Addr(), moved[1].Addr(), moved[2].Addr())
		})
	}
}

// No disk that the command can read knows of the three. Only the other group's routes do.
func TestFiveEmptyDisksDoNotShowThatVotersWhichHadMovedAreDead(t *testing.T) {
	if testing.Short() {
		t.Skip("it replaces three voters in turn")
	}
	f := newMovingFleet(t, rig.Options{Groups: 2})
	from := f.backUp()
	moved := f.seatThreeElsewhere()
	f.awaitRoute(moved)
	rig.Kill(moved...)
	f.latch(0, fleet.Slots)
	f.refusedUntilNamed("g0", "restore", "--from", from)
	f.refusedUntilNamed("g0", "recover", "--group", "0")
	f.recover(0)
	f.awaitAll()
}

func TestARecoverThatIsRunAgainSaysThatAliasesAreStillClosed(t *testing.T) {
	f := newMovingFleet(t, rig.Options{Groups: 3})
	rig.Kill(f.voters[1]...) // so the repair cannot be made, as if the command had been killed before it
	f.latch(0, 3)
	f.recover(0)
	f.Await("the advice", func() error {
		out, _ := f.Run("recover", "--group", "0")
		return rig.Says(out, "needs no recovery", "--group 0 --aliases")
	})
}
