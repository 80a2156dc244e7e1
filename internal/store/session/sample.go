package session

import "iter"

// Sample yields the keys of about so many records, evenly spread over the store, and their sizes.
// Each offset gives other records.
func (s *Store) Sample(count, offset int) iter.Seq2[[]byte, int] {
	return func(yield func([]byte, int) bool) {
		t := &s.sessions
		step := t.len()/count | 1
		for p := row(offset % step); int(p/pageSize) < len(t.pages); p += row(step) {
			if t.pages[p/pageSize].cells != nil && t.cell(p).len > 0 && !yield(keyOf(t.at(p)), len(t.at(p))) {
				return
			}
		}
	}
}
