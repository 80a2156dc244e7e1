package frontend

import (
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/writeid"
)

// A datingGroup is a service whose wall clock the test sets.
type datingGroup struct {
	*testing.T
	*Service
	clock *ownClock
	wall  time.Time
}

func newDatingGroup(t *testing.T) *datingGroup {
	g := upgradedGroup(t)
	g.clock.store.BeginDatingIDs()
	return g
}

func upgradedGroup(t *testing.T) *datingGroup {
	g := &datingGroup{T: t, wall: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)}
	g.Service, g.clock = serviceWithOwnClock()
	g.cfg.Wall = func() time.Time { return g.wall }
	return g
}

func (g *datingGroup) pass(d time.Duration) {
	g.wall = g.wall.Add(d)
	g.clock.pass(g.Service, d, d)
}

// increment returns a write by a client whose clock is ahead by so much.
func (g *datingGroup) increment(lead time.Duration) string {
	return "ONCE " + writeid.Dated(g.wall.Add(lead), "a") + " INCR n"
}

func (g *datingGroup) expect(w *wire, command, beginning string) {
	g.Helper()
	if got := w.ask(g.clock.backend, strings.Fields(command)...); !strings.HasPrefix(got, beginning) {
		g.Errorf("[reply] %s got %s, want %s", command, got, beginning)
	}
}

func TestAnAttemptThatWasHeldUntilItsIDIsForgottenIsTooLate(t *testing.T) {
	for name, hold := range map[string]func(*datingGroup) *wire{
		"by a relay that connects only now": func(g *datingGroup) *wire {
			g.pass(6 * time.Minute)
			return dial(g.Service)
		},
		"on a connection that was silent": func(g *datingGroup) *wire {
			w := dial(g.Service)
			g.pass(6 * time.Minute)
			return w
		},
		"behind a backlog that comes at the pace of a live client": func(g *datingGroup) *wire {
			w := dial(g.Service)
			for range 300 {
				g.pass(time.Second)
				g.expect(w, "PING", "+PONG")
			}
			return w
		},
		"by a client that then sets a deadline": func(g *datingGroup) *wire {
			g.pass(6 * time.Minute)
			w := dial(g.Service)
			g.expect(w, "CLIENT DEADLINE 9000000", "3")
			return w
		},
	} {
		t.Run(name, func(t *testing.T) {
			g := newDatingGroup(t)
			write := g.increment(0)
			g.expect(dial(g.Service), write, "1")
			w := hold(g)
			g.expect(w, write, "-TOOLATE")
			g.wall = g.wall.Add(-5 * time.Minute) // no clock makes it new
			g.expect(w, write, "-TOOLATE")
			g.expect(w, "MULTI", "+OK")
			g.expect(w, write, "+QUEUED")
			g.expect(w, "EXEC", "[-TOOLATE")
			g.expect(w, "GET n", `"1"`)
		})
	}
}

func TestANewIDIsServedHoweverItsConnectionHasBehaved(t *testing.T) {
	g := newDatingGroup(t)
	w := dial(g.Service)
	g.pass(time.Hour)
	g.expect(w, g.increment(0), "1")
	for range 300 {
		g.pass(time.Second)
		g.expect(w, "PING", "+PONG")
	}
	g.expect(w, g.increment(0), "2")
	g.expect(w, g.increment(-session.DefaultIDWindow), "3")
}

func TestAnUndatedIDNeedsADeadlineOfItsSender(t *testing.T) {
	const refused = "-ERR the ID must be dated: use a UUIDv7, or <unix ms>-<anything>"
	g := newDatingGroup(t)
	w := dial(g.Service)
	for _, write := range []string{
		"ONCE x INCR n", "SESSION.CREATE n smf v ID x", "SESSION.ATOMIC n 4 SESSION.CREATE n smf v ID x", "EXPIRED.SUBSCRIBE n billing ID x",
	} {
		g.expect(w, write, refused)
	}
	g.expect(w, "MULTI", "+OK")
	g.expect(w, "INCR n", "+QUEUED")
	g.expect(w, "ONCE x INCR n", "+QUEUED")
	g.expect(w, "EXEC", "["+refused)
	g.expect(w, "ONCE x GET n", "null")

	g.expect(w, "CLIENT DEADLINE", "1000") // which only reads the clock
	g.expect(w, "ONCE x INCR n", refused)
	g.expect(w, "CLIENT DEADLINE 9000", "1000")
	g.expect(w, "ONCE x INCR n", "1")
	g.expect(w, "ONCE proxys SESSION.CREATE k smf v ID programs", refused)
	g.expect(w, "ONCE proxys SESSION.CREATE k smf v ID "+writeid.Dated(g.wall, "programs"), "[")
}

func TestAnIDFromTheFutureIsRefusedUnlessItIsRemembered(t *testing.T) {
	g := newDatingGroup(t)
	w, write := dial(g.Service), g.increment(writeid.MaxLead)
	g.expect(w, g.increment(writeid.MaxLead+time.Millisecond), "-ERR the ID is dated more than 5 s ahead")
	g.expect(w, write, "1")
	g.wall = g.wall.Add(-time.Hour) // the next leader's clock is slow
	g.expect(w, write, "1")
}

func TestALeadersFastClockShutsOutNoClientThenOrLater(t *testing.T) {
	const year = 365 * 24 * time.Hour
	g := newDatingGroup(t)
	w := dial(g.Service)
	g.expect(w, g.increment(0), "1")
	g.pass(time.Hour)
	g.wall = g.wall.Add(year)
	fast := g.increment(0) // from a client on the leader's machine
	g.expect(w, g.increment(-year), "2")
	g.expect(w, fast, "3")
	g.pass(time.Hour)
	g.wall = g.wall.Add(-year)
	g.expect(w, g.increment(0), "4")
	g.pass(year - time.Hour)
	g.expect(w, fast, "-TOOLATE")
}

func TestAnUnfinishedUpgradeCountsTheIDsThatItWouldRefuse(t *testing.T) {
	g := upgradedGroup(t)
	w := dial(g.Service)
	g.expect(w, g.increment(0), "1")
	g.expect(w, "ONCE x INCR n", "2")
	g.expect(w, g.increment(time.Hour), "3")
	g.expect(w, g.increment(-time.Hour), "4")
	if got := g.Stats().ToleratedIDs; len(got) != 1 || got["default"].Writes != 3 || !got["default"].Last.Equal(g.wall) {
		t.Errorf("it has counted %v", got)
	}
	g.clock.store.BeginDatingIDs()
	g.expect(w, "ONCE x INCR n", "2") // a repeat that spans the end of the upgrade
	g.expect(w, "ONCE y INCR n", "-ERR")
}
