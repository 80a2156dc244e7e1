package session

import (
	"bytes"
	"iter"

	"example.com/muster/internal/store/binfmt"
)

// LabelKind tells tags from aliases and, in a write, setting from removing.
type LabelKind uint8

// The kinds of label. Sessions hold only Tag, Alias, Timer and the mark of bequeathed.go.
const (
	Tag LabelKind = iota
	Alias
	Untag
	Unalias
	inheritedAlias // how an Alias that is Inherited is encoded
)

// A Timer's Value is its [Schedule], and Untimer cancels one. See timers.go.
const Timer, Untimer LabelKind = 16, 17

// A Label is a tag, which many sessions may share, or an alias: a second,
// unique key by which one session can be found.
type Label struct {
	Kind  LabelKind
	Name  []byte
	Value []byte // a tag's
	// An op that adds or revokes an alias gives the alias's hash slot and the
	// token of its reservation. See alias.go.
	Slot  uint16
	Token uint64
	// Inherited marks an alias that a session takes, or took, from another, with no token. See inherit.go.
	Inherited bool
}

// same reports whether two labels name the same tag or the same alias.
func (l Label) same(other Label) bool {
	isTag := func(k LabelKind) bool { return k == Tag || k == Untag }
	isTimer := func(k LabelKind) bool { return k == Timer || k == Untimer }
	return isTag(l.Kind) == isTag(other.Kind) && isTimer(l.Kind) == isTimer(other.Kind) && bytes.Equal(l.Name, other.Name)
}

// Labels is an encoded list of labels.
type Labels []byte

// Append returns the list with l at its end.
func (ls Labels) Append(l Label) Labels {
	if l.Inherited {
		l.Kind = inheritedAlias
	}
	ls = binfmt.AppendNumbers(ls, uint64(l.Kind), uint64(l.Slot), l.Token)
	return binfmt.AppendBytes(binfmt.AppendBytes(ls, l.Name), l.Value)
}

// All yields the labels in order.
func (ls Labels) All() iter.Seq[Label] {
	return func(yield func(Label) bool) {
		for d := newDecoder(ls); d.More(); {
			// The fields stay apart until the call. Copying a Label that has just been filled in would stall the processor.
			var kind, slot, token uint64
			var name, value []byte
			if rest := d.Rest(); isPlainLabel(rest) {
				end := 4 + int(rest[3])
				kind, name, value = uint64(rest[0]), rest[4:end:end], rest[end+1:end+1:end+1]
				d = newDecoder(rest[end+1:])
			} else {
				kind, slot, token, name, value = d.Number(), d.Number(), d.Number(), d.Bytes(), d.Bytes()
			}
			inherited := LabelKind(kind) == inheritedAlias
			if inherited {
				kind = uint64(Alias)
			}
			if d.Failed() || !yield(Label{LabelKind(kind), name, value, uint16(slot), token, inherited}) {
				return
			}
		}
	}
}

// isPlainLabel reports whether some labels begin with one that has only a kind and a short name, as a session's aliases do.
func isPlainLabel(ls []byte) bool {
	return len(ls) > 4 && ls[0]|ls[3] < 0x80 && ls[1]|ls[2] == 0 && 4+int(ls[3]) < len(ls) && ls[4+int(ls[3])] == 0
}

// Has reports whether the list holds a label of this kind, name and value.
func (ls Labels) Has(want Label) bool {
	_, found := ls.find(want)
	return found
}

func (ls Labels) find(want Label) (Label, bool) {
	for l := range ls.All() {
		if l.Kind == want.Kind && bytes.Equal(l.Name, want.Name) && bytes.Equal(l.Value, want.Value) {
			return l, true
		}
	}
	return Label{}, false
}

func (ls Labels) anyInherited() bool {
	for l := range ls.All() {
		if l.Inherited {
			return true
		}
	}
	return false
}

// withoutInheritance returns the list with no alias marked as inherited.
func (ls Labels) withoutInheritance() (plain Labels) {
	if !ls.anyInherited() {
		return ls
	}
	for l := range ls.All() {
		l.Inherited = false
		plain = plain.Append(l)
	}
	return plain
}

// Count returns the number of labels of one kind.
func (ls Labels) Count(kind LabelKind) (n int) {
	for l := range ls.All() {
		if l.Kind == kind {
			n++
		}
	}
	return n
}

// Without returns a new list that lacks the labels for which drop is true.
func (ls Labels) Without(drop func(Label) bool) (kept Labels) {
	for l := range ls.All() {
		if !drop(l) {
			kept = kept.Append(l)
		}
	}
	return kept
}

// edit appends to dst what ls becomes after the changes. Where several of
// them name one label, the last wins. An alias that is added again stays inherited, or not.
func (ls Labels) edit(dst, changes Labels) Labels {
	for l := range ls.All() {
		if changes.last(l) < 0 {
			dst = dst.Append(l)
		}
	}
	i := 0
	for l := range changes.All() {
		if (l.Kind == Tag || l.Kind == Alias || l.Kind == Timer) && changes.last(l) == i {
			if carried, found := ls.find(l); found {
				l = carried
			}
			dst = dst.Append(Label{Kind: l.Kind, Name: l.Name, Value: l.Value, Inherited: l.Inherited})
		}
		i++
	}
	return dst
}

// last returns the position of the last label that is the same as want, or -1.
func (ls Labels) last(want Label) int {
	found, i := -1, 0
	for l := range ls.All() {
		if l.Kind != AddTag && l.same(want) {
			found = i
		}
		i++
	}
	return found
}

// level returns the feature level that a store needs to hold these labels, if that is above SeventhLevel, and otherwise 0.
func (ls Labels) level() int {
	if ls.isBequeathed() {
		return BequeathedLevel
	} else if ls.hasDateOfTTL() {
		return DatedTTLsLevel
	}
	return 0
}
