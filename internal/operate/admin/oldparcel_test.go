package admin

import (
	"strings"
	"testing"

	"example.com/muster/internal/store/keyspace"
)

// The hash slot went from group 0 to group 1 and on to group 2, which has lost it. Group 1 would give a receipt for the parcel.
func TestAPlanDoesNotPromiseAParcelThatItsSourceCanDrop(t *testing.T) {
	at := func(group int, epoch uint32) []keyspace.Range { return []keyspace.Range{{Group: group, Epoch: epoch}} }
	parcel := keyspace.Move{FirstGroups: 3, Target: 1, HashSlots: at(1, 1)}
	r := &record{kept: map[int][]keyspace.Range{0: at(0, 1)}}
	r.Finished = keyspace.Even(3).With(at(0, 1)...)
	r.Holdings = map[int]*keyspace.Holding{0: {Moved: parcel.HashSlots, Moves: []keyspace.Move{parcel}}, 1: {Group: 1}, 2: {Group: 2}}
	for target, warns := range map[int]bool{1: false, 2: true} {
		var text strings.Builder
		again := keyspace.Move{FirstGroups: 3, Target: target, HashSlots: at(target, 2)}
		Printer{Writer: &text}.hashSlots(GroupRecovery{Group: target, Moves: []keyspace.Move{again}}, r)
		if !strings.Contains(text.String(), "from an old parcel") || strings.Contains(text.String(), "May be lost") != warns {
			t.Errorf("the plan of group %d says: %s", target, &text)
		}
	}
}
