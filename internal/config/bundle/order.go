package bundle

import (
	"bytes"
	"cmp"
	"slices"
)

// A Relation is how a bundle stands to one that is trusted.
type Relation int

const (
	// Foreign is another fleet's bundle, or a forgery.
	Foreign Relation = iota
	Older
	Same
	// Newer is the only relation in which a bundle replaces the trusted one.
	Newer
	// Split means that each has changes which the other lacks. A bundle with both as parents ends that.
	Split
)

// IsCurrent reports whether a bundle is the trusted one, or replaces it.
func (r Relation) IsCurrent() bool { return r == Same || r == Newer }

// Compare says how b stands to a trusted bundle.
//
// A bundle replaces only its ancestors, so that no change is lost unseen. The exception is one
// that takes a key away from an authority or an operator: a thief of that key could otherwise
// keep a split going for ever.
func (b *Bundle) Compare(trusted *Bundle) Relation {
	ours, theirs := &trusted.Trust, &b.Trust
	common := min(len(ours.Authorities), len(theirs.Authorities))
	sameKey := func(a, b Authority) bool { return bytes.Equal(a.Key, b.Key) }
	if ours.Fleet != theirs.Fleet || !slices.EqualFunc(ours.Authorities[:common], theirs.Authorities[:common], sameKey) {
		return Foreign
	}
	rank := b.rank(trusted)
	switch {
	case rank > 0:
		return Newer
	case rank < 0:
		return Older
	case b.ID() == trusted.ID():
		return Same
	case b.follows(trusted):
		return Newer
	case trusted.follows(b):
		return Older
	}
	return Split
}

// Outranks reports whether b has taken a key away since another bundle of its fleet, and so replaces it in any case.
func (b *Bundle) Outranks(other *Bundle) bool { return b.rank(other) > 0 }

func (b *Bundle) rank(other *Bundle) int {
	ours, theirs := &other.Trust, &b.Trust
	return cmp.Or(
		cmp.Compare(len(theirs.Authorities), len(ours.Authorities)),
		cmp.Compare(theirs.Revocations, ours.Revocations))
}

// follows reports whether b descends from a bundle. An operator can claim any ancestors, but
// may not go back to an earlier trust, which could have the key of a host that has been removed.
func (b *Bundle) follows(ancestor *Bundle) bool {
	return b.Includes(ancestor.ID()) && (b.Trust.Serial > ancestor.Trust.Serial || b.body.Trust == ancestor.body.Trust)
}

// Includes reports whether an ID is that of b or of an ancestor.
func (b *Bundle) Includes(id string) bool {
	return slices.ContainsFunc(b.History, func(c Change) bool { return c.ID == id })
}

// Beyond returns the changes that b has and another bundle lacks.
func (b *Bundle) Beyond(other *Bundle) []Change { return beyond(b.History, other.History) }

func beyond(changes, known []Change) []Change {
	ids := map[string]bool{}
	for _, c := range known {
		ids[c.ID] = true
	}
	return slices.DeleteFunc(slices.Clone(changes), func(c Change) bool { return ids[c.ID] })
}
