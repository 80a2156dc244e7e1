package witness

import (
	"encoding/binary"
	"slices"
)

// InDoubt returns the table of a witness that may have lost writes, but probably has not. It is what [NewTable] returns,
// plus each record that was in use, *in doubt*: no era owns it, and its list names a partner that never existed.
// So it gives no receipt and is in no whole set, like any survivor of a lost record. An operator's recovery
// may take it, and gains its tail, its ceilings and its evidence of a rollback.
func (t *Table) InDoubt(seed uint64) *Table {
	doubted := NewTable(seed)
	var nothing ID
	binary.LittleEndian.PutUint64(nothing[:], seed)
	for number, g := range t.groups {
		for _, r := range g.records {
			own := slices.IndexFunc(r.List, func(ref Ref) bool { return ref.ID == r.ID })
			if r.Closed() || !r.Noted || own < 0 {
				continue
			}
			stale := *r
			stale.Owner.ID = [8]byte(nothing[:])
			stale.List = List{r.List[own], {r.List[own].Witness, nothing}}
			stale.Version++
			into := doubted.ensure(number)
			into.records = append(into.records, &stale)
		}
	}
	return doubted
}

// IsInDoubt reports whether the record has had no note since [Table.InDoubt]. No other list names one witness twice.
func (r *Record) IsInDoubt() bool {
	return len(r.List) == MaxList && r.List[0].Witness == r.List[1].Witness
}
