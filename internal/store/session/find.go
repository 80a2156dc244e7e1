package session

import (
	"bytes"

	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/filter"
	"example.com/muster/internal/store/keyspace"
)

// Searches. Both take Key (a prefix) Owner Value (from AppendFilter) Cursor Limit, and Keys as Scan does -> Cursor Page.
// With a Limit of zero they count: -> Cursor N.
const (
	Find Kind = 73
	// FindInHashSlot is for a prefix that has a hash tag. It needs no anchor.
	FindInHashSlot Kind = 74
)

// WithValues makes a search give its sessions' values.
const WithValues Flags = 1 << 14

// AppendFilter appends the words of a filter, which [filter.Parse] has accepted.
func AppendFilter(buf []byte, words [][]byte) []byte {
	for _, word := range words {
		buf = binfmt.AppendBytes(buf, word)
	}
	return buf
}

// A search is the page of a listing that is being filled. A store has one, whose memory it reuses.
type search struct {
	candidates
	where filter.Filter
	text  [][]byte
	tags  []filter.Tag
}

// begin takes the filter of a Find, or makes one of the tags of a Scan.
func (q *search) begin(t *table, op *Op, from row) {
	q.where, q.text = q.where[:0], q.text[:0]
	if op.Kind == Scan && len(op.Labels) > 0 {
		q.where = append(q.where, filter.Node{Operator: filter.And})
		for l := range op.Labels.All() {
			q.where = append(q.where, filter.Node{Operator: filter.Equal, Name: l.Name, Value: l.Value, End: len(q.where) + 1})
		}
		q.where[0].End = len(q.where)
	} else if op.Kind != Scan && len(op.Value) > 0 {
		for d := newDecoder(op.Value); d.More(); {
			q.text = append(q.text, d.Bytes())
		}
		var err error
		q.where, _, err = filter.Parse(q.where, q.text)
		if err != nil {
			panic("session: a search has a filter that was not checked: " + err.Error())
		}
	}
	if len(q.where) > 0 || len(op.Key) > 0 {
		t.buildIndex(postingsPerSearch / op.pageDivisor())
	}
	q.plan(t, op, q.where, from)
}

// effort returns how many bytes it may take to compare a record with each operator, and with each byte of a pattern.
func (q *search) effort(r *record, op *Op) int {
	effort := len(q.where) * (len(r.labels) + 1)
	if op.Flags&WithValue != 0 {
		effort += len(op.Value) * len(r.key)
	}
	return effort
}

// matches reports whether a record has the search's prefix and passes its filter.
func (q *search) matches(r *record, op *Op) bool {
	if has := bytes.HasPrefix(r.key, op.Key); !has || len(q.where) == 0 {
		return has
	}
	q.tags = q.tags[:0]
	for l := range r.labels.All() {
		if l.Kind == Tag {
			q.tags = append(q.tags, filter.Tag{Name: l.Name, Value: l.Value})
		}
	}
	return q.where.Matches(r.key, q.tags)
}

// findInHashSlot has no anchor to show that its hash slot has moved, and its sessions are in other rows.
// So its cursor carries the hash slot's epoch, where that of a plain SCAN has the count of moves.
func (s *Store) findInHashSlot(op *Op, res *Result) Status {
	var epoch uint64
	if o := s.moves.ownership; o != nil {
		epoch = uint64(o.Map.Epoch(keyspace.HashSlot(op.Key)))
	}
	return s.scanWhile(epoch, &s.sessions, op, res)
}
