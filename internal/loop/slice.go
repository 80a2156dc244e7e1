package loop

import (
	"time"

	"golang.org/x/sys/unix"
)

// shortSlice is longer than a usual turn, and well below Linux's default of 1.4 to 3 ms.
const shortSlice = 300 * time.Microsecond

// A slice asks Linux for a short time slice for the thread that runs a busy loop.
//
// A thread that wakes must usually wait until the running one has used up its slice. A round
// is a dozen such wake-ups in a row, and the running thread may be a neighbour that is replaying
// its log. Since Linux 6.12 a thread with a shorter slice runs at once. It gets no larger share of
// the processor, so this needs no privilege. Earlier kernels ignore the request.
type slice struct {
	thread int // that has the short slice, or 0
}

// follow moves the short slice to the calling thread, or ends it. The runtime seldom moves a busy loop.
func (s *slice) follow(busy bool) {
	thread := 0
	if busy {
		thread = unix.Gettid()
	}
	if thread != s.thread {
		setSlice(s.thread, 0)
		setSlice(thread, shortSlice)
		s.thread = thread
	}
}

// setSlice takes zero for the default. It leaves alone a policy or priority that an operator has chosen.
func setSlice(thread int, length time.Duration) {
	if thread == 0 {
		return
	}
	if attr, err := unix.SchedGetAttr(thread, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
		attr.Runtime = uint64(length)
		_ = unix.SchedSetAttr(thread, attr, 0) // if it is refused, the loop is only slower
	}
}
