package keyspace

import (
	"encoding/json"
	"errors"
	"slices"

	"example.com/muster/internal/store/bounded"
)

// MaxDescentBytes bounds a [Descent] in JSON. Each hash slot can have come by itself, with a whole lineage.
const MaxDescentBytes = (HashSlots + 1) * (MaxSpans + 1) * maxSpanBytes

// maxSpanBytes is more than a span takes in JSON.
const maxSpanBytes = 220

// A Descent says which writes a copy of some hash slots includes. The zero Descent proves nothing.
type Descent struct {
	// Log is the eras of the log that has the copy.
	Log Lineage `json:"log,omitempty"`
	// Arrivals are what the hash slots that have moved to its group included when they came.
	Arrivals Arrivals `json:"arrivals,omitempty"`
}

// Arrivals have each hash slot at most once.
type Arrivals []Arrival

// UnmarshalJSON refuses a list that no store can have, before that has taken memory.
func (all *Arrivals) UnmarshalJSON(text []byte) error {
	var lists []struct {
		HashSlots json.RawMessage `json:"hash_slots"`
		Before    json.RawMessage `json:"before"`
	}
	err := bounded.DecodeList(text, HashSlots, &lists)
	*all = nil
	for left := HashSlots; err == nil && len(*all) < len(lists); {
		var a Arrival
		next := lists[len(*all)]
		err = errors.Join(bounded.DecodeList(next.HashSlots, left, &a.HashSlots), bounded.DecodeList(next.Before, MaxSpans, &a.Before))
		*all, left = append(*all, a), left-len(a.HashSlots)
	}
	return err
}

// An Arrival is some hash slots that came with one lineage.
type Arrival struct {
	HashSlots []Range `json:"hash_slots"`
	Before    Lineage `json:"before"`
}

// isLastEraOf reports whether a span is provably of the era in which a log ends. Two trials of one disk can
// have the same eras, terms and indexes, so a founding without an ID proves nothing.
func (s Span) isLastEraOf(log Lineage) bool {
	return len(log) > 0 && s.Founding != [8]byte{} && s.Founding == log[len(log)-1].Founding && s.sameEra(log[len(log)-1])
}

// HasLastEraOf reports whether a lineage provably has the era in which a log ends, though perhaps not all of it.
func (l Lineage) HasLastEraOf(log Lineage) bool {
	return slices.ContainsFunc(l, func(s Span) bool { return s.isLastEraOf(log) })
}

// Continues reports whether a lineage provably passes through the last entry of a log.
func (l Lineage) Continues(log Lineage) bool {
	return slices.ContainsFunc(l, func(s Span) bool {
		if !s.isLastEraOf(log) {
			return false
		}
		end := log[len(log)-1] // within an era, a later term has every entry that an earlier one committed
		return s.LastTerm > end.LastTerm || s.LastTerm == end.LastTerm && s.Last >= end.Last
	})
}

// Extends reports whether a lineage continues a log, and has begun no era since, as a trial would have.
func (l Lineage) Extends(log Lineage) bool { return l[max(0, len(l)-1):].Continues(log) }

// Contains reports whether a copy of a hash slot provably has every committed write that another log had for it.
func (d Descent) Contains(hashSlot int, log Lineage) bool {
	return d.Log.Continues(log) ||
		slices.ContainsFunc(d.Arrivals, func(a Arrival) bool { return Contains(a.HashSlots, hashSlot) && a.Before.Continues(log) })
}

// CameFrom reports whether a hash slot's last move was provably out of another log. Whatever that log keeps from before the move is frozen.
func (d Descent) CameFrom(hashSlot int, log Lineage) bool {
	return slices.ContainsFunc(d.Arrivals, func(a Arrival) bool { return Contains(a.HashSlots, hashSlot) && log.Continues(a.Before) })
}
