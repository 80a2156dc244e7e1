package frontend

import (
	"testing"
	"time"

	"example.com/muster/internal/store/session"
)

// ownClock is a backend whose clock does not follow log time.
type ownClock struct {
	*backend
	now time.Duration
}

func (c *ownClock) Now() time.Duration { return c.now }

// pass takes a turn after the voter's clock and log time have each moved on by so much.
func (c *ownClock) pass(s *Service, own, log time.Duration) {
	c.now += own
	c.store.Advance(c.store.Now() + log)
	s.endTurns(c.now, time.Hour)
}

func serviceWithOwnClock() (*Service, *ownClock) {
	s, b := newService(1, Config{})
	c := &ownClock{backend: b}
	s.cfg.Backend = c
	c.pass(s, time.Second, time.Hour)
	return s, c
}

// The first attempt waits in a kernel while the voter is away. The repeat is applied, and its ID is
// forgotten. The voter catches up a little at a time, and leads again before that attempt arrives.
func TestAVoterThatWasAwayReadsNoOldAttempt(t *testing.T) {
	const away = 3 * session.DefaultIDWindow
	for name, counted := range map[string]time.Duration{"cut off": away, "suspended": 0} {
		t.Run(name, func(t *testing.T) {
			s, c := serviceWithOwnClock()
			write := []string{"ONCE", "the-id", "INCR", "n"}
			plain, withDeadline := dial(s), dial(s)
			withDeadline.ask(c.backend, "CLIENT", "DEADLINE", "100000")
			dial(s).ask(c.backend, write...)

			c.pass(s, counted, 0)
			for range away / time.Second {
				c.pass(s, time.Millisecond, time.Second)
			}
			plain.ask(c.backend, write...)
			withDeadline.ask(c.backend, write...)
			if got := dial(s).ask(c.backend, "GET", "n"); got != `"1"` {
				t.Errorf("[exactly-once] the counter is %s", got)
			}
		})
	}
}

func TestAVoterThatKeepsUpClosesNoConnection(t *testing.T) {
	s, c := serviceWithOwnClock()
	w := dial(s)
	c.pass(s, time.Hour, 0) // an outage of the whole group
	for range 10_000 {      // a day of an idle group, whose leader's clock is fast
		c.pass(s, 10*time.Second, 0)
		c.pass(s, 0, 10*time.Second+10*time.Millisecond)
	}
	if w.closed {
		t.Error("the connection was closed")
	}
}
