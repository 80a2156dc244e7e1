package keyspace

import "slices"

// A Descent says which writes a copy of some hash slots includes. The zero Descent proves nothing.
type Descent struct {
	// Log is the eras of the log that has the copy.
	Log Lineage `json:"log,omitempty"`
	// Arrivals are what the hash slots that have moved to its group included when they came.
	Arrivals []Arrival `json:"arrivals,omitempty"`
}

// An Arrival is some hash slots that came with one lineage.
type Arrival struct {
	HashSlots []Range `json:"hash_slots"`
	Before    Lineage `json:"before"`
}

// Continues reports whether a lineage provably passes through the last entry of a log. Two trials of one disk can
// have the same eras, terms and indexes, so a founding without an ID proves nothing.
func (l Lineage) Continues(log Lineage) bool {
	if len(log) == 0 {
		return false
	}
	end := log[len(log)-1]
	return end.Founding != [8]byte{} && slices.ContainsFunc(l, func(s Span) bool {
		// Within an era, a later term has every entry that an earlier one committed.
		return s.sameEra(end) && s.Founding == end.Founding && (s.LastTerm > end.LastTerm || s.LastTerm == end.LastTerm && s.Last >= end.Last)
	})
}

// Contains reports whether a copy of a hash slot provably has every committed write that another log had for it.
func (d Descent) Contains(hashSlot int, log Lineage) bool {
	return d.Log.Continues(log) ||
		slices.ContainsFunc(d.Arrivals, func(a Arrival) bool { return Contains(a.HashSlots, hashSlot) && a.Before.Continues(log) })
}
