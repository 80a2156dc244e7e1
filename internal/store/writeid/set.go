package writeid

import (
	"encoding/json"
	"errors"
	"slices"
)

// A Set is [Spans] as a plain value, which can be copied and compared, and never allocates.
type Set struct {
	n     int
	spans [MaxSpans]Span
}

// Spans returns the set's births, in its own memory.
func (s *Set) Spans() Spans { return s.spans[:s.n:s.n] }

// Add puts a span's births into the set.
func (s *Set) Add(births Span) {
	if last := &s.spans[max(s.n-1, 0)]; s.n > 0 && last.First <= births.First && last.Near(births) {
		last.Last = max(last.Last, births.Last)
		return
	}
	s.Include(&Set{1, [MaxSpans]Span{births}})
}

// Include adds the births of another set. If either set covers the other, the result is exactly that one.
func (s *Set) Include(other *Set) {
	if slices.Equal(s.Spans(), other.Spans()) {
		return
	}
	all := make(Spans, 0, 2*MaxSpans)
	for a, b := s.Spans(), other.Spans(); len(a)+len(b) > 0; a = a[1:] {
		if len(a) == 0 || len(b) > 0 && b[0].First < a[0].First {
			a, b = b, a
		}
		if n := len(all); n > 0 && all[n-1].Near(a[0]) {
			all[n-1] = all[n-1].Join(a[0])
		} else {
			all = append(all, a[0])
		}
	}
	s.n = copy(s.spans[:], all.bounded())
	clear(s.spans[s.n:])
}

func (s Set) MarshalJSON() ([]byte, error) { return json.Marshal(s.Spans()) }

func (s *Set) UnmarshalJSON(text []byte) error {
	var spans Spans
	if err := json.Unmarshal(text, &spans); err != nil {
		return err
	}
	*s = Set{}
	for _, births := range spans {
		if !births.Valid() {
			return errors.New("a span of births is out of range")
		}
		s.Add(births)
	}
	return nil
}
