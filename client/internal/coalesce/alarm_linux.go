package coalesce

import (
	"math"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// An Alarm is a timer that is cheap to set and to stop, and that wakes no thread in a busy process.
// Go's own may be a millisecond late in an idle one.
type Alarm struct {
	at     atomic.Int64 // a reading of clock, or zero if it is stopped
	wake   chan<- struct{}
	listed bool // Poller.turnMu guards this and wake
}

var epoch = time.Now()

func clock() time.Duration { return time.Since(epoch) }

const never = time.Duration(math.MaxInt64)

// WakeAfter sets an alarm, which will signal c in the first turn after d has passed.
func (p *Poller) WakeAfter(a *Alarm, d time.Duration, c chan<- struct{}) {
	at := clock() + d
	p.turnMu.Lock()
	defer p.turnMu.Unlock()
	a.at.Store(int64(at))
	if !a.listed {
		a.listed, a.wake, p.alarms = true, c, append(p.alarms, a)
	}
	if !p.pausing.Load() {
		p.turnBy(at)
	}
}

// Stop may be too late to prevent the signal.
func (a *Alarm) Stop() { a.at.Store(0) }

// ring signals for the alarms that are due, and returns when the next is. p.turnMu must be held.
func (p *Poller) ring(now time.Duration) (next time.Duration) {
	next, kept := never, p.alarms[:0]
	for _, a := range p.alarms {
		at := time.Duration(a.at.Load())
		a.listed = at > now
		if a.listed {
			next, kept = min(next, at), append(kept, a)
		} else if at != 0 {
			signal(a.wake)
		}
	}
	clear(p.alarms[len(kept):])
	p.alarms = kept
	return next
}

// turnBy has a turn begin at a time, unless the timer is set for an earlier one. p.turnMu must be held.
func (p *Poller) turnBy(at time.Duration) {
	if at < p.timerAt && p.timer >= 0 {
		p.timerAt = at
		spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(at-clock(), 1)))}
		unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timer), 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
	}
}
