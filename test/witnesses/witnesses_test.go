//go:build full

package witnesses

import (
	"fmt"
	"slices"
	"testing"

	"example.com/muster/internal/lab/drill/drilltest"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/store/witness"
)

// Each group prefers another witness, so either outage takes one group's away.
func TestOneWitnessesOutageFailsNoCall(t *testing.T) {
	f := boot(t, 2)
	for w, stop := range []func(...*rig.Process){rig.Kill, rig.Pause} {
		// The Go client would hide a refusal by repeating the call, so the voters' counts are checked too.
		// Only an election among those that are left, as a crowded machine can cause, excuses one.
		sum := func() (refusals, terms uint64) {
			for _, p := range slices.Concat(f.groups[0], f.groups[1], f.Witnesses[1-w]) {
				status := f.status(p)
				refusals, terms = refusals+status.Counters.TurnedAway, terms+status.Term
			}
			return refusals, terms
		}
		f.withNoCallFailing([]int{0, 1}, func(progress func()) {
			refusals, terms := sum()
			stop(f.Witnesses[w]...)
			progress()
			f.AwaitStatus(fmt.Sprintf("Witness %d: none of its voters answers", w), "2 of 2 groups serving")
			f.AwaitReady(slices.Concat(f.groups...)...)
			rig.RestartAll(f.Witnesses[w])
			f.AwaitReady(f.Witnesses[w]...)
			progress()
			if refusalsNow, termsNow := sum(); refusalsNow != refusals && termsNow == terms {
				t.Errorf("the voters turned %d commands away", refusalsNow-refusals)
			}
		})
		f.expectWhole()
	}
}

// With one group there is one witness, so every call waits for its next leader.
func TestAWitnessesElectionsAndHandoffsAreFollowed(t *testing.T) {
	f := boot(t, 1)
	voters := f.Witnesses[0]
	drilltest.UnderLoad(t, f.Fleet, func() {
		f.withNoCallFailing([]int{0}, func(progress func()) {
			for _, stop := range []func(*rig.Process){(*rig.Process).Kill, (*rig.Process).Pause, (*rig.Process).Term} {
				leader := f.Leader(voters...)
				stop(leader)
				progress()
				voters[leader.Slot] = leader.Restart()
				f.AwaitReady(voters...)
			}
		})
	})
	f.expectWhole()
}

func TestAWitnessIsFoundAfterAllItsVotersHaveMoved(t *testing.T) {
	f := boot(t, 1)
	voters := f.Witnesses[0]
	f.withNoCallFailing([]int{0}, func(progress func()) {
		for slot, p := range voters {
			p.Term()
			voters[slot] = f.Start(f.Beside(p.Place))
			f.AwaitReady(voters...)
			progress()
		}
	})
	rig.RestartAll(f.groups[0]) // they now know only the homes, where nobody is
	f.expectWhole()

	f.Term(voters...) // and now the witness's own voters must meet through the group's
	for slot, p := range voters {
		voters[slot] = f.Start(f.Beside(p.Place))
	}
	f.expectWhole()
}

func TestACopyOfAWitnessesVoterIsRefusedUntilItIsNamed(t *testing.T) {
	f := boot(t, 1)
	original := f.Followers(f.Witnesses[0]...)[0]
	old := original.Backup()
	original = original.Restart()
	f.AwaitReady(original)
	second := f.Start(f.Beside(original.On(old)))
	f.AwaitState(rig.Refused, second)
	f.AwaitStatus(fmt.Sprintf("--witness 0 --slot %d --with %s", second.Slot, second.Addr()))
	f.withNoCallFailing([]int{0}, func(func()) { must(t, f.Replace(second)) })
	f.AwaitState(rig.Refused, original)
	original.Kill()
	f.expectWhole()
}

func (f *witnessed) records(group int) witness.List {
	return f.status(f.Leader(running(f.groups[group])...)).Roster.Records
}

func TestALostWitnessIsReplacedWhileItsGroupsServe(t *testing.T) {
	f := boot(t, 2)
	lost, before := f.Witnesses[1], f.records(0)
	f.withNoCallFailing([]int{0, 1}, func(func()) {
		rig.Kill(lost...)
		f.WipeDisks(lost[:3]...) // the other two still have the records, but may lack their last changes
		rig.RestartAll(lost)
		f.AwaitState(rig.RecoveryRequired, lost...)
		f.AwaitStatus("recover --dir " + f.Config.Dir + " --witness 1")
		plan, err := f.RunNamingTheDead("recover", "--witness", "1")
		must(t, err, rig.Says(plan, "Will be deleted: all its records"), f.Recover(witness.Group(1)))
		f.Await("group 0 has another record there", func() error {
			if after := f.records(0); len(after) != 2 || after[1] == before[1] {
				return fmt.Errorf("its records were %v, and are %v", before, after)
			}
			return nil
		})
		f.MustRun("status", "--wait", f.Patience.String(), "--only", "witnesses")
		rig.Kill(f.Witnesses[0]...) // the new records must now be enough
	})
	for _, voters := range [][]*rig.Process{f.Witnesses[0], f.groups[0], f.groups[1]} {
		rig.RestartAll(voters)
	}
	f.expectWhole()
}

func TestAWitnessWithThreeCurrentDisksKeepsItsRecordsInDoubtUnlessToldOtherwise(t *testing.T) {
	f := boot(t, 1)
	voters := f.Witnesses[0]
	loseTwoDisks := func() {
		rig.Kill(f.Processes()...)
		f.WipeDisks(voters[:2]...)
		rig.RestartAll(voters)
		rig.RestartAll(f.groups[0])
		f.AwaitState(rig.RecoveryRequired, voters...)
		must(t, rig.NoneReady(f.groups[0]...)())
	}
	loseTwoDisks()
	must(t, rig.Says(f.MustRun("recover", "--witness", "0"), "Will be in doubt"), f.Recover(witness.Group(0)))
	f.expectLatched(f.groups[0])
	f.AwaitStatus("its record is in doubt")
	f.mustRecover("--group=0")
	f.expectWhole()

	loseTwoDisks()
	keeping, err := f.Plan(witness.Group(0))
	must(t, err)
	forget := []string{"--witness", "0", "--forget-records", "--confirm"}
	out, err := f.Run("recover", append(forget, keeping)...)
	if err == nil {
		t.Fatalf("a plan that keeps the records has confirmed one that deletes them:\n%s", out)
	}
	f.MustRun("recover", append(forget, rig.PlanIn(out))...)
	f.expectLatched(f.groups[0])
	f.mustRecover("--group=0")
	f.expectWhole()
}
