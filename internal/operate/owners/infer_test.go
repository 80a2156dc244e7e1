package owners

import (
	"testing"

	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/witness"
)

// recorded returns the table of a fleet's only witness.
func recorded(groups ...*keyspace.Ownership) []Table {
	table, era := Table{}, witness.Founding{Era: 1}
	for _, o := range groups {
		r := witness.Record{Owner: era, Base: witness.Position{Founding: era}, Noted: true, List: witness.List{{}}, Holdings: *witness.HoldingsOf(o)}
		table[o.Group] = &witness.Reply{Records: []witness.Record{r}}
	}
	return []Table{table}
}

func TestAfterATotalLossGroupsShareTheHashSlotsInAnyOrder(t *testing.T) {
	for _, size := range [][2]int{{3, 3}, {2, 5}, {5, 2}} {
		first, inService := size[0], size[1]
		var founded []*keyspace.Ownership
		for group := inService - 1; group >= 0; group-- {
			h := Take("", first, inService, recorded(founded...)).HoldingsFor(group, nil)
			founded = append(founded, h.Ownership("", first, group))
		}
		c := Take("", first, inService, recorded(founded...))
		if err := c.Check(); err != nil || len(c.Map.Balance(inService)) > 0 {
			t.Errorf("%d groups that began as %d have %v: %v", inService, first, c.Map.Ranges(), err)
		}
	}
}

func TestALostGroupInheritsWhatOnlyARetiredOneIsKnownToHave(t *testing.T) {
	stayed := keyspace.FirstOwnership(3, 0)
	heir := Take("", 3, 2, recorded(stayed)).HoldingsFor(1, nil).Ownership("", 3, 1)
	if err := Take("", 3, 2, recorded(stayed, heir)).Check(); err != nil {
		t.Error(err)
	}
}

// Both had lost their records, and group 0 was recovered alone, from before its move.
func TestALogYieldsToAWholeRecordAtAnyEpoch(t *testing.T) {
	recovered := keyspace.FirstOwnership(2, 0)
	log := witness.HoldingsOf(&keyspace.Ownership{Group: 1, Map: keyspace.Even(2).With(keyspace.Range{Last: 99, Group: 1, Epoch: 1})})
	later := Take("", 2, 2, recorded(recovered)).HoldingsFor(1, map[int]*witness.Holdings{1: log}).Ownership("", 2, 1)
	if err := Take("", 2, 2, recorded(recovered, later)).Check(); err != nil {
		t.Error(err)
	}
}

// BenchmarkCensus is of 500 groups that began as 400, each of which knows the whole map.
func BenchmarkCensus(b *testing.B) {
	m := keyspace.Even(400)
	m = m.After(m.Balance(500))
	var groups []*keyspace.Ownership
	for group := range m.Groups() {
		groups = append(groups, &keyspace.Ownership{Group: group, Map: m})
	}
	tables := recorded(groups...)
	for b.Loop() {
		if err := Take("", 400, 500, tables).Check(); err != nil {
			b.Fatal(err)
		}
	}
}
