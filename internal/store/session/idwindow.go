package session

import (
	"cmp"
	"time"

	"example.com/muster/internal/store/writeid"
)

// A client may begin to repeat a write for one window after it first sent it. The reply is remembered for that
// and [writeid.AttemptLifetime] more, in log time, which never runs faster than real time. An attempt that
// comes later is refused: by its ID's birth (horizon.go), or if that is undated, by its connection's deadline.
//
// The window is a setting of each voter, and replicas must agree. So the leader states that sum at the
// start of every entry, and that alone applies to the entry. Snapshots need not hold it.
const (
	// DefaultIDWindow is the window unless one is set. It also stands for the sum in an entry that states none.
	DefaultIDWindow = writeid.DefaultWindow
	// idWindowSlack is added to what an entry states. It covers a stall of the whole group.
	idWindowSlack = 5 * time.Second
	// ReplyWindow is how long a reply is remembered if its entry states nothing.
	ReplyWindow = DefaultIDWindow + idWindowSlack
)

// IDMemory returns what a leader's entries must state, given its window. Zero means the default window.
func IDMemory(window time.Duration) time.Duration {
	window = cmp.Or(window, DefaultIDWindow)
	return window + writeid.AttemptLifetime(window)
}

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
