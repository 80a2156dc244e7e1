package session

import "time"

// Terms are the settings on which the effect of an entry depends. Each voter has its own, and replicas must agree. So the
// leader states its terms at the start of every entry, and those alone apply to the entry. Snapshots need not hold them.
// Zero means the default.
type Terms struct {
	// IDWindow is from [IDMemory].
	IDWindow time.Duration
	// EventBufferMiB is the budget of selected events. It needs EventBufferLevel.
	EventBufferMiB int
}

// AppendTerms appends what must come before an entry's writes. That is nothing
// for the defaults, so that the first release can read such entries.
func AppendTerms(buf []byte, t Terms) []byte {
	if isDefault(t.IDWindow) && t.EventBufferMiB == 0 {
		return buf
	}
	return appendOp(buf, &Op{Kind: Remember, TTL: t.IDWindow, Limit: t.EventBufferMiB})
}

// CutTerms undoes AppendTerms.
func CutTerms(data []byte) (_ Terms, writes []byte) {
	op, writes := cutOp(data, Remember)
	return Terms{IDWindow: op.TTL, EventBufferMiB: op.Limit}, writes
}

// SetTerms gives the store the terms of the next entry. Call it before Advance.
func (s *Store) SetTerms(t Terms) { s.terms = t }
