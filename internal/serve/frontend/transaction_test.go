package frontend

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

// converse sends commands one at a time, and returns the last reply.
func converse(w *wire, b *backend, commands ...[]string) (last string) {
	for _, words := range commands {
		w.send(frame(words...))
		w.serve(b)
		last = show(w.read())[0]
	}
	return last
}

func inTransaction(commands ...[]string) [][]string {
	return slices.Concat([][]string{{"MULTI"}}, commands, [][]string{{"EXEC"}})
}

func repeat(n int, words ...string) [][]string { return slices.Repeat([][]string{words}, n) }

func TestATransactionsWorkAndMemoryAreBounded(t *testing.T) {
	set, marker := []string{"SET", "{t}big", megabyte}, repeat(1, "SET", "{t}marker", "1")
	for name, c := range map[string]struct {
		before, queued [][]string
		fits           bool
	}{
		"two large values":                {queued: repeat(2, set...), fits: true},
		"a thousand small commands":       {queued: repeat(1000, "INCR", "{t}n"), fits: true},
		"many large values":               {queued: repeat(5, set...)},
		"countless small commands":        {queued: repeat(10_000, "PING")},
		"reads of a large value":          {before: repeat(1, set...), queued: repeat(30, "GET", "{t}big")},
		"rewrites of a large value":       {before: repeat(1, set...), queued: repeat(30, "EXPIRE", "{t}big", "9")},
		"reads of a value that it writes": {queued: slices.Concat(repeat(1, set...), repeat(30, "GET", "{t}big"))},
		"pages":                           {queued: repeat(30, "SCAN", "0")},
	} {
		s, b := newService(1, Config{})
		w := dial(s)
		converse(w, b, c.before...)
		got := converse(w, b, inTransaction(slices.Concat(marker, c.queued)...)...)
		applied := converse(w, b, []string{"EXISTS", "{t}marker"}) == "1"
		aborted := strings.HasPrefix(got, "-EXECABORT")
		if applied != c.fits || aborted == c.fits || s.total(memory) != 0 || s.total(inFlight) != 0 {
			t.Errorf("%s: EXEC got %.80s, applied: %v, with %d bytes and %d of weight left over",
				name, got, applied, s.total(memory), s.total(inFlight))
		}
	}
}

func TestAnAtomicCommandThatHasGrownTooHeavyStillGetsItsFirstReply(t *testing.T) {
	s, b := newService(1, Config{})
	w, touchAll := dial(s), []string{"SESSION.ATOMIC", "{t}"}
	var grow [][]string
	for i := range 30 {
		key, fence := fmt.Sprint("{t}", i), fmt.Sprint(i+1)
		converse(w, b, []string{"SESSION.CREATE", key, "smf", "v"})
		touchAll = append(touchAll, "4", "SESSION.TOUCH", key, fence, "-1")
		grow = append(grow, []string{"SESSION.UPDATE", key, fence, megabyte})
	}
	withID := func(id string) []string { return slices.Concat(touchAll, []string{"ID", id}) }
	first := converse(w, b, withID("a"))
	converse(w, b, grow...)
	if again := converse(w, b, withID("a")); again != first || !strings.HasPrefix(first, "[[31 1] [32 2]") {
		t.Errorf("got %.80s, and then %.80s", first, again)
	}
	if got := converse(w, b, withID("b")); got != "-ERR "+tooHeavy {
		t.Errorf("with a new ID, got %.80s", got)
	}
}

func TestAWatchThatWasRefusedFailsItsTransaction(t *testing.T) {
	tooMany := []string{"WATCH"}
	for i := range resp.MaxWords - 1 {
		tooMany = append(tooMany, fmt.Sprint("{k}", i))
	}
	for name, watches := range map[string][][]string{
		"too many keys":  {{"WATCH", "k", "{k}b"}, tooMany},
		"too long a key": {{"WATCH", megabyte}},
		"two hash slots": {{"WATCH", "k", "b"}},
		"another group":  {{"WATCH", "a"}},
	} {
		s, b := newService(2, Config{})
		w := dial(s)
		if got := converse(w, b, watches...); !strings.HasPrefix(got, "-") {
			t.Errorf("%s: WATCH got %s", name, got)
		}
		if got := converse(w, b, inTransaction([]string{"SET", "k", "v"})...); got != "null-array" {
			t.Errorf("%s: EXEC got %s", name, got)
		}
	}
}

// A pool's version changes with no take or release, so a transaction would run on what POOL.INFO had said before those.
func TestAPoolCannotBeWatched(t *testing.T) {
	for _, watch := range []string{"WATCH k", "WATCH k {k}b", "WATCH {k}b k", "WATCH {k}b k {k}c"} {
		s, b := newService(2, Config{})
		b.store.RaiseLevel(session.PoolsLevel)
		w, other := dial(s), dial(s)
		converse(other, b, strings.Fields("POOL.CREATE k 1 9"))
		if got := converse(w, b, strings.Fields(watch)); !strings.HasPrefix(got, "-WRONGTYPE") {
			t.Errorf("%s got %s", watch, got)
		}
		converse(other, b, strings.Fields("POOL.TAKE k session"))
		if got := converse(w, b, inTransaction([]string{"DEL", "k"})...); got != "null-array" {
			t.Errorf("after %s and a take, EXEC got %s", watch, got)
		}
	}
}

// A client that hangs up or is dropped halfway must leave nothing behind.
func TestAnUnfinishedTransactionCountsAsBufferedUntilItsConnectionCloses(t *testing.T) {
	s, b := newService(1, Config{})
	w := dial(s)
	converse(w, b, []string{"MULTI"}, []string{"SET", "k", megabyte})
	if s.total(memory) < len(megabyte) {
		t.Errorf("only %d bytes are counted", s.total(memory))
	}
	if w.conn.Closed(nil); s.total(memory) != 0 || b.store.Len() != 0 {
		t.Errorf("%d bytes and %d keys are left", s.total(memory), b.store.Len())
	}
}

func TestWritesInATransactionMayAddAliases(t *testing.T) {
	s, b := newService(1, Config{})
	w := dial(s)
	ask := func(command string) string {
		w.send(frame(strings.Fields(command)...))
		w.serve(b)
		return strings.Trim(show(w.read())[0], `"`)
	}
	ask("SESSION.ATOMIC j 7 SESSION.CREATE j smf v ALIAS teid " + ask("ALIAS.RESERVE teid j"))
	token := ask("ALIAS.RESERVE ip k")
	ask("MULTI")
	ask("SESSION.CREATE k smf v ALIAS ip " + token)
	ask("EXEC")
	if got := ask("SESSION.CARRIES j teid") + ask("SESSION.CARRIES k ip"); got != "11" {
		t.Errorf("the sessions carry their aliases: %s", got)
	}
}

// Most of these have too few or the wrong arguments, which is as much of a test.
func TestACommandRepliesInATransactionAsItDoesAlone(t *testing.T) {
	for name, cmd := range commandsByName() {
		for count := 0; count < 6 && cmd.rules&neverQueued == 0; count++ {
			words := append([]string{name}, slices.Repeat([]string{"1"}, count)...)
			play := func(commands ...[]string) string {
				s, b := newService(1, Config{})
				return converse(dial(s), b, append(repeat(1, "SET", "1", "1"), commands...)...)
			}
			queued := play(inTransaction(words)...)
			if strings.HasPrefix(queued, "-EXECABORT") && cmd.local != nil && cmd.rules&stateless == 0 {
				continue // it is not allowed there
			}
			alone := play(words)
			if queued != "["+alone+"]" && !(strings.HasPrefix(queued, "-EXECABORT") && strings.HasPrefix(alone, "-ERR")) {
				t.Errorf("%v gets %s alone, and %s in a transaction", words, alone, queued)
			}
		}
	}
}
