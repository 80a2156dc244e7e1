package roster

import (
	"encoding/json"
	"reflect"
	"testing"

	"pgregory.net/rapid"
)

const era = 10

func founded() Roster {
	var voters BySlot[Occupant]
	for slot := range DataSlots {
		voters[slot].Process = Process{Slot: slot, Boot: BootKey{byte(slot + 1)}}
	}
	var r Roster
	r.Found(Founding{Era: era, Index: 1, ByOperator: true}, voters)
	return r
}

// step applies a change that slot 0's voter proposes against the seat as it is.
func step(r *Roster, s Step, slot int) bool {
	seat := r.Seats[slot]
	process := Process{Slot: slot, Boot: BootKey{byte(slot), byte(seat.Issued)}}
	subject := Occupant{Process: process, Generation: seat.Issued + 1}
	proposer := r.Incarnation(r.Seats[0].Voter).RaftID()
	return r.Apply(0, Change{Step: s, Proposer: proposer, Version: seat.Version, Subject: subject})
}

func TestAHandoffMovesTheGate(t *testing.T) {
	r := founded()
	old, heir := Incarnation{era, 1, 2}, Incarnation{era, 2, 2}
	for _, want := range []struct {
		after     Step
		old, heir Standing
	}{
		{Reseal, Seated, Newer},
		{Admit, Seated, Learning},
		{Retire, Superseded, Learning},
		{Promote, Superseded, Seated},
	} {
		if !step(&r, want.after, 2) || r.Judge(old) != want.old || r.Judge(heir) != want.heir {
			t.Fatalf("after %s: old is %s and heir is %s; want %s and %s",
				want.after, r.Judge(old), r.Judge(heir), want.old, want.heir)
		}
	}
}

func TestOnlyOneSlotIsEverVacant(t *testing.T) {
	r := founded()
	step(&r, Admit, 1)
	step(&r, Admit, 2)
	step(&r, Retire, 1)
	if step(&r, Retire, 2) || step(&r, Abandon, 1) {
		t.Fatal("a second slot was vacated, or a vacant one lost its learner")
	}
}

func TestARetiredProposerChangesNothing(t *testing.T) {
	r := founded()
	step(&r, Admit, 0)
	step(&r, Retire, 0)
	if step(&r, Admit, 3) {
		t.Fatal("an entry from a retired voter took effect")
	}
}

func TestASenderMustProveItsSlotAndBootKey(t *testing.T) {
	r := founded()
	occupant := r.Seats[1].Voter
	clone := occupant.Process
	clone.Boot = BootKey{99}
	for name, from := range map[string]Process{"clone": clone, "other slot": r.Seats[2].Voter.Process} {
		if got := r.JudgeSender(from, r.Incarnation(occupant)); got != Impostor {
			t.Errorf("%s is %s", name, got)
		}
	}
}

func TestOnlyWhatAnAutomaticRollCallLeftBehindIsAFork(t *testing.T) {
	r := founded()
	first := r.Founding()
	voters := BySlot[Occupant]{}
	for slot, seat := range r.Seats.All() {
		voters[slot] = seat.Voter
	}
	r.Found(Founding{Era: 20, Index: 101, LastTerm: 12}, voters)
	for _, c := range []struct {
		name        string
		older       Founding
		term, index uint64
		fork        bool
	}{
		{"in the log that won", first, 12, 100, false},
		{"past its end", first, 12, 101, true},
		{"of a later term", first, 13, 90, true},
		{"a founding that never took effect", Founding{Era: 15, Index: 101}, 15, 101, false},
		{"written off", Founding{Era: 5, Index: 1}, 6, 500, false},
	} {
		if got := r.Lacks(c.older, c.term, c.index); got != c.fork {
			t.Errorf("%s: fork is %v", c.name, got)
		}
	}
}

func TestNoSequenceOfChangesReopensTheGate(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r, closed := founded(), map[Incarnation]bool{}
		for range 60 {
			before := r
			saved, _ := json.Marshal(before)
			step(&r, rapid.SampledFrom([]Step{Admit, Retire, Promote, Abandon, Reseal, Replace}).Draw(t, "step"),
				rapid.IntRange(1, 4).Draw(t, "slot"))
			var decoded Roster
			if err := json.Unmarshal(saved, &decoded); err != nil || !reflect.DeepEqual(decoded, before) {
				t.Fatalf("a copy of the roster changed, or did not survive JSON: %v", err)
			}
			for slot, seat := range r.Seats.All() {
				for generation := uint64(1); generation <= seat.Issued; generation++ {
					i := Incarnation{era, generation, slot}
					if closed[i] && !r.Judge(i).Refused() {
						t.Fatalf("%s counts again", i)
					}
					closed[i] = r.Judge(i).Refused()
				}
			}
		}
	})
}

func BenchmarkGate(b *testing.B) {
	r := founded()
	occupant := r.Seats[3].Voter
	for b.Loop() {
		r.JudgeSender(occupant.Process, r.Incarnation(occupant))
	}
}
