package session

import "example.com/muster/internal/store/cacheline"

// Results keeps copies of results, for answers that cannot be given yet. The zero value is empty and ready for use.
//
// When one of its buffers grows, the earlier copies go on pointing into the old one.
type Results struct {
	All      []Result
	bytes    []byte
	pages    []Session
	elements [][]byte
}

// Keep appends a copy of a result.
func (rs *Results) Keep(res *Result) {
	rs.All = append(rs.All, *res)
	kept := &rs.All[len(rs.All)-1]
	rs.detach(&kept.Session)
	kept.Page, kept.Elements = copyInto(&rs.pages, kept.Page), copyInto(&rs.elements, kept.Elements)
	for i := range kept.Page {
		rs.detach(&kept.Page[i])
	}
	for i, element := range kept.Elements {
		kept.Elements[i] = copyInto(&rs.bytes, element)
	}
}

// Prefetch begins to fetch the memory of the first copies, whether or not they have been made.
func (rs *Results) Prefetch() {
	cacheline.PrefetchAll(rs.All[:min(cap(rs.All), 2)])
	cacheline.PrefetchAll(rs.bytes[:min(cap(rs.bytes), max(len(rs.bytes), 256), 1<<10)])
}

// Size returns how many bytes a copy of the result takes.
func (res *Result) Size() int {
	n := res.Session.size()
	for i := range res.Page {
		n += res.Page[i].size()
	}
	for _, element := range res.Elements {
		n += len(element)
	}
	return n
}

func (s *Session) size() int { return len(s.Key) + len(s.Value) + len(s.Owner) + len(s.Labels) }

// detach points a session at copies of its bytes.
func (rs *Results) detach(s *Session) {
	s.Key, s.Value = copyInto(&rs.bytes, s.Key), copyInto(&rs.bytes, s.Value)
	s.Owner, s.Labels = copyInto(&rs.bytes, s.Owner), copyInto(&rs.bytes, s.Labels)
}

// copyInto returns a copy of some items, which is nil only if they are. A buffer that is full is left to the earlier copies.
func copyInto[T any](buffer *[]T, items []T) []T {
	if len(items) == 0 {
		return items[:0:0]
	}
	if cap(*buffer)-len(*buffer) < len(items) {
		*buffer = make([]T, 0, max(min(2*cap(*buffer), maxResultsBuffer), len(items)))
	}
	from := len(*buffer)
	*buffer = append(*buffer, items...)
	return (*buffer)[from:len(*buffer):len(*buffer)]
}

// maxResultsBuffer is more bytes than the values of a busy round have, and maxSpareResults more than its ops.
const maxResultsBuffer, maxSpareResults = 2 << 20, 8 << 10

// Reset empties it, and keeps its memory unless that is unusually large.
func (rs *Results) Reset() {
	if cap(rs.bytes) > maxResultsBuffer || cap(rs.All)+cap(rs.pages)+cap(rs.elements) > maxSpareResults {
		*rs = Results{}
		return
	}
	clear(rs.All)
	clear(rs.pages)
	clear(rs.elements)
	*rs = Results{rs.All[:0], rs.bytes[:0], rs.pages[:0], rs.elements[:0]}
}
