package frontend

import (
	"flag"
	"fmt"
	"os"
	"testing"
	"time"
)

// A mode says where the tests' connections are served.
type mode string

const (
	atHome   mode = "at home"
	byPorter mode = "by porters"
	restless mode = "by a number of porters that keeps changing"
)

var testMode mode

// TestMain runs every test in each mode. Benchmarks and fuzzers run once.
func TestMain(m *testing.M) {
	modes := []mode{atHome, byPorter, restless}
	flag.Parse()
	flag.Visit(func(f *flag.Flag) {
		if f.Name == "test.bench" || f.Name == "test.fuzz" || f.Name == "test.fuzzworker" || f.Name == "test.list" {
			modes = modes[:1]
		}
	})
	for _, testMode = range modes {
		if code := m.Run(); code != 0 {
			fmt.Println("that was with connections served", testMode)
			os.Exit(code)
		}
	}
}

// useMode is for a test that reaches into one thread's state.
func useMode(t *testing.T, m mode) {
	was := testMode
	testMode = m
	t.Cleanup(func() { testMode = was })
}

// thread stands in for a loop. It deals with its mail as soon as it is rung, unless it is in the middle of something or held.
type thread struct {
	service       *Service
	busy, pending bool
}

func (l *thread) Release(w Wire) bool { return !w.(*wire).closed }
func (l *thread) Receive(Wire)        {}

func (l *thread) Ring(bool) {
	l.pending = true
	if l.service != nil {
		l.run(func() {})
	}
}

// run calls f on the thread, and then takes the turns that are due.
func (l *thread) run(f func()) {
	if l.busy {
		f()
		return
	}
	l.busy = true
	for f(); l.pending; {
		l.pending = false
		l.service.collect()
		if l.service.isPorter() {
			l.service.moveSome()
		}
	}
	l.service.leave()
	l.busy = false
}

type noLock struct{}

func (noLock) Lock()   {}
func (noLock) Unlock() {}

// addPorters gives s two, whatever the mode.
func addPorters(s *Service) {
	if s.loop != nil {
		return
	}
	threads := []Loop{new(thread), new(thread)}
	for i, p := range s.AddPorters(&thread{service: s}, noLock{}, threads) {
		threads[i].(*thread).service = p
	}
	s.Spread(len(threads))
}

// onThread calls f as the loop that has w's connection would.
func (w *wire) onThread(f func()) {
	if l, ok := w.conn.service.loop.(*thread); ok {
		l.run(f)
		l.service.home.collect()
	} else {
		f()
	}
}

// onEach calls f on every thread, the voter's first.
func (s *Service) onEach(f func(*Service)) {
	f(s.home)
	for _, p := range s.porters {
		p.loop.(*thread).run(func() { f(p) })
	}
}

// endTurns is EndTurn for every thread. Any connection that has logged in counts as active.
func (s *Service) endTurns(now, wake time.Duration) time.Duration {
	home := s.home
	if testMode == restless {
		home.Spread([...]int{2, 1, 0, 0, 1, 2}[home.turn%6])
	}
	home.publishView()
	for c := range home.conns {
		if c.authenticated() && home.loop != nil {
			home.noteActive(c)
		}
	}
	s.onEach(func(s *Service) {
		if s.isPorter() {
			s.catchUp()
			wake = s.wakeForWaiting(now, s.endOwnTurn(now, wake))
			s.leave()
			s.report(now)
		} else {
			wake = s.EndTurn(now, wake)
		}
	})
	s.balance()
	return wake
}

// balance brings every thread's totals up to date.
func (s *Service) balance() {
	if s.loop == nil {
		return
	}
	s.onEach((*Service).publishUse)
	s.onEach(func(s *Service) {
		s.share()
		for _, a := range s.accounts {
			a.share()
		}
	})
}

// total returns how much of a resource is in use on all threads.
func (s *Service) total(r resource) int {
	s.balance()
	return s.home.used[r]
}

func (s *Service) resumeAll() {
	s.onEach((*Service).ResumeWaiting)
	s.home.collect()
}

func (s *Service) answerWaits(now time.Duration) {
	s.home.publishView()
	s.onEach(func(s *Service) {
		s.catchUp()
		s.AnswerMoveWaits(now, s.AnswerLeaderWaits(now, 0))
	})
}
