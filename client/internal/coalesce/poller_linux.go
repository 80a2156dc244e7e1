package coalesce

import (
	"cmp"
	"fmt"
	"os"
	"sync"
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
	pausing bool
	writers int               // woken, or waiting to be, since the last turn
	waiting []chan<- struct{} // for the end of the pause
	woken   []chan<- struct{} // the last turn's, whose memory the next one reuses

	mu      sync.Mutex
	conns   map[int32]*conn // by descriptor
	stopped chan struct{}
	close   sync.Once
}

// New starts a Poller.
func New() (*Poller, error) {
	m, began := new(meter), time.Now()
	return newPoller(func(wakeUps int) time.Duration { return m.pause(time.Since(began), wakeUps) })
}

func newPoller(pause func(wakeUps int) time.Duration) (*Poller, error) {
	p := &Poller{pause: pause, conns: map[int32]*conn{}, stopped: make(chan struct{})}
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
		unix.Close(p.sockets)
		unix.Close(p.timer)
	})
}

// WakeInTurn sends to c when it is time to write, unless c is then full.
func (p *Poller) WakeInTurn(c chan<- struct{}) {
	p.turnMu.Lock()
	defer p.turnMu.Unlock()
	p.writers++
	if p.pausing {
		p.waiting = append(p.waiting, c)
	} else {
		signal(c)
	}
}

func (p *Poller) run(alarm syscall.RawConn) {
	defer close(p.stopped)
	defer p.endPause(false)
	events := make([]unix.EpollEvent, maxEvents)
	armed := false
	// The function returns false to sleep until alarm is ready again, which it does until Close.
	alarm.Read(func(uintptr) bool {
		if armed && poll(p.alarmFD, events) == 0 {
			return false
		}
		p.arm(p.wakeReady(events))
		for _, r := range p.short {
			r.readOrWake()
		}
		clear(p.short)
		p.short = p.short[:0]
		armed = true
		return false
	})
}

// wakeReady wakes the goroutines whose connections can be read or written.
// It returns how many connections those are.
func (p *Poller) wakeReady(events []unix.EpollEvent) (ready int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for n := len(events); n == len(events); {
		n = poll(p.sockets, events)
		ready += n
		for _, e := range events[:n] {
			if c := p.conns[e.Fd]; c != nil {
				p.schedule(c.ready(e.Events))
			}
		}
	}
	return ready
}

func (p *Poller) schedule(r *reader) {
	switch {
	case r == nil:
	case r.heavy.Load() || len(p.short) == shortReadsInTurn:
		signal(r.turn)
	default:
		p.short = append(p.short, r)
	}
}

// arm lets the waiting writers go, and sets what begins the next turn: the timer or any socket.
func (p *Poller) arm(readers int) {
	p.turnMu.Lock()
	wakeUps := readers + p.writers
	p.writers = 0
	p.turnMu.Unlock()
	pause := p.pause(wakeUps)
	p.endPause(pause > 0)
	if pause == 0 {
		event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLONESHOT}
		unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(p.alarmFD), unix.EPOLL_CTL_MOD, uintptr(p.sockets),
			uintptr(unsafe.Pointer(&event)), 0, 0)
		return
	}
	spec := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(pause))}
	unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timer), 0, uintptr(unsafe.Pointer(&spec)), 0, 0, 0)
}

// endPause wakes those who waited for it, and says whether another pause begins.
func (p *Poller) endPause(another bool) {
	p.turnMu.Lock()
	p.pausing, p.waiting, p.woken = another, p.woken[:0], p.waiting
	p.turnMu.Unlock()
	for _, c := range p.woken {
		signal(c)
	}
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
