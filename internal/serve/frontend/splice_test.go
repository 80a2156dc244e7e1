package frontend

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/config/users"
	"example.com/muster/internal/store/session"
)

// ask sends a command, and returns the replies.
func (w *wire) ask(b *backend, words ...string) string {
	w.send(frame(words...))
	w.serve(b)
	return strings.Join(show(w.read()), " ")
}

// The follower freezes with a write inside. The client repeats the write elsewhere, its ID is forgotten, and
// then the follower wakes. The leader may have been frozen too, so it may have taken no turn in between.
func TestAFrozenRelayCannotDeliverAWriteAfterItsIDIsForgotten(t *testing.T) {
	s, b := newService(1, Config{})
	spliced, direct := dial(s), dial(s)
	if got := spliced.ask(b, "CLIENT", "SPLICED"); got != "10000" {
		t.Fatalf("CLIENT SPLICED gives %s", got)
	}
	write := []string{"ONCE", "the-id", "INCR", "n"}
	direct.ask(b, write...)
	for range 3 * session.DefaultIDWindow / time.Second {
		b.store.Advance(b.store.Now() + time.Second)
	}

	spliced.arrive(frame(write...))
	spliced.serve(b)
	if got := direct.ask(b, "GET", "n"); got != `"1"` || !spliced.closed {
		t.Errorf("[exactly-once] the counter is %s, and closed is %v", got, spliced.closed)
	}
	if got := direct.ask(b, write...); got != "2" {
		t.Errorf("the ID was not forgotten, so this shows nothing: a repeat gives %s", got)
	}
}

func TestASplicedConnectionGetsItsLastRepliesAndCannotLiveLonger(t *testing.T) {
	s, b := newService(1, Config{})
	w := dial(s)
	w.ask(b, "CLIENT", "SPLICED")
	b.store.Advance(splicedLifetime - time.Second)
	if got := w.ask(b, "CLIENT", "SPLICED"); got != "1000" || s.endTurns(b.Now(), time.Hour) != splicedLifetime {
		t.Fatalf("asking again gives %s", got)
	}
	w.send(frame("INCR", "n"))
	s.endTurns(splicedLifetime, time.Hour)
	b.finish(0, nil)
	if got := show(w.out); !slices.Equal(got, []string{"1"}) || !w.closed || w.aborted {
		t.Errorf("got %v; closed is %v, and aborted %v", got, w.closed, w.aborted)
	}
}

// newFollower has the users a and b, whose passwords are their names.
func newFollower(hears *bool) (*Service, *backend) {
	table := users.NewTable(users.List{},
		users.BuiltIn("a", users.Connect, users.HashOf("a")), users.BuiltIn("b", users.Connect, users.HashOf("b")))
	return newService(2, Config{
		Slot: 1, NeedPassword: true, Users: func() *users.Table { return table }, Hears: func(int) bool { return *hears },
	})
}

func TestOnlyAUserIsSplicedAndOnlyToALeaderThatIsHeard(t *testing.T) {
	hears := true
	s, b := newFollower(&hears)
	w := dial(s)
	expect := func(want string, words ...string) {
		t.Helper()
		if got := w.ask(b, words...); !strings.HasPrefix(got, want) || w.splicedTo != "" {
			t.Fatalf("%v gives %s, and a splice to %q", words, got, w.splicedTo)
		}
	}
	expect("-NOAUTH", "CLIENT", "SPLICE")
	expect("+OK", "AUTH", "a", "a")
	expect("-ERR", "CLIENT", "SPLICE", "10.9.9.9:22")
	hears = false
	expect("-TRYAGAIN", "CLIENT", "SPLICE")
	hears = true
	w.send(slices.Concat(frame("CLIENT", "SPLICE"), frame("PING")))
	if got := show(w.read()); !slices.Equal(got, []string{"+OK"}) || w.splicedTo != b.routes.Route(0).LeaderAddr() {
		t.Errorf("got %v, and a splice to %q", got, w.splicedTo)
	}
}

func TestOneUserCannotTakeAllSplices(t *testing.T) {
	s, b := newFollower(new(true))
	var wires []*wire
	splice := func(user string) (granted int) {
		for range 2 * maxSplices {
			w := dial(s)
			w.ask(b, "AUTH", user, user)
			if w.ask(b, "CLIENT", "SPLICE") == "+OK" {
				granted++
			}
			wires = append(wires, w)
		}
		return granted
	}
	if first, second := splice("a"), splice("b"); first != maxSplices || second != maxSplices/2 {
		t.Errorf("one user got %d, and then another %d", first, second)
	}
	if open := slices.DeleteFunc(wires, func(w *wire) bool { return w.splicedTo == "" || w.aborted }); len(open) != maxSplices {
		t.Errorf("%d are open", len(open))
	}
}
