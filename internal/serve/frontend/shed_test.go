package frontend

import (
	"bytes"
	"strings"
	"testing"
	"time"
)

func TestAFloodIsShedOnlyWhileItLasts(t *testing.T) {
	s, b := newService(1, Config{})
	w := dial(s)
	w.send(frame("CLIENT", "UNORDERED"))
	w.read()
	// refused sends more of a command than a share holds, after some time, and counts the TRYAGAINs.
	const many = 8500
	refused := func(after time.Duration, words ...string) (n int) {
		b.store.Advance(b.store.Now() + after)
		w.send(bytes.Repeat(frame(words...), many))
		w.serve(b)
		replies := show(w.read())
		if len(replies) != many {
			t.Fatalf("%d replies to %d commands", len(replies), many)
		}
		return strings.Count(strings.Join(replies, "\n"), "-TRYAGAIN")
	}
	get, create := []string{"SESSION.GET", "k"}, []string{"SESSION.CREATE", "k", "o", "v"}
	total := 0
	for _, c := range []struct {
		what   string
		behind bool
		after  time.Duration
		words  []string
		want   int
	}{
		{"a long pipeline", true, 0, get, 0},
		{"a short stall", true, floodAfter / 2, get, 0},
		{"a stall that has lasted", true, floodAfter / 2, []string{"PING"}, 0},
		{"a flood", true, 0, get, 545},
		{"creates in a flood", true, 0, create, 4001},
		{"a flood that is read dry", false, floodLasts / 2, get, 545},
		{"the calm after it", false, floodLasts, get, 0},
	} {
		w.behind = c.behind
		if got := refused(c.after, c.words...); got != c.want {
			t.Errorf("%s: %d refused, want %d", c.what, got, c.want)
		}
		total += c.want
	}
	if got := s.Stats().Errors["TRYAGAIN"]; got != uint64(total) {
		t.Errorf("counted %d refusals", got)
	}
}
