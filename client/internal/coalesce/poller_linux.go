package coalesce

import (
	"cmp"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const maxEvents = 1024

// Poller serves connections in turns.
//
// Its goroutine sleeps in Go's network poller, on the epoll set alarm. That holds a timer,
// and the set of sockets, which is armed only when there is to be no pause.
type Poller struct {
	// pause is given the number of wake-ups in a turn, and returns the pause after it.
	pause func(wakeUps int) time.Duration

	sockets, timer int
	alarm          *os.File
	alarmFD        int
	short          []*reader // those that it reads itself in this turn

	turnMu  sync.Mutex
	pausing atomic.Bool       // changes only under both mutexes
	writers int               // woken, or waiting to be, since the last turn
	waiting []chan<- struct{} // for the end of the pause
	alarms  []*Alarm
	timerAt time.Duration // when the timer goes off, or never

	mu       sync.Mutex      // is taken before turnMu
	conns    map[int32]*conn // by descriptor
	events   []unix.EpollEvent
	found    int // connections that were ready, since the last turn
	lookedAt atomic.Int64
	offers   []offer

	stopped chan struct{}
	close   sync.Once
}

// New starts a Poller.
func New() (*Poller, error) {
	m := new(meter)
	return newPoller(func(wakeUps int) time.Duration { return m.pause(clock(), wakeUps) })
}

func newPoller(pause func(wakeUps int) time.Duration) (*Poller, error) {
	p := &Poller{pause: pause, conns: map[int32]*conn{}, stopped: make(chan struct{}), timerAt: never}
	p.events = make([]unix.EpollEvent, maxEvents)
	var errs [3]error
	p.sockets, errs[0] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.alarmFD, errs[1] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	p.timer, errs[2] = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err := cmp.Or(cmp.Or(errs[:]...),
		unix.SetNonblock(p.alarmFD, true),
		unix.EpollCtl(p.alarmFD, unix.EPOLL_CTL_ADD, p.timer, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET}),
		unix.EpollCtl(p.alarmFD, unix.EPOLL_CTL_ADD, p.sockets, &unix.EpollEvent{Events: unix.EPOLLONESHOT}),
	); err != nil {
		for _, fd := range []int{p.sockets, p.alarmFD, p.timer} {
			unix.Close(fd)
		}
		return nil, fmt.Errorf("making a poller: %w: check the limit on open files", err)
	}
	p.alarm = os.NewFile(uintptr(p.alarmFD), "epoll")
	raw, _ := p.alarm.SyscallConn() // fails only for a nil file
	go p.run(raw)
	return p, nil
}

// Close stops the Poller. Its connections must have been closed.
func (p *Poller) Close() {
	p.close.Do(func() {
		p.alarm.Close()
		<-p.stopped
		p.mu.Lock()
		defer p.mu.Unlock()
		p.turnMu.Lock()
		defer p.turnMu.Unlock()
		p.endPause(false)
		unix.Close(p.sockets)
		unix.Close(p.timer)
		p.timer = -1
	})
}

// WakeInTurn sends to c when it is time to write, unless c is then full.
func (p *Poller) WakeInTurn(c chan<- struct{}) {
	p.turnMu.Lock()
	defer p.turnMu.Unlock()
	p.writers++
	if p.pausing.Load() {
		p.waiting = append(p.waiting, c)
	} else {
		signal(c)
	}
}

// MayWrite reports whether it is time to write now. If so it counts that, as WakeInTurn does.
func (p *Poller) MayWrite() bool {
	p.turnMu.Lock()
	defer p.turnMu.Unlock()
	if p.pausing.Load() {
		return false
	}
	p.writers++
	return true
}

func (p *Poller) run(alarm syscall.RawConn) {
	defer close(p.stopped)
	events := make([]unix.EpollEvent, 2)
	armed := false
	// The function returns false to sleep until alarm is ready again, which it does until Close.
	alarm.Read(func(uintptr) bool {
		if armed && poll(p.alarmFD, events) == 0 {
			return false
		}
		p.turn()
		for _, r := range p.short {
			r.readOrWake(nil, shortRead)
		}
		clear(p.short)
		p.short = p.short[:0]
		armed = true
		return false
	})
}

func (p *Poller) turn() {
	p.mu.Lock()
	defer p.mu.Unlock()
	now := clock()
	p.look(now)
	p.arm(now, p.takeBack(now))
}

// look wakes the goroutines that wait for connections which can now be read or written, and offers
// the input of those that are served. p.mu must be held.
func (p *Poller) look(now time.Duration) {
	p.lookedAt.Store(int64(now))
	for n := len(p.events); n == len(p.events); {
		n = poll(p.sockets, p.events)
		p.found += n
		for _, e := range p.events[:n] {
			if c := p.conns[e.Fd]; c != nil {
				if r := c.ready(e.Events); r != nil {
					p.offer(r, now)
				}
			}
		}
	}
}

func (p *Poller) schedule(r *reader) {
	if r.heavy.Load() || len(p.short) == shortReadsInTurn {
		signal(r.turn)
	} else {
		p.short = append(p.short, r)
	}
}

// arm lets the waiting writers go, and sets what begins the next turn: the end of a pause, or
// else any socket, the next alarm or the end of the next offer. p.mu must be held.
func (p *Poller) arm(now, nextOffer time.Duration) {
	p.turnMu.Lock()
	defer p.turnMu.Unlock()
	pause := p.pause(p.found + p.writers)
	p.found, p.writers = 0, 0
	p.endPause(pause > 0)
	next := min(p.ring(now), nextOffer)
	if p.timerAt <= now {
		p.timerAt = never
	}
	if pause > 0 {
		p.turnBy(now + pause)
		return
	}
	p.turnBy(next)
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}
	unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(p.alarmFD), unix.EPOLL_CTL_MOD, uintptr(p.sockets),
		uintptr(unsafe.Pointer(&event)), 0, 0)
}

// endPause wakes those who waited for it, and says whether another pause begins. Both mutexes must be held.
func (p *Poller) endPause(another bool) {
	p.pausing.Store(another)
	for _, c := range p.waiting {
		signal(c)
	}
	clear(p.waiting)
	p.waiting = p.waiting[:0]
}

// poll returns how many events are ready in a set, without waiting.
//
// This and the other system calls here never block, so they are made without telling the Go
// runtime. Otherwise its monitor would hand the processor to another thread during a slow one.
func poll(set int, events []unix.EpollEvent) int {
	for {
		n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(set), uintptr(unsafe.Pointer(&events[0])),
			uintptr(len(events)), 0, 0, 0)
		if errno == 0 {
			return int(n)
		} else if errno != unix.EINTR {
			return 0
		}
	}
}
