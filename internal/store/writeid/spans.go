package writeid

import (
	"cmp"
	"slices"
	"time"
)

// A Span is the births from First to Last.
type Span struct {
	First Birth `json:"first"`
	Last  Birth `json:"last"`
}

// UpTo returns the span of a birth and all earlier ones.
func UpTo(last Birth) Span { return Span{0, min(max(last, 0), LastBirth)} }

// Valid reports whether a span from outside can be stored.
func (s Span) Valid() bool { return 0 <= s.First && s.First <= s.Last && s.Last <= LastBirth }

// leastGap is the shortest gap that is worth keeping between two spans. It is less than any group remembers an ID.
const leastGap = 30 * time.Second

// Near reports whether two spans are better kept as one.
func (s Span) Near(other Span) bool {
	return s.First <= other.Last.Add(leastGap) && other.First <= s.Last.Add(leastGap)
}

// Join returns the least span that covers both.
func (s Span) Join(other Span) Span { return Span{min(s.First, other.First), max(s.Last, other.Last)} }

// Spans is a set of births that takes bounded memory, and errs toward too many. They are in order, and no two are near.
type Spans []Span

// MaxSpans bounds the length of a Spans.
const MaxSpans = 16

// Has reports whether a birth is in the set.
func (ss Spans) Has(b Birth) bool {
	for i := len(ss) - 1; i >= 0 && b <= ss[i].Last; i-- {
		if b >= ss[i].First {
			return true
		}
	}
	return false
}

// Add puts a span's births into the set.
func (ss *Spans) Add(s Span) {
	for _, other := range *ss {
		if other.Near(s) {
			s = s.Join(other)
		}
	}
	all := append(slices.DeleteFunc(*ss, s.Near), s)
	slices.SortFunc(all, func(a, b Span) int { return cmp.Compare(a.First, b.First) })
	*ss = all.bounded()
}

// bounded closes gaps until MaxSpans are left.
func (ss Spans) bounded() Spans {
	for len(ss) > MaxSpans {
		i := ss.leastUsefulGap()
		ss[i].Last = ss[i+1].Last
		ss = slices.Delete(ss, i+1, i+2)
	}
	return ss
}

// leastUsefulGap returns the span after which comes the gap that is shortest for its age. The gap that
// matters is the one that clocks leave when they jump ahead, since they return to it once they are corrected.
func (ss Spans) leastUsefulGap() (least int) {
	use := func(i int) float64 { return float64(ss[i+1].First-ss[i].Last) / float64(ss[len(ss)-1].Last-ss[i].Last) }
	for i := range len(ss) - 1 {
		if use(i) < use(least) {
			least = i
		}
	}
	return least
}
