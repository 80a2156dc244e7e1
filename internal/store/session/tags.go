package session

import (
	"bytes"
	"slices"

	"example.com/muster/internal/store/keyspace"
)

// A session has one Tag label for each value of a tag.

// AddTag, in a write, gives a tag one more value. It takes effect after the write's Tag and Untag labels.
const AddTag LabelKind = 5

// SearchLevel is the feature level of AddTag, of lookups, and of the writes in put.go.
const SearchLevel = 5

const (
	// MaxValues bounds a session's aliases, its lookups and the values of its tags together.
	MaxValues = 128
	// maxLabelBytes bounds their names and values.
	maxLabelBytes = 2 * MaxLabels * MaxKey
	// MaxLabelChanges is enough for one write to replace them all.
	MaxLabelChanges = MaxValues + MaxLabels
)

// The weight of finding the postings of one value, and of changing them. KeyWeight covers fewValues.
const valueWeight, fewValues = 768, 8

// valuesWeight is for editing the labels of a session that has these, or for adding it to the index or removing it.
func valuesWeight(ls Labels) int {
	const shortestLabel = 6
	if len(ls) > fewValues*shortestLabel {
		values := 0
		for l := range ls.All() {
			if l.Kind == Tag || l.Kind == AddTag {
				values++
			}
		}
		if values > fewValues {
			return values * valueWeight
		}
	}
	return 0
}

// indexingWork is valuesWeight for a record that an entry expires, moves or changes unasked. Earlier logs replay without it.
func (s *Store) indexingWork(encoded []byte) int {
	if s.level < SearchLevel {
		return 0
	}
	return valuesWeight(labelsOf(encoded))
}

// withValues appends the values that a write adds, unless the labels have them.
func (ls Labels) withValues(changes Labels) Labels {
	for l := range changes.All() {
		if value := (Label{Kind: Tag, Name: l.Name, Value: l.Value}); l.Kind == AddTag && !ls.Has(value) {
			ls = ls.Append(value)
		}
	}
	return ls
}

// withinLimits reports whether a session may have these tags and aliases.
func (ls Labels) withinLimits() bool {
	if ls.Count(Tag)+ls.Count(Alias) <= MaxLabels {
		return true
	}
	names, aliases, values, size := make([][]byte, 0, MaxLabels+1), 0, 0, 0
	for l := range ls.All() {
		switch {
		case l.Kind != Tag && l.Kind != Alias:
			continue
		case l.Kind == Alias && !l.isLookup():
			aliases++
		case l.Kind == Tag && !slices.ContainsFunc(names, func(name []byte) bool { return bytes.Equal(name, l.Name) }):
			names = append(names, l.Name)
		}
		values, size = values+1, size+len(l.Name)+len(l.Value)
		if len(names)+aliases > MaxLabels || values > MaxValues || size > maxLabelBytes {
			return false
		}
	}
	return true
}

// needSearchLevel reports whether a build below SearchLevel would refuse a write with these labels, or apply it differently.
func (ls Labels) needSearchLevel() bool {
	count := 0
	for l := range ls.All() {
		count++
		if l.Kind == AddTag || count > 2*MaxLabels {
			return true
		}
	}
	return false
}

// needsSearchLevel reports whether the item is a session whose labels an older build would edit differently.
func (it *parcelItem) needsSearchLevel() bool {
	if it.kind != itemSession {
		return false
	}
	ls := labelsOf(it.bytes)
	return ls.Count(Tag)+ls.Count(Alias) > MaxLabels || bytes.Contains(ls, []byte(keyspace.LookupMark))
}
