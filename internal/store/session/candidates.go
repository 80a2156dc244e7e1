package session

import (
	"slices"

	"github.com/zeebo/xxh3"

	"example.com/muster/internal/store/filter"
	"example.com/muster/internal/store/keyspace"
)

// candidates are the rows that one page of a search must look at. They come in order of row, and not of value,
// so no update can move a matching session behind the cursor. They include every row that matches.
type candidates struct {
	table  *table
	filter filter.Filter
	nodes  []source // one for each of the filter's
	prefix source   // for the hash tag of the search's prefix
	words  []uint64 // the memory of the sources' sets
	// The page ends at the row end, or once steps has passed maxSteps.
	end   row
	steps int
	// divisor divides each bound on the page. See smallpage.go.
	divisor int
	// blind is set if the place where the page ends must not depend on other users' sessions. See confine.
	blind bool
}

// A source gives the candidates of one comparison. The zero value gives every row.
type source struct {
	kind    sourceKind
	posting posting
	prefix  prefixHash
	// set has a bit for each row from first up to last. All later rows are candidates.
	set         rowSet
	first, last row
	// No row from the last that was asked about up to ahead is a candidate, and ahead is one if known is set.
	ahead row
	known bool
}

type sourceKind uint8

const (
	everyRow sourceKind = iota
	oneRow              // ahead
	byPosting
	byPrefix
	bySet
)

// Bounds on what one page asks of the index. Each is a fraction of a millisecond.
const (
	// A step is a look at one node of the filter, and a seek in the tree counts for seekSteps.
	maxSteps, seekSteps = 24 << 10, 8
	// A page's ranges share these: the postings that they read, and the rows that their sets cover.
	maxRangePostings, maxRangeRows = 32 << 10, 1 << 20
	// blindSeeks bounds the rows of a blind page, times its sources.
	blindSeeks = 4 << 10
)

// plan prepares for a page that begins at a row.
func (c *candidates) plan(t *table, op *Op, f filter.Filter, from row) {
	*c = candidates{table: t, filter: f, nodes: slices.Grow(c.nodes[:0], len(f))[:len(f)], words: c.words[:0], end: maxRows}
	c.divisor = op.pageDivisor()
	clear(c.nodes)
	seeks, ranges := 0, 0
	if tagged := keyspace.ThroughHashTag(op.Key); tagged != nil {
		c.prefix, seeks = source{kind: byPrefix, prefix: xxh3.Hash128(tagged)}, 1
		if len(op.Keys) > 0 && op.sees(tagged) {
			c.filter = nil // every candidate is then the user's own
			return
		}
	}
	for i, n := range f {
		switch {
		case n.Operator == filter.Equal:
			c.nodes[i], seeks = source{kind: byPosting, posting: postingOf(n.Name, n.Value)}, seeks+1
		case n.Operator == filter.Key:
			at, found := t.find(n.Value)
			c.nodes[i], seeks = source{kind: oneRow, ahead: at, known: found}, seeks+1
		case n.Operator.IsRange():
			ranges++
		}
	}
	if len(op.Keys) > 0 {
		c.confine(from, seeks)
	} else if ranges > 0 {
		c.planRanges(0, 0, from, ranges)
	}
}

// confine is for a user with prefixes. A cursor that stopped after so many candidates would tell that user whether
// others' sessions match. So the page covers a fixed run of rows, and only the user's own sessions can end it sooner.
// It reads no range from the index, since whether that succeeds depends on all sessions.
func (c *candidates) confine(from row, seeks int) {
	if seeks > 0 {
		rows := blindSeeks / (seeks + len(c.filter)/seekSteps)
		c.blind, c.end = true, min(from+row(max(rows/c.divisor, 1)), maxRows)
	} else {
		c.filter = nil
	}
}

// planRanges reads the ranges at or below a node from the index. parent is the node above.
func (c *candidates) planRanges(at, parent int, from row, ranges int) {
	f := c.filter
	if f[at].Operator.IsRange() {
		least, greatest := c.boundsOf(at, parent)
		c.nodes[at] = c.readRange(least, greatest, from, ranges)
	}
	for operand := at + 1; operand < f[at].End && f[at].Operator != filter.Not; operand = f[operand].End {
		c.planRanges(operand, at, from, ranges)
	}
}

// boundsOf returns the postings between which a range lies. Under an AND, the other ranges of its tag narrow it,
// unless a session has several values of that tag: each range may then be satisfied by another.
func (c *candidates) boundsOf(at, parent int) (least, greatest posting) {
	f := c.filter
	least, greatest = postingOf(f[at].Name, nil).nameBounds()
	first, end := at, at+1
	if f[parent].Operator == filter.And && !c.table.tags.mayRepeat(least) {
		first, end = parent+1, f[parent].End
	}
	for i := first; i < end; i = f[i].End {
		if !f[i].Operator.IsRange() || !slices.Equal(f[i].Name, f[at].Name) {
			continue
		}
		low, high := postingOf(f[i].Name, f[i].Value).valueBounds()
		if isLower := f[i].Operator <= filter.AtLeast; isLower && least.less(low) {
			least = low
		} else if !isLower && high.less(greatest) {
			greatest = high
		}
	}
	return least, greatest
}

// readRange gives up on a range that has too many postings. Its rows are then so common that looking at every row finds them soon.
func (c *candidates) readRange(least, greatest posting, from row, ranges int) source {
	words := max(min(maxRangeRows/64/ranges, len(c.table.used.words)-int(from/64)), 0)
	c.words = append(c.words, make([]uint64, words)...)
	s := source{kind: bySet, set: rowSet{words: c.words[len(c.words)-words:]}, first: from, last: from + row(64*words)}
	left := maxRangePostings / c.divisor / ranges
	c.table.tags.ascend(least, func(p posting) bool {
		if greatest.less(p) {
			return false
		}
		if s.first <= p.row() && p.row() < s.last {
			s.set.add(p.row() - s.first)
		}
		left--
		return left > 0
	})
	if left == 0 {
		return source{}
	}
	return s
}

// spent reports whether the page must end before a row.
func (c *candidates) spent(at row) bool {
	return at >= c.end || c.divisor*c.steps > maxSteps && !c.blind
}

// skip returns a row before which, beginning with from, there is no candidate. If that is from itself, it is one.
func (c *candidates) skip(from row) row {
	to := c.seek(&c.prefix, from)
	if len(c.filter) > 0 {
		to = c.skipFor(0, to)
	}
	return max(from, min(to, c.end, c.table.tags.end()))
}

func (c *candidates) skipFor(at int, from row) row {
	c.steps++
	switch f := c.filter; f[at].Operator {
	case filter.And:
		for operand := at + 1; operand < f[at].End; operand = f[operand].End {
			from = c.skipFor(operand, from)
		}
		return from
	case filter.Or:
		nearest := row(maxRows)
		for operand := at + 1; operand < f[at].End && nearest > from; operand = f[operand].End {
			nearest = min(nearest, c.skipFor(operand, from))
		}
		return nearest
	}
	return c.seek(&c.nodes[at], from)
}

// seek returns a source's first candidate at or after a row. Each call's row is at least the last one's.
func (c *candidates) seek(s *source, from row) row {
	switch {
	case s.kind == everyRow, s.kind == bySet && from >= s.last:
		return from
	case s.known && s.ahead >= from:
		return s.ahead
	}
	s.ahead, s.known = maxRows, true
	switch s.kind {
	case bySet:
		s.ahead = s.last
		if next, found := s.set.next(from - s.first); found {
			s.ahead = s.first + next
		}
	case byPrefix:
		c.steps += seekSteps
		s.ahead = c.table.tags.prefixes.next(s.prefix, from)
	case byPosting:
		c.steps += seekSteps
		c.table.tags.ascend(s.posting.at(from), func(p posting) bool {
			if p.at(0) == s.posting {
				s.ahead = p.row()
			}
			return false
		})
	}
	return s.ahead
}
