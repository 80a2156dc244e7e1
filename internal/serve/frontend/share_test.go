package frontend

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/store/session"
	"example.com/muster/internal/tuning/timers"
)

// Each of these commands is a few bytes long, and copies a megabyte.
func TestCommandsOnALargeSessionAreWeighedByItsSize(t *testing.T) {
	create := frame("SESSION.CREATE", "big", "smf", megabyte)
	for _, words := range [][]string{
		{"SESSION.TOUCH", "big", "1", "1000"}, {"SESSION.HANDOVER", "big", "1", "smf"}, {"PEXPIRE", "big", "1000"},
		{"GET", "big"}, {"MGET", "big", "big"}, {"SESSION.DESCRIBE", "big"},
	} {
		for _, stored := range []bool{true, false} {
			s, b := newService(1, Config{})
			creator, w := dial(s), dial(s)
			if creator.send(create); stored {
				creator.serve(b)
			}
			if w.send(bytes.Repeat(frame(words...), 1000)); !w.paused || b.ops() > 16 {
				t.Errorf("%s, with stored %v: paused is %v, with %d ops waiting", words[0], stored, w.paused, b.ops())
			}
		}
	}
}

func TestASearchIsLightUnlessItMayFindSomethingLarge(t *testing.T) {
	find := bytes.Repeat(frame("SESSION.FIND", "{t}", "0", "PREFIX", "{t}", "WITHVALUES"), 100)
	for _, value := range []string{"small", megabyte} {
		for _, stored := range []bool{true, false} {
			s, b := newService(1, Config{})
			creator, w := dial(s), dial(s)
			creator.send(frame("SESSION.CREATE", "{t}1", "smf", value))
			if stored {
				creator.serve(b)
			}
			w.send(find)
			if value == megabyte && b.ops() > 17 || value != megabyte && b.ops() < 100 {
				t.Errorf("with %d bytes, and stored %v, %d ops are in flight", len(value), stored, b.ops())
			}
		}
	}
}

func TestALookUpIsWeighedByTheHeirThatItFinds(t *testing.T) {
	for _, stored := range []bool{true, false} {
		f := newTenancy(t, true)
		creator, w := f.logIn("default"), f.logIn("default")
		token := f.expect(creator, "ALIAS.RESERVE ip {t}old", `^"`)
		f.expect(creator, "SESSION.CREATE {t}old smf v ALIAS ip "+token, `^\[2 2\]`)
		creator.send(frame("SESSION.ATOMIC", "{t}", "3", "SESSION.DELETE", "{t}old", "2",
			"7", "SESSION.CREATE", "{t}new", "smf", megabyte[:900<<10], "ALIAS", "ip", "INHERIT"))
		if stored {
			creator.serve(f.backend)
		}
		w.send(bytes.Repeat(frame("SESSION.DESCRIBE", "{t}old", "ALIAS", "ip"), 1000))
		if !w.paused || f.backend.ops() > 20 {
			t.Errorf("with stored %v: paused is %v, with %d ops waiting", stored, w.paused, f.backend.ops())
		}
	}
}

func TestSessionThatGrowsByTagsInFlightIsWeighedByItsSize(t *testing.T) {
	s, b := newService(1, Config{})
	w, input := dial(s), frame("SESSION.CREATE", "k", "smf", "")
	for i := range session.MaxLabels {
		input = append(input, frame("SESSION.UPDATE", "k", "1", "", "TAG", megabyte[:900+i], megabyte[:900])...)
	}
	w.send(append(input, bytes.Repeat(frame("SESSION.DESCRIBE", "k"), 5000)...))
	if w.serve(b); w.aborted || w.Unsent() > 2*maxUnread {
		t.Errorf("aborted is %v, with %d bytes unsent", w.aborted, w.Unsent())
	}
}

func TestNewcomerIsLetInHoweverManyAreGreedy(t *testing.T) {
	s, b := newService(1, Config{})
	loader := dial(s)
	loader.send(frame("SET", "big", megabyte))
	loader.serve(b)
	for i := range 200 {
		greed := [][]byte{frame("GET", "big"), frame(append([]string{"MGET"}, slices.Repeat([]string{"big"}, 34)...)...)}
		dial(s).send(bytes.Repeat(greed[i%2], 100))
	}
	newcomer := dial(s)
	if newcomer.send(frame("SET", "k", "v")); newcomer.paused || b.ops() > 120 {
		t.Errorf("paused is %v, behind %d ops", newcomer.paused, b.ops())
	}
}

func TestCommandsHeavierThanAnyShareTakeTurns(t *testing.T) {
	s, b := newService(1, Config{})
	wires := []*wire{dial(s), dial(s), dial(s)}
	wires[0].send(frame("SET", "big", megabyte))
	wires[0].serve(b)
	wires[0].read()
	heavy := frame(append([]string{"EXISTS"}, slices.Repeat([]string{"big"}, 100)...)...)
	for _, w := range wires {
		w.in = bytes.Repeat(heavy, 10)
	}
	for answered := 0; answered < 3*len(wires); {
		s.endTurns(0, 0)
		for _, w := range wires {
			w.arrive(nil)
		}
		s.resumeAll()
		if len(b.waiting) > 1 {
			t.Fatalf("%d are in flight at once", len(b.waiting))
		} else if len(b.waiting) == 1 {
			b.finish(0, nil)
			answered++
		}
	}
	for i, w := range wires {
		if got := string(w.out); got != strings.Repeat(":100\r\n", 3) {
			t.Errorf("connection %d got %q", i, got)
		}
	}
}

func TestCommandsThatNeedNoVoterAreSpreadOverTurns(t *testing.T) {
	for _, command := range []string{"COMMAND\n", "INFO\n", "NONESUCH\n", "\n"} {
		s, b := newService(1, Config{})
		w := dial(s)
		input := bytes.Repeat([]byte(command), 256<<10/len(command))
		if w.send(input); !w.paused || w.Unsent() > 2<<20 {
			t.Errorf("%q: paused is %v, with %d bytes unsent", command, w.paused, w.Unsent())
		}
		left := len(w.in)
		if w.serve(b); len(w.in) == left {
			t.Errorf("%q: later turns took nothing", command)
		}
	}
}

// ticking is a backend on whose clock every command takes 10 µs.
type ticking struct{ clocked }

func (c *ticking) Now() time.Duration {
	c.now += 10 * time.Microsecond
	return c.now
}

// A round takes two turns, and a leader whose rounds are slow hands over.
func TestOneConnectionCannotMakeALeadersRoundsSlow(t *testing.T) {
	s, b := newService(1, Config{})
	clock := &ticking{clocked{backend: b}}
	s.cfg.Backend = clock
	w := dial(s)
	if w.send(bytes.Repeat(frame("AUTH", "password"), 10_000)); !w.paused || 4*clock.now > timers.Default().Slow {
		t.Errorf("paused is %v, after %v of one turn", w.paused, clock.now)
	}
}

func TestLargeOrCostlyReadsFillAShare(t *testing.T) {
	large := slices.Concat([]string{"MGET"}, slices.Repeat([]string{megabyte[:session.MaxKey]}, 128))
	for _, words := range [][]string{large, {"SCAN", "0"}} {
		s, _ := newService(1, Config{})
		w := dial(s)
		if w.send(bytes.Repeat(frame(words...), 256)); !w.paused {
			t.Errorf("256 of %s weigh only %d", words[0], s.total(inFlight))
		}
	}
}

func TestRoomIsReservedForLargeRepliesAndNotMuchMore(t *testing.T) {
	s, b := newService(1, Config{})
	loader := dial(s)
	loader.send(frame("SET", "big", megabyte))
	loader.serve(b)
	for _, commands := range []string{
		"GET big", "MGET big big big", "MGET {big}absent big big", "MGET big" + strings.Repeat(" {big}absent", 500),
		"MULTI\nGET {big}absent\n" + strings.Repeat("GET big\n", 20) + "EXEC",
	} {
		w := dial(s)
		w.send([]byte(commands + "\n"))
		if w.serve(b); w.Unsent() < len(megabyte) || w.reserved != cap(w.out) || w.reserved > 3*w.Unsent() {
			t.Errorf("%.20q: %d bytes were reserved for %d, in a buffer of %d", commands, w.reserved, w.Unsent(), cap(w.out))
		}
	}
}

// clocked is a backend whose time the test moves.
type clocked struct {
	*backend
	now time.Duration
}

func (c *clocked) Now() time.Duration { return c.now }
