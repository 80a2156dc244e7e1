package session

import "slices"

// The weight of an op is an upper estimate of what it costs a group, in time
// and in memory. One unit is one byte of a reply, which takes about a nanosecond
// to copy, encrypt and send. See journal/fairness.md.
const (
	// KeyWeight is for finding one key and for copying a small record.
	KeyWeight = 2 << 10
	// ByteWeight is for each byte of the op itself. Those of a write are sent
	// to four voters and stored by five.
	ByteWeight = 8
	// collectionWeight is for each byte of a hash or a list, which is split and joined
	// as well as copied. It allows for one whose elements are all tiny.
	collectionWeight = 4
	// pageWeight is for a page of a listing, at the bounds in read.go.
	pageWeight = 1 << 20

	// smallRecord is the greatest record that KeyWeight covers.
	smallRecord = 2 << 10
	// MaxRecord is more than the size of any record.
	MaxRecord = MaxValue + (2*MaxLabels+3)*MaxKey + maxTimerBytes
)

// An estimate says how the weight of a kind of op is worked out.
type estimate uint8

const (
	byKeys     estimate = iota // it copies the record of each of its Keys, or else of its Key
	byKeyAlone                 // likewise, but its Keys are prefixes
	byHeirs                    // it may copy the record of the heir to an alias in its Labels
	byParts                    // it checks and makes several writes
	byVerb                     // it splits a hash or a list
	byPage                     // it fills a page of a listing
	byLookup                   // it lists the keys of a lookup
)

// Weight returns the op's weight. It assumes that the op copies the whole record
// of each key that it names, either into a reply or into a new record, and asks
// recordBytes how large that record may be by the time the op runs.
func (op *Op) Weight(recordBytes func(key []byte) int) int {
	weight := ByteWeight*op.size() + labelsWeight(op.Labels)
	switch by := kinds[op.Kind].weight; {
	case by == byLookup:
		return weight + MaxLookupKeys*MaxKey
	case by == byPage && op.Flags&WithValues != 0:
		return weight + pageWeight + maxPageBytes
	case by == byPage:
		return weight + pageWeight
	case by == byVerb:
		return weight + op.verbWeight(recordBytes(op.Key))
	case by == byParts:
		grown := 0 // by earlier counters, which may share a hash
		for _, part := range op.Parts() {
			weight += KeyWeight + 2*labelsWeight(part.Labels) // it is checked, and then made
			if part.Kind == Edit {
				weight += 2 * part.verbWeight(recordBytes(part.Key)+grown)
				grown += part.growth()
			}
		}
	case by == byHeirs && len(op.Labels) > 0:
		for alias := range op.Labels.All() {
			weight += recordBytes(alias.Name) // see Growth
		}
		return weight + KeyWeight + recordBytes(op.Key)
	case by == byKeyAlone || len(op.Keys) == 0:
		return weight + KeyWeight + recordBytes(op.Key)
	}
	for i := 0; i < len(op.Keys); i += op.Kind.keyStep() {
		weight += KeyWeight + recordBytes(op.Keys[i])
	}
	return weight
}

// verbWeight is for an op on a hash or a list whose record has so many bytes, or is small.
func (op *Op) verbWeight(recordBytes int) int {
	weight := 4*KeyWeight + collectionWeight*recordBytes
	switch {
	case op.Verb() == GetFields:
		weight += min(op.Limit*max(recordBytes, smallRecord), maxFieldsReply)
	case op.Verb() == ScanFields && len(op.Value) > 0:
		weight += pageWeight
	}
	return weight
}

// Growth calls grow with how many bytes the op may add to the record that each key, or alias, leads to. It leaves
// out a small write that replaces what it names, since no number of those make a
// record much larger.
func (op *Op) Growth(grow func(name []byte, bytes int, isAlias bool)) {
	switch {
	case op.Kind == SetMany:
		for pair := range slices.Chunk(op.Keys, 2) {
			if size := len(pair[0]) + len(pair[1]); size > smallRecord {
				grow(pair[0], size, false)
			}
		}
	case op.Kind == Atomic:
		for _, part := range op.Parts() {
			if size := part.growth(); size > 0 {
				grow(part.Key, size, false)
			}
			for l := range part.Labels.All() {
				if l.Inherited {
					grow(l.Name, MaxRecord, true) // nobody can tell yet which record a Get for the alias will find
				}
			}
		}
	case !op.Kind.Writes() || len(op.Keys) > 0:
	default:
		if size := op.growth(); size > 0 {
			grow(op.Key, size, false)
		}
	}
}

// growth is Growth for a write to one key.
func (op *Op) growth() int {
	switch { // however small, additions to a value add up
	case op.Kind == Edit && op.Verb() == IncrementField:
		return len(op.Value) + lengthBytes + longestInteger
	case op.Kind == Patch:
		return op.size() + op.Labels.Count(AddTag)*valueWeight
	case op.Kind == Edit && !op.OnlyRemoves():
		return len(op.Value)
	}
	if size := op.size() + valuesWeight(op.Labels); size > smallRecord || len(op.Labels) > 0 && op.Kind != Create {
		return size
	}
	return 0
}

func (op *Op) size() int {
	size := len(op.Key) + len(op.Value) + len(op.Owner) + len(op.IfOwner) + len(op.ID) + len(op.Labels)
	for _, key := range op.Keys {
		size += len(key)
	}
	return size
}

// labelsWeight is for comparing each of an op's labels with its others, and
// with those of the session.
func labelsWeight(labels Labels) int {
	comparison, n := 16, 0
	for l := range labels.All() {
		n++
		if l.Kind == AddTag {
			comparison = 48 // it takes another pass, over more labels
		}
	}
	return comparison * n * (n + MaxLabels)
}

// RecordBytes returns the size of a session's record with the weight of its tags, or zero if it is small or
// absent. It is free in a store that has only ever held small records.
func (s *Store) RecordBytes(key []byte) int {
	if !s.sessions.heldLarge && !s.sessions.heldManyTags {
		return 0
	}
	if p, ok := s.sessions.find(key); ok {
		if size := len(s.sessions.at(p)) + valuesWeight(labelsOf(s.sessions.at(p))); size > smallRecord {
			return size
		}
	}
	return 0
}

// RecordBound returns a size that RecordBytes exceeds for no key.
func (s *Store) RecordBound() int {
	switch t := &s.sessions; {
	case t.heldManyTags:
		return t.largest + MaxValues*valueWeight
	case t.heldLarge:
		return t.largest
	}
	return 0
}

// HiddenWork returns the weight of the work that writes have done on this store
// and that their size in the log does not show: rewriting large records, and
// editing labels. Replaying the log does that work again.
func (s *Store) HiddenWork() int64 { return s.hiddenWork }

// ReplayWork returns the weight of all the work that writes have done on this store: HiddenWork, and storing each record.
func (s *Store) ReplayWork() int64 { return s.hiddenWork + s.recordWork }
