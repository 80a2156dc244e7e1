// Package supervisor keeps many child processes running.
//
// One goroutine starts and reaps them all. os/exec would hold a thread for
// each child that it waits for, which is 2,000 threads for a full fleet.
// The price is that Run reaps every child of this process, so a program that
// calls it must start no others.
package supervisor

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"syscall"
	"time"
)

const (
	// A child that dies is started again after a delay, which doubles each
	// time until it has run for settled.
	firstDelay   = 100 * time.Millisecond
	longestDelay = 5 * time.Second
	settled      = 10 * time.Second
	// askAgain is the delay of a child that may not start yet.
	askAgain = time.Second
)

// Child is a program to keep running.
type Child struct {
	Name string
	// Args begins with the path of the program.
	Args []string
	// Log is the file that its output is appended to.
	Log string
	// MayStart, if it is not nil, is asked on Run's goroutine before each start, until it says yes.
	MayStart func() bool
	// StopsLast means that the others need it, so it is asked to end only once they have.
	StopsLast bool
}

// Exit tells of a child that died unasked, or could not be started.
type Exit struct {
	Child
	// Cause is the signal that killed it, or else the last line that it wrote.
	Cause string
	// Streak counts its deaths since it last ran for long, this one included.
	Streak int
}

// Supervisor runs a set of children.
type Supervisor struct {
	Children []Child
	// Changes, if it is not nil, brings sets that replace Children. Those
	// with a new name are started, and those that are left out are stopped.
	Changes <-chan []Child
	// Env is the children's environment.
	Env []string
	// Grace is how long a child has between SIGTERM and SIGKILL.
	Grace time.Duration
	// Exited is called on Run's goroutine.
	Exited func(Exit)
	// LogFailed, if it is not nil, is told of a child whose log cannot be opened. That child gets this process's standard error.
	LogFailed func(Child, error)

	running   map[int]*process // by pid
	waiting   []*process       // to be started
	wanted    map[string]bool  // by name
	dismissed []dismissal      // the oldest first
	notBefore time.Time        // the next start
}

type process struct {
	Child
	rank    int       // its place in Children
	startAt time.Time // the last start, or the next if waiting
	streak  int
}

// Run starts the children and restarts any that dies, until ctx ends. Then it
// stops them, and returns when all are gone. If this process is killed, so are they.
func (s *Supervisor) Run(ctx context.Context) {
	// Linux sends the parent-death signal when the forking thread ends.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	deaths := make(chan os.Signal, 1)
	signal.Notify(deaths, syscall.SIGCHLD)
	defer signal.Stop(deaths)

	s.running = map[int]*process{}
	s.want(s.Children)
	for ctx.Err() == nil {
		var due, overdue <-chan time.Time
		if len(s.dismissed) > 0 {
			overdue = time.After(time.Until(s.dismissed[0].killAt))
		}
		next := s.next()
		if next != nil {
			due = time.After(max(time.Until(next.startAt), time.Until(s.notBefore)))
		}
		select {
		case <-due:
			s.start(next)
		case children := <-s.Changes:
			s.want(children)
		case <-overdue:
			if d := s.dismissed[0]; s.running[d.pid] == d.process {
				_ = syscall.Kill(d.pid, syscall.SIGKILL)
			}
			s.dismissed = s.dismissed[1:]
		case <-deaths:
			s.reap(func(p *process, status syscall.WaitStatus) {
				if ctx.Err() == nil && s.wanted[p.Name] {
					s.restartLater(p, causeOf(p, status))
				}
			})
		case <-ctx.Done():
		}
	}
	s.stopAll(deaths)
}

// A dismissal is of a child that has been asked to end.
type dismissal struct {
	*process
	pid    int
	killAt time.Time
}

// want makes these the children to keep running.
func (s *Supervisor) want(children []Child) {
	s.wanted = map[string]bool{}
	for _, c := range children {
		s.wanted[c.Name] = true
	}
	s.waiting = slices.DeleteFunc(s.waiting, func(p *process) bool { return !s.wanted[p.Name] })
	present := map[string]bool{}
	for _, p := range s.waiting {
		present[p.Name] = true
	}
	for pid, p := range s.running {
		present[p.Name] = true
		if !s.wanted[p.Name] {
			askToEnd(pid)
			s.dismissed = append(s.dismissed, dismissal{p, pid, time.Now().Add(s.Grace)})
		}
	}
	for rank, c := range children {
		if !present[c.Name] {
			s.waiting = append(s.waiting, &process{Child: c, rank: rank})
		}
	}
}

func askToEnd(pid int) {
	_ = syscall.Kill(pid, syscall.SIGTERM)
	_ = syscall.Kill(pid, syscall.SIGCONT) // if frozen, it would sit out the grace period
}

// next returns the child to start next, if any is waiting. Those that are due go
// in the order of Children, whatever order they died in: a group of voters is
// busy and useless until all five are back.
func (s *Supervisor) next() *process {
	if len(s.waiting) == 0 {
		return nil
	}
	now := time.Now()
	return slices.MinFunc(s.waiting, func(a, b *process) int {
		return cmp.Or(cmp.Compare(max(a.startAt.Sub(now), 0), max(b.startAt.Sub(now), 0)), a.rank-b.rank)
	})
}

func (s *Supervisor) start(p *process) {
	if p.MayStart != nil && !p.MayStart() {
		p.startAt = time.Now().Add(askAgain)
		return
	}
	s.waiting = slices.DeleteFunc(s.waiting, func(q *process) bool { return q == p })
	p.startAt = time.Now()
	s.notBefore = p.startAt.Add(gap())
	pid, err := s.spawn(p.Child)
	if err != nil {
		s.restartLater(p, err.Error())
		return
	}
	s.running[pid] = p
}

func (s *Supervisor) spawn(c Child) (pid int, err error) {
	log, err := openLog(c.Log)
	if err == nil {
		defer log.Close()
	} else {
		log = os.Stderr
		if s.LogFailed != nil {
			s.LogFailed(c, err)
		}
	}
	null, err := os.Open(os.DevNull)
	if err != nil {
		return 0, err
	}
	defer null.Close()
	pid, err = syscall.ForkExec(c.Args[0], c.Args, &syscall.ProcAttr{
		Env:   s.Env,
		Files: []uintptr{null.Fd(), log.Fd(), log.Fd()},
		Sys:   &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL},
	})
	if err != nil {
		return 0, fmt.Errorf("starting %s: %w", c.Args[0], err)
	}
	return pid, nil
}

// reap collects every child that has died. Signals merge, so one may stand for many.
func (s *Supervisor) reap(died func(*process, syscall.WaitStatus)) {
	for {
		var status syscall.WaitStatus
		pid, _ := syscall.Wait4(-1, &status, syscall.WNOHANG, nil)
		if pid <= 0 {
			return
		}
		if p, ok := s.running[pid]; ok {
			delete(s.running, pid)
			died(p, status)
		}
	}
}

func causeOf(p *process, status syscall.WaitStatus) string {
	switch {
	case status.Signaled():
		return status.Signal().String()
	case status.ExitStatus() == 0:
		return "stopped cleanly"
	}
	return fmt.Sprintf("exit status %d: %s", status.ExitStatus(), lastLine(p.Log))
}

func (s *Supervisor) restartLater(p *process, cause string) {
	if time.Since(p.startAt) >= settled {
		p.streak = 0
	}
	const doublings = 16 // far beyond longestDelay, and far from overflow
	p.startAt = time.Now().Add(min(firstDelay<<min(p.streak, doublings), longestDelay))
	p.streak++
	s.waiting = append(s.waiting, p)
	s.Exited(Exit{Child: p.Child, Cause: cause, Streak: p.streak})
}

// stopAll asks the children to end, in order and a few at a time, and kills any
// that are left after the grace period. It cannot hit an unrelated process: a pid is not
// reused until it has been reaped.
func (s *Supervisor) stopAll(deaths <-chan os.Signal) {
	unasked := slices.SortedFunc(maps.Keys(s.running), func(a, b int) int { return s.running[a].rank - s.running[b].rank })
	last := slices.DeleteFunc(slices.Clone(unasked), func(pid int) bool { return !s.running[pid].StopsLast })
	unasked = slices.DeleteFunc(unasked, func(pid int) bool { return s.running[pid].StopsLast })
	overdue := time.After(s.Grace)
	for len(s.running) > 0 {
		if len(s.running) == len(last) {
			unasked, last = last, nil
		}
		for ; len(unasked) > 0 && len(s.running)-len(unasked)-len(last) < stoppingAtOnce; unasked = unasked[1:] {
			askToEnd(unasked[0])
		}
		select {
		case <-deaths:
			s.reap(func(*process, syscall.WaitStatus) {})
			ended := func(pid int) bool { return s.running[pid] == nil }
			unasked, last = slices.DeleteFunc(unasked, ended), slices.DeleteFunc(last, ended)
		case <-overdue:
			for pid := range s.running {
				_ = syscall.Kill(pid, syscall.SIGKILL)
			}
		}
	}
}
