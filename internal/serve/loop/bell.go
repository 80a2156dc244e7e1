package loop

import "sync/atomic"

// A bell tells the loop that another thread has left something for its work function. Unlike Post, it costs a
// system call only if the loop is asleep and wants to be woken. The low bits say what has rung since the
// loop last woke, and the same bits shifted by listening say what would wake it.
type bell struct{ atomic.Uint32 }

const rungUrgent, rungDeferrable, listening = 1, 2, 2

// Ring has the work function called, as soon as input of that urgency would.
func (l *Loop) Ring(urgency Urgency) {
	bit := uint32(rungDeferrable)
	if urgency == Urgent {
		bit = rungUrgent
	}
	if was := l.bell.Or(bit); was&bit == 0 && was&(bit<<listening) != 0 {
		l.Post(func() {})
	}
}

// listen reports whether the loop may sleep. Once it is awake, it must clear the bell.
func (b *bell) listen(urgentOnly bool) bool {
	bits := uint32(rungUrgent | rungDeferrable)
	if urgentOnly {
		bits = rungUrgent
	}
	return b.Or(bits<<listening)&bits == 0
}
