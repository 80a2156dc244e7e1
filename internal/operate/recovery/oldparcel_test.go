package recovery

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/store/keyspace"
)

// The hash slot went from group 0 to group 1 and on to group 2, which has lost it. Group 1 would give a receipt for the parcel.
func TestAPlanCountsOnAParcelThatItsSourceCanDropOnlyIfThatGoesFirst(t *testing.T) {
	at := func(group int, epoch uint32) []keyspace.Range { return []keyspace.Range{{Group: group, Epoch: epoch}} }
	parcel := keyspace.Move{FirstGroups: 3, Target: 1, HashSlots: at(1, 1)}
	for target, first := range map[int]bool{1: false, 2: true} {
		r := &admin.Ownership{Groups: []*admin.Group{{}}, KeptCopies: map[int][]keyspace.Range{0: at(0, 1)}}
		r.Finished = keyspace.Even(3).With(at(0, 1)...)
		r.Unfinished = []keyspace.Move{{FirstGroups: 3, Target: target, HashSlots: at(target, 2)}}
		r.Unsalvaged = r.Ledger
		r.Holdings = map[int]*keyspace.Holding{0: {Moved: parcel.HashSlots, Moves: []keyspace.Move{parcel}}, 1: {Group: 1}, 2: {Group: 2}}
		g := GroupPlan{Group: target}
		g.foretell(r)
		var text strings.Builder
		printHashSlots(admin.Printer{Writer: &text}, g, r)
		if !strings.Contains(text.String(), "from an old parcel") || slices.Equal(g.After, []int{0}) != first ||
			strings.Contains(text.String(), "Recovered first") != first || strings.Contains(text.String(), "Nobody serves") == first {
			t.Errorf("the plan of group %d comes after %v, and says: %s", target, g.After, &text)
		}
	}
}

func TestAGroupIsLeftOutIfASourceThatMustGoFirstCannotBeRecovered(t *testing.T) {
	busy := errors.New("it is busy")
	r := &Plan{Groups: []GroupPlan{
		{Group: 5, After: []int{1, 3}}, {Group: 6, After: []int{4}}, // which were asked for
		{Group: 1, After: []int{2}}, {Group: 3}, {Group: 4}, {Group: 2, Obstacle: busy},
	}}
	r.settleSources(2)
	var groups []int
	for _, g := range r.Groups {
		groups = append(groups, g.Group)
	}
	if !errors.Is(r.Groups[0].Obstacle, busy) || len(r.Feasible()) != 2 || !slices.Equal(groups, []int{5, 6, 4}) {
		t.Errorf("the plan has %+v", r.Groups)
	}
}

// The owner has come back since the survey that called for the source, so the record no longer has the retired groups.
func TestAPlanOutlastsARetiredSourceThatIsNoLongerNeeded(t *testing.T) {
	serving := errors.New("it needs no recovery")
	if err := withWhatIsLeft(new(admin.Client), &GroupPlan{Group: 1, Obstacle: serving}, &admin.Ownership{Groups: []*admin.Group{{}}}); !errors.Is(err, serving) {
		t.Errorf("the obstacle is %v", err)
	}
}
