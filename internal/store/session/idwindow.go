package session

import (
	"cmp"
	"time"
)

// The reply to a write with an ID is remembered for a window of log time. The window is a
// setting of each voter, and replicas must agree. So the leader states its own at the start
// of every entry, and that alone applies to the entry. Snapshots need not hold it.
const (
	// DefaultIDWindow applies to an entry that states none.
	DefaultIDWindow = 2 * time.Minute
	// idWindowSlack is added to what clients are promised.
	idWindowSlack = 5 * time.Second
	// ReplyWindow is how long a reply is remembered by default.
	ReplyWindow = DefaultIDWindow + idWindowSlack
)

// AppendIDWindow appends what must come before an entry's writes. That is nothing
// for the default or for zero, so that the first release can read such entries.
func AppendIDWindow(buf []byte, window time.Duration) []byte {
	if isDefault(window) {
		return buf
	}
	return appendOp(buf, &Op{Kind: Remember, TTL: window})
}

// CutIDWindow undoes AppendIDWindow. The window is zero if none is stated.
func CutIDWindow(data []byte) (window time.Duration, writes []byte) {
	op, writes := cutOp(data, Remember)
	return op.TTL, writes
}

// SetIDWindow gives the store the window of the next entry. Call it before Advance.
func (s *Store) SetIDWindow(window time.Duration) { s.idWindow = window }

// IDWindowLevel returns the feature level that an entry with this window needs.
func IDWindowLevel(window time.Duration) int {
	if isDefault(window) {
		return 0
	}
	return (&Op{Kind: Remember}).Level()
}

func isDefault(window time.Duration) bool { return window == 0 || window == DefaultIDWindow }

// replyDeadline returns the until of a reply that is remembered from now on. Replies
// must expire in the order in which they came, even just after the window has shrunk.
func (s *Store) replyDeadline() uint32 {
	until := uint32((s.now+cmp.Or(s.idWindow, DefaultIDWindow)+idWindowSlack)/time.Second + 1)
	if rs := &s.replies; rs.len > 0 {
		return max(until, rs.at(rs.len-1).until)
	}
	return until
}
