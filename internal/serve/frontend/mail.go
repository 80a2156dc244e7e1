package frontend

import (
	"slices"
	"sync"

	"example.com/muster/internal/store/cacheline"
)

// mail is what other threads have left for one. Each kind keeps its order.
type mail struct {
	// bursts are requests if this is the voter's thread, and otherwise results.
	bursts []*burst
	// guessed are bursts whose guesses are ready.
	guessed []*burst
	errands []func()
}

type mailbox struct {
	mu sync.Mutex
	mail
	_ [64]byte // keeps other data off its cache line
}

func (m *mailbox) put(b *burst) {
	m.mu.Lock()
	m.bursts = append(m.bursts, b)
	m.mu.Unlock()
}

func (m *mailbox) putGuesses(b *burst) {
	m.mu.Lock()
	m.guessed = append(m.guessed, b)
	m.mu.Unlock()
}

func (m *mailbox) putErrand(do func()) {
	m.mu.Lock()
	m.errands = append(m.errands, do)
	m.mu.Unlock()
}

// post has a function called on s's thread. Any thread may call it.
func (s *Service) post(do func()) {
	s.mailbox.putErrand(do)
	s.loop.Ring(true)
}

// collect deals with this thread's mail. Errands come first, since one of them may bring the connection of a burst.
func (s *Service) collect() {
	if s.loop == nil {
		return
	}
	m, got := s.mailbox, &s.collected
	m.mu.Lock()
	got.errands, m.errands = m.errands, got.errands[:0]
	if s.isPorter() {
		got.bursts, m.bursts = m.bursts, got.bursts[:0]
		got.guessed, m.guessed = m.guessed, got.guessed[:0]
	}
	m.mu.Unlock()
	s.catchUp()
	s.tally.share()
	for _, do := range got.errands {
		do()
		s.leave()
	}
	clear(got.errands)
	if !s.isPorter() {
		s.takeInMail()
		return
	}
	for _, b := range got.guessed {
		b.sendGuesses()
	}
	clear(got.guessed)
	for i, b := range got.bursts {
		prefetchAfter(got.bursts, i, func(next *burst) { cacheline.Prefetch(next.conn) })
		b.takeBack()
		s.leave()
	}
	clear(got.bursts)
}

// takeInMail gives the voter the requests that porters have sent. It needs the voter's lock.
func (s *Service) takeInMail() {
	if s.loop == nil {
		return
	}
	m, got := s.home.mailbox, &s.home.collected
	m.mu.Lock()
	got.bursts, m.bursts = m.bursts, got.bursts[:0]
	m.mu.Unlock()
	for i, b := range got.bursts {
		prefetchAfter(got.bursts, i, func(next *burst) { cacheline.Prefetch(next.line) })
		s.takeIn(b)
	}
	clear(got.bursts)
}

// prefetchAfter begins to fetch the bursts that follow the ith, which another core wrote last. With a command or two
// in each, waiting for them one by one took the voter's thread as long as applying them.
func prefetchAfter(bursts []*burst, i int, more func(*burst)) {
	if i+4 < len(bursts) {
		cacheline.Prefetch(bursts[i+4])
	}
	if i+2 < len(bursts) {
		bursts[i+2].results.Prefetch()
		more(bursts[i+2])
	}
}

// tell has a function called on c's thread, unless c has closed by then. If that is this one, it is called at once.
func (s *Service) tell(c *Conn, do func()) {
	if _, here := s.conns[c]; here {
		do()
		return
	}
	s.visit()
	if to := c.line.service; !c.line.closed {
		to.post(func() { to.tell(c, do) })
	}
}

// ringHome has the voter take a turn, at once unless it is waiting for its next round.
func (s *Service) ringHome() { s.hasMailed = s.isPorter() }

// tour calls a function on each thread that has connections, one after another and this one first, and then calls last on the last.
func (s *Service) tour(each, last func(*Service)) {
	stops := slices.DeleteFunc(slices.Clone(s.others), func(other *Service) bool { return other.isPorter() && other.carried.Load() == 0 })
	s.goOn(stops, each, last)
}

func (s *Service) goOn(stops []*Service, each, last func(*Service)) {
	each(s)
	if len(stops) == 0 {
		last(s)
	} else {
		stops[0].post(func() { stops[0].goOn(stops[1:], each, last) })
	}
}
