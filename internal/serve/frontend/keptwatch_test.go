package frontend

import (
	"strings"
	"testing"

	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/protocol/voter"
)

func TestLettuceAndRedisPyWithClusterTransactionsAreRefusedAWatch(t *testing.T) {
	for library, refused := range map[string]bool{
		"redis-py 7.4.0": true, "redis-py(django-redis_v6) 6.1.0": true, "redis-py unknown": true, "redis-py 5.2.1": false,
		"Lettuce 7.9.0": true, "node-redis 6.4.0": false,
	} {
		s, b := newService(1, Config{})
		w := dial(s)
		name, version, _ := strings.Cut(library, " ")
		w.ask(b, "CLIENT", "SETINFO", "LIB-NAME", name)
		w.ask(b, "CLIENT", "SETINFO", "LIB-VER", version)
		if got := w.ask(b, "WATCH", "k"); strings.Contains(got, "IFVERSION") != refused || losesAnUpdate(s, b, w) {
			t.Errorf("%s: WATCH got %s, and the transaction may have run", library, got)
		}
	}
}

func TestAClientThatMayBePhpredisIsNotRedirectedAwayFromItsWatch(t *testing.T) {
	for before, want := range map[string]string{
		"WATCH k": "-CLUSTERDOWN", "PING": "-MOVED", "WATCH k, UNWATCH": "-MOVED", "HELLO 3, WATCH k": "-MOVED",
	} {
		s, b := newService(1, Config{})
		w := dial(s)
		for command := range strings.SplitSeq(before, ", ") {
			w.ask(b, strings.Fields(command)...)
		}
		w.send(frame("GET", "k"))
		b.finish(0, &voter.Refusal{Kind: voter.Moved, Leader: "h:1"})
		if got := show(w.read())[0]; !strings.HasPrefix(got, want) {
			t.Errorf("after %s, a read got %s", before, got)
		}
	}
}

// These are the commands of phpredis if another group's redirect makes it reload its map while it watches.
// Its transaction then comes on a new connection, so only a refusal of the WATCH could save the update.
func TestOpenBugANamelessClientCanLeaveItsWatchBehind(t *testing.T) {
	s, b := newService(1, Config{})
	watching, other, renewed := dial(s), dial(s), dial(s)
	watched := converse(watching, b, []string{"WATCH", "k"})
	converse(other, b, []string{"SET", "k", "newer"})
	for _, command := range []string{"MULTI", "SET k stale", "EXEC"} {
		converse(renewed, b, strings.Fields(command))
	}
	openbug.Shows(t, !strings.HasPrefix(watched, "-") && strings.Contains(converse(other, b, []string{"GET", "k"}), "stale"), "the update is lost")
}
