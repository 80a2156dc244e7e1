package witness

import (
	"maps"
	"slices"

	"example.com/muster/internal/store/binfmt"
)

// A snapshot of a table is a series of items, none of which is much longer than a record.
//
//	table    the first ticket
//	group    its number, how many of its records have been created or deleted
//	record   its group, the record, its pass
//	ballot   the highest that was bid, if any was
//	pledge   its group, its ballot, the holdings
const (
	itemTable = iota + 1
	itemGroup
	itemRecord
	itemBallot
	itemPledge
)

// Items returns a snapshot of the table. Equal tables give the same items.
func (t *Table) Items() [][]byte {
	items := [][]byte{binfmt.AppendNumbers(nil, itemTable, t.firstTicket)}
	if t.ballot != 0 {
		items = append(items, binfmt.AppendNumbers(nil, itemBallot, t.ballot))
	}
	for _, number := range slices.Sorted(maps.Keys(t.groups)) {
		g := t.groups[number]
		items = append(items, binfmt.AppendNumbers(nil, itemGroup, uint64(number), g.changes))
		for _, r := range g.records {
			items = append(items, append(r.append(binfmt.AppendNumbers(nil, itemRecord, uint64(number))), r.pass[:]...))
		}
		if g.pledged != nil {
			items = append(items, g.pledged.append(binfmt.AppendNumbers(nil, itemPledge, uint64(number))))
		}
	}
	return items
}

// Load adds the next of a snapshot's items to a table that began empty. It does not keep the item.
func (t *Table) Load(item []byte) error {
	d := &decoder{binfmt.NewReader(slices.Clone(item))}
	switch d.Number() {
	case itemTable:
		t.firstTicket = d.Number()
	case itemGroup:
		g := t.ensure(d.group())
		g.changes = d.Number()
	case itemRecord:
		g, record := t.ensure(d.group()), d.record()
		g.records = append(g.records, &kept{record, record.Holdings.Digest(), d.pass()})
		d.Require(len(g.records) <= MaxRecords)
	case itemBallot:
		t.ballot = d.Number()
	case itemPledge:
		g := t.ensure(d.group())
		g.pledged = d.pledged()
	default:
		return ErrMalformed
	}
	return d.end()
}
