package frontend

import (
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/serve/frontend/resp"
)

// losesAnUpdate has another client write a key, and reports whether w's transaction then overwrites that.
func losesAnUpdate(s *Service, b *backend, w *wire) bool {
	other := dial(s)
	other.ask(b, "SET", "k", "newer")
	converse(w, b, inTransaction([]string{"SET", "k", "stale"})...)
	return other.ask(b, "GET", "k") != `"newer"`
}

// A client that pipelines has not seen the error.
func TestNoTransactionRunsAfterAnErrorToItsWatch(t *testing.T) {
	manyKeys := slices.Repeat([]string{"k"}, resp.MaxWords)
	for name, watch := range map[string][]string{
		"too many words":      append([]string{"watch"}, manyKeys...),
		"too many bytes":      {"WATCH", "k", strings.Repeat("k", resp.MaxFrame)},
		"under ONCE":          {"ONCE", "id", "WATCH", "k"},
		"under an empty ID":   {"ONCE", "", "WATCH", "k"},
		"too long under ONCE": append([]string{"ONCE", "id", "WATCH"}, manyKeys...),
	} {
		s, b := newService(1, Config{})
		w := dial(s)
		if got := w.ask(b, watch...); !strings.HasPrefix(got, "-ERR") || losesAnUpdate(s, b, w) {
			t.Errorf("%s: WATCH got %.40s, and the transaction may have run", name, got)
		}
		if !losesAnUpdate(s, b, w) {
			t.Errorf("%s: the next transaction, which has no WATCH, did not run", name)
		}
	}
}

func TestALibraryThatCannotKeepAWatchIsRefusedOne(t *testing.T) {
	for library, refused := range map[string]bool{"ioredis": true, "ioredis(queue_v5)": true, "iovalkey": true, "GlideJS": true, "GlidePy": true, "go-redis(,go1.26)": false} {
		s, b := newService(1, Config{})
		w := dial(s)
		w.ask(b, "CLIENT", "SETINFO", "LIB-NAME", library)
		w.ask(b, "CLIENT", "SETINFO", "LIB-VER", "6.2.0")
		if got := w.ask(b, "WATCH", "k"); strings.Contains(got, "IFVERSION") != refused || losesAnUpdate(s, b, w) {
			t.Errorf("%s: WATCH got %s, and the transaction may have run", library, got)
		}
	}
}

// The greetings that are refused were recorded from ioredis 4.31, 5.4 and 6.2 with disableClientInfo, and iovalkey 0.4.
func TestANamelessIoredisIsKnownByItsGreeting(t *testing.T) {
	for greeting, refused := range map[string]bool{
		"info, cluster info":                        true,
		"hello 3, info, cluster INFO":               true,
		"client setname smf, info, get k":           true,
		"INFO":                                      false,
		"info server":                               false,
		"get k, info":                               false,
		"COMMAND COUNT, info":                       false,
		"client setinfo LIB-NAME go-redis(), info":  false,
		"info, client setinfo LIB-NAME another-one": false,
	} {
		s, b := newService(1, Config{})
		w := dial(s)
		for command := range strings.SplitSeq(greeting, ", ") {
			w.ask(b, strings.Fields(command)...)
		}
		if got := w.ask(b, "WATCH", "k"); strings.Contains(got, "IFVERSION") != refused || losesAnUpdate(s, b, w) {
			t.Errorf("after %s, WATCH got %s, and the transaction may have run", greeting, got)
		}
	}
}

// Without its check that the server is ready, a nameless ioredis shows only how it writes its commands.
func TestANamelessClientThatWritesWatchAsIoredisDoesIsRefused(t *testing.T) {
	for commands, refused := range map[string]bool{
		"watch k":                 true,
		"hello 3, get k, watch k": true,
		"watch k, WATCH k":        false,
		"client setinfo LIB-NAME go-redis(), watch k": false,
	} {
		s, b := newService(1, Config{})
		w, got := dial(s), ""
		for command := range strings.SplitSeq(commands, ", ") {
			got = w.ask(b, strings.Fields(command)...)
		}
		if strings.Contains(got, "IFVERSION") != refused || losesAnUpdate(s, b, w) {
			t.Errorf("%s got %s, and the transaction may have run", commands, got)
		}
	}
}

// The second connection stands for the one that the library makes to a new leader.
func TestALibraryThatDoesNotNameItselfCanDropItsWatch(t *testing.T) {
	s, b := newService(1, Config{})
	accepted := !strings.HasPrefix(dial(s).ask(b, "WATCH", "k"), "-")
	if !accepted || !losesAnUpdate(s, b, dial(s)) {
		t.Error("a transaction that has no WATCH on its own connection did not run")
	}
}

// These are the commands of go-redis 8.11's Watch, which keeps to its connection. A nameless ioredis sends the same bytes.
func TestASoundClientThatGivesNoNameIsRefusedItsWatch(t *testing.T) {
	s, b := newService(1, Config{})
	w := dial(s)
	got := w.ask(b, "watch", "k")
	if losesAnUpdate(s, b, w) {
		t.Error("the transaction ran, although its key had changed")
	}
	if !strings.HasPrefix(got, "-ERR") {
		t.Errorf("watch got %s", got)
	}
}

func TestOnlyGoRedisGetsNoRedirectAndOnlyWithinAWatch(t *testing.T) {
	for _, c := range []struct{ library, before, last, want string }{
		{"go-redis(,go1.26)", "ping", "watch k", "-TRYAGAIN"},
		{"go-redis(,go1.26)", "watch k", "get k", "-TRYAGAIN"},
		{"go-redis(,go1.26)", "ping", "get k", "-MOVED"},
		{"go-redis(,go1.26)", "watch k, unwatch", "get k", "-MOVED"},
		{"smf", "ping", "watch k", "-TRYAGAIN"},
		{"smf", "watch k", "get k", "-TRYAGAIN"},
		{"rueidis", "ping", "WATCH k", "-MOVED"},
		{"rueidis", "WATCH k", "GET k", "-MOVED"},
	} {
		s, b := newService(1, Config{})
		w := dial(s)
		w.ask(b, "CLIENT", "SETINFO", "LIB-NAME", c.library)
		for command := range strings.SplitSeq(c.before, ", ") {
			w.ask(b, strings.Fields(command)...)
		}
		w.send(frame(strings.Fields(c.last)...))
		b.finish(0, &voter.Refusal{Kind: voter.Moved, Leader: "h:1"})
		if got := show(w.read())[0]; !strings.HasPrefix(got, c.want) {
			t.Errorf("%+v: got %s", c, got)
		}
	}
}
