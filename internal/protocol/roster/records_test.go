package roster

import (
	"slices"
	"testing"

	"example.com/muster/internal/store/witness"
)

func TestTheListAlwaysHasARecordInUse(t *testing.T) {
	ref := func(w int, id byte) witness.Ref { return witness.Ref{Witness: w, ID: witness.ID{id}} }
	a, b, c := ref(0, 1), ref(1, 2), ref(1, 3)
	r := Roster{Records: witness.List{a, b}}
	for _, s := range []struct {
		why          string
		step         Step
		record       witness.Ref
		listed, used witness.List
	}{
		{"a third cannot join", JoinRecord, ref(2, 9), witness.List{a, b}, witness.List{a, b}},
		{"one of two is dropped", DropRecord, b, witness.List{a}, witness.List{a}},
		{"the last is not", DropRecord, a, witness.List{a}, witness.List{a}},
		{"one witness cannot have both", JoinRecord, ref(0, 9), witness.List{a}, witness.List{a}},
		{"a new one is not used at once", JoinRecord, c, witness.List{a, c}, witness.List{a}},
		{"so the other must stay", DropRecord, a, witness.List{a, c}, witness.List{a}},
		{"a repeated drop does not put it to use", DropRecord, b, witness.List{a, c}, witness.List{a}},
		{"nor does the use of another", UseRecord, b, witness.List{a, c}, witness.List{a}},
		{"its own does", UseRecord, c, witness.List{a, c}, witness.List{a, c}},
	} {
		r.changeRecords(s.step, s.record)
		used := slices.DeleteFunc(slices.Clone(r.Records), func(record witness.Ref) bool { return !r.Uses(record) })
		if !slices.Equal(r.Records, s.listed) || !slices.Equal(used, s.used) {
			t.Fatalf("[list] %s: it lists %v and uses %v", s.why, r.Records, used)
		}
	}
}
