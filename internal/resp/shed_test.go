package resp

import (
	"bytes"
	"strings"
	"testing"
	"time"
)

func TestAFloodIsShedOnlyWhileItLasts(t *testing.T) {
	s, b := newService(1, Config{})
	w := dial(s)
	// refused sends many of a command after some time, and counts the TRYAGAINs.
	const many = floodedOps + 100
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
	for _, c := range []struct {
		what   string
		behind bool
		after  time.Duration
		words  []string
		want   int
	}{
		{"a long pipeline", true, 0, []string{"SESSION.GET", "k"}, 0},
		{"a short stall", true, floodAfter / 2, []string{"SESSION.GET", "k"}, 0},
		{"a flood", true, floodAfter / 2, []string{"SESSION.GET", "k"}, 100},
		{"creates in a flood", true, 0, []string{"SESSION.CREATE", "k", "o", "v"}, many - floodedOps/2},
		{"a bulk load", true, 0, []string{"SET", "plain", "v"}, 0},
		{"a flood that is read dry", false, floodLasts / 2, []string{"SESSION.GET", "k"}, 100},
		{"the calm after it", false, floodLasts, []string{"SESSION.GET", "k"}, 0},
	} {
		w.behind = c.behind
		if got := refused(c.after, c.words...); got != c.want {
			t.Errorf("%s: %d refused, want %d", c.what, got, c.want)
		}
	}
	if got := s.Stats().Errors["TRYAGAIN"]; got != many-floodedOps/2+200 {
		t.Errorf("counted %d refusals", got)
	}
}
