package owners

import (
	"testing"

	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/witness"
)

// Witness 0 was silent during a shrink to one group, and witness 1 has since lost the record that was closed.
func TestARecordThatMissedAShrinkDoesNotBringItsGroupBack(t *testing.T) {
	before, era := keyspace.Even(2), witness.Founding{Era: 1}
	reply := func(group int, m keyspace.Map, list ...witness.Ref) *witness.Reply {
		h := witness.HoldingsOf(&keyspace.Ownership{Group: group, Map: m})
		return &witness.Reply{Records: []witness.Record{{Owner: era, Base: witness.Position{Founding: era}, Noted: true, List: list, Holdings: *h}}}
	}
	own, lost := witness.Ref{}, witness.Ref{Witness: 1, ID: witness.ID{1}}
	table := Table{0: reply(0, before.After(before.Balance(1)), own), 1: reply(1, before, own, lost)}
	if c := Take("", 2, 1, []Table{table, {}}); c.Check() != nil || c.LastInUse() != 0 {
		t.Errorf("[revived] group %d is in use: %v", c.LastInUse(), c.Check())
	}
	if err := Take("", 2, 2, []Table{table, {}}).Check(); err != nil {
		t.Errorf("[revived] in a later grow: %v", err)
	}
	table[0] = reply(0, before, own)
	if Take("", 2, 1, []Table{table, {}}).LastInUse() != 1 {
		t.Error("a group that was never emptied counts as retired")
	}
}
