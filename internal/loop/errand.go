package loop

import (
	"os"
	"sync/atomic"
	"time"
)

const (
	// patience is how long the loop may be away on an errand before another
	// goroutine takes over.
	patience = 5 * time.Millisecond
	// The loop runs errands itself only while they are this quick on average,
	// and it has this little work of its own between one and the next. With
	// more, it gains by doing that work while another thread waits.
	quickErrand = 3 * time.Millisecond
	littleWork  = 750 * time.Microsecond
	// errandMemory is roughly how many errands those averages cover.
	errandMemory = 8
)

// An errand is a blocking call that is usually over in a moment, such as the
// sync of a log. Handing it to another thread and back costs as much as the
// call, so the loop runs it between two turns. But any sync can take seconds,
// and the loop must not: so a standby goroutine waits on a timer, and if that
// fires first, the standby becomes the loop. The goroutine that was the loop
// posts its result when it gets one, and ends.
type errand struct {
	run  func() error
	done func(took time.Duration, err error)
}

type errands struct {
	next    errand // to run after this turn; zero if none
	standby *standby

	typical     time.Duration // the length of an errand
	typicalWork time.Duration // the loop's own work between two
	work        time.Duration // since the last one began

	// away holds a new odd number during each errand. Whoever makes it even
	// owns the loop.
	away atomic.Uint64
}

// A standby is a timerfd that a goroutine can wait on. Setting a Go timer
// would wake another thread each time.
type standby struct {
	*os.File
	fd int
}

func newStandby() (*standby, error) {
	fd, err := newTimer()
	return &standby{os.NewFile(uintptr(fd), "standby"), fd}, err
}

// Errand calls run once this turn's output has been written, and then done on
// the loop. Run may overlap later turns, so it must not touch their state.
func (l *Loop) Errand(run func() error, done func(took time.Duration, err error)) {
	e, es := errand{run, done}, &l.errands
	es.typicalWork, es.work = blend(es.typicalWork, min(es.work, 2*littleWork)), 0
	if es.next.run == nil && es.typical <= quickErrand && es.typicalWork <= littleWork {
		es.next = e
		return
	}
	go func() { l.Post(l.perform(e)) }()
}

// blend moves an average toward a sample. Callers cap their samples, so that
// one hiccup changes no decision.
func blend(average, sample time.Duration) time.Duration {
	return average + (sample-average)/errandMemory
}

// perform runs e, and returns what remains to be done on the loop.
func (l *Loop) perform(e errand) (finish func()) {
	start := l.Now()
	err := e.run()
	took := l.Now() - start
	return func() {
		l.errands.typical = blend(l.errands.typical, min(took, 2*quickErrand))
		e.done(took, err)
	}
}

// runErrand runs this turn's errand, if there is one, and reports whether the
// calling goroutine is still the loop.
func (l *Loop) runErrand() bool {
	es := &l.errands
	e := es.next
	if e.run == nil {
		return true
	}
	es.next = errand{}
	l.poller.beforeBlockingCall(l.Now())
	setTimer(es.standby.fd, patience, patience)
	ticket := es.away.Add(1)
	finish := l.perform(e)
	if !es.away.CompareAndSwap(ticket, ticket+1) {
		l.Post(finish)
		return false
	}
	setTimer(es.standby.fd, 0, 0)
	l.later(finish)
	return true
}

// standBy takes the loop over from each errand that overstays, until Run ends.
func (l *Loop) standBy() {
	es := &l.errands
	for count := make([]byte, 8); ; {
		if _, err := es.standby.Read(count); err != nil {
			return
		}
		if ticket := es.away.Load(); ticket%2 == 1 && es.away.CompareAndSwap(ticket, ticket+1) {
			setTimer(es.standby.fd, 0, 0)
			go l.takeTurns()
		}
	}
}
