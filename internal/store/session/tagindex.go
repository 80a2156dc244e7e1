package session

import (
	"encoding/binary"
	"slices"

	"github.com/tidwall/btree"
	"github.com/zeebo/xxh3"
)

// A tagIndex says which rows of a table may have a tag. It follows from the records and is in no snapshot.
// It only narrows a search, which checks every record that it names. See journal/search.md.
//
// A session has a posting for each value of each tag. A key's place in prefixes counts as one too.
type tagIndex struct {
	tree     *btree.BTreeG[posting] // nil until the first posting
	prefixes prefixIndex
	// postings counts those of all records, whether or not they are in the tree yet.
	postings int64
	// While building, the trees have just the rows below builtTo. A store that has been loaded
	// serves at once, and each entry and each search then indexes a few more rows.
	building bool
	builtTo  row
	deferred bool      // see DeferIndexing
	old, new []posting // reused
	// repeats counts, by the first byte of a posting, those that follow another of the same name in their record.
	repeats [256]int32
}

// A posting is 32 bytes, which are compared as four numbers:
//
//	| hash of the name (3) | the value, cut or padded with zeros (22) | hash of the value (3) | row (4) |
//
// So one value's postings are in order of row, and one name's in order of value, as far as 22 bytes tell.
type posting [4]uint64

const (
	// postingBytes is a posting in a node that is half full, as nodes are when values or rows only rise.
	postingBytes = 72
	// How many postings each entry of the log, and each search, adds to an index that is being built.
	postingsPerAdvance, postingsPerSearch = 256, 2048
)

func postingOf(name, value []byte) posting {
	var b [32]byte
	be := binary.BigEndian
	be.PutUint32(b[0:], uint32(xxh3.Hash(name))<<8)
	be.PutUint32(b[25:], uint32(xxh3.Hash(value))<<8)
	copy(b[3:25], value)
	return posting{be.Uint64(b[0:]), be.Uint64(b[8:]), be.Uint64(b[16:]), be.Uint64(b[24:])}
}

func (p posting) at(r row) posting { return posting{p[0], p[1], p[2], p[3]>>32<<32 | uint64(r)} }
func (p posting) row() row         { return row(p[3]) }
func (p posting) name() uint64     { return p[0] >> 40 }

// nameBounds returns the least and the greatest posting with p's name.
func (p posting) nameBounds() (least, greatest posting) {
	const all = ^uint64(0)
	return posting{p.name() << 40}, posting{p[0] | all>>24, all, all, all}
}

// valueBounds is nameBounds for the values that begin as p's does.
func (p posting) valueBounds() (least, greatest posting) {
	const hashAndRow = 1<<56 - 1
	return posting{p[0], p[1], p[2], p[3] &^ hashAndRow}, posting{p[0], p[1], p[2], p[3] | hashAndRow}
}

func (p posting) less(q posting) bool {
	i := 0
	for i < len(p)-1 && p[i] == q[i] {
		i++
	}
	return p[i] < q[i]
}

func (p posting) compare(q posting) int { return slices.Compare(p[:], q[:]) }

// appendPostings appends those of a record, in order. The record may be nil.
func (t *table) appendPostings(postings []posting, at row, encoded []byte) []posting {
	if encoded == nil {
		return postings
	}
	for l := range labelsOf(encoded).All() {
		if l.Kind == Tag {
			postings = append(postings, postingOf(l.Name, l.Value).at(at))
		}
	}
	if len(postings) > 1 {
		slices.SortFunc(postings, posting.compare)
	}
	return postings
}

// reindex notes that a row's record changes. Either may be nil. It returns how many more postings the row has.
func (t *table) reindex(at row, old, encoded []byte) (added int32) {
	x := &t.tags
	x.old, x.new = t.appendPostings(x.old[:0], at, old), t.appendPostings(x.new[:0], at, encoded)
	either := encoded
	if either == nil {
		either = old
	}
	prefix := t.prefixOf(either)
	had, has := len(x.old)+int(bit(prefix != nil && old != nil)), len(x.new)+int(bit(prefix != nil && encoded != nil))
	x.postings += int64(has - had)
	if has > fewValues {
		t.heldManyTags = true
	}
	if at < x.end() {
		x.change(x.old, x.new)
		if prefix != nil && old == nil {
			x.prefixes.add(prefix, at)
		} else if prefix != nil && encoded == nil {
			x.prefixes.remove(prefix, at)
		}
	}
	return int32(has - had)
}

func (x *tagIndex) change(old, postings []posting) {
	if x.tree == nil && len(postings) > 0 {
		x.tree = btree.NewBTreeGOptions(posting.less, btree.Options{NoLocks: true})
	}
	for _, p := range old {
		if _, stays := slices.BinarySearchFunc(postings, p, posting.compare); !stays {
			x.tree.Delete(p)
		}
	}
	for _, p := range postings {
		if _, stays := slices.BinarySearchFunc(old, p, posting.compare); !stays {
			x.tree.Set(p)
		}
	}
	x.countRepeats(old, -1)
	x.countRepeats(postings, +1)
}

func (x *tagIndex) countRepeats(postings []posting, delta int32) {
	for i := 1; i < len(postings); i++ {
		if postings[i].name() == postings[i-1].name() {
			x.repeats[postings[i][0]>>56] += delta
		}
	}
}

// mayRepeat reports whether some row in the tree may have several values of p's tag.
func (x *tagIndex) mayRepeat(p posting) bool { return x.repeats[p[0]>>56] > 0 }

// end returns the first row that the tree does not cover.
func (x *tagIndex) end() row {
	if x.building {
		return x.builtTo
	}
	return maxRows
}

// ascend visits the postings from one on, for as long as visit returns true.
func (x *tagIndex) ascend(from posting, visit func(posting) bool) {
	if x.tree != nil {
		x.tree.Ascend(from, visit)
	}
}

// DeferIndexing says whether an index that is being built is to stay as it is. Replaying a log needs
// none, and would index and unindex each session that comes and goes. No answer depends on it.
func (s *Store) DeferIndexing(deferred bool) { s.sessions.tags.deferred = deferred }

// buildIndex adds about so many postings to an index that is being built.
func (t *table) buildIndex(postings int) {
	for x := &t.tags; x.building && !x.deferred && postings > 0; postings -= max(len(x.new), 1) {
		at, more := t.used.next(x.builtTo)
		x.building, x.builtTo = more && x.postings > 0, at+1
		if x.building {
			x.new = t.appendPostings(x.new[:0], at, t.at(at))
			x.change(nil, x.new)
			if prefix := t.prefixOf(t.at(at)); prefix != nil {
				x.prefixes.add(prefix, at)
				postings -= int(bit(len(x.new) > 0))
			}
		}
	}
}
