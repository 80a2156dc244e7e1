package session

import (
	"cmp"
	"time"

	"example.com/muster/internal/store/writeid"
)

// A client may begin to repeat a write for one window after it first sent it. The reply is remembered for that
// and [writeid.AttemptLifetime] more, in log time, which never runs faster than real time. An attempt that
// comes later is refused: by its ID's birth (horizon.go), or if that is undated, by its connection's deadline.
// That sum is one of an entry's [Terms].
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

func isDefault(window time.Duration) bool { return window == 0 || window == DefaultIDWindow }

// replyDeadline returns the until of a reply that is remembered from now on. Replies
// must expire in the order in which they came, even just after the window has shrunk.
func (s *Store) replyDeadline() uint32 {
	until := uint32((s.now+cmp.Or(s.terms.IDWindow, DefaultIDWindow)+idWindowSlack)/time.Second + 1)
	if rs := &s.replies; rs.len > 0 {
		return max(until, rs.at(rs.len-1).until)
	}
	return until
}
