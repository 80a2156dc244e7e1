package frontend

import (
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/writeid"
)

// expectLast sends some commands, which semicolons divide, and checks how the last reply begins.
func expectLast(t *testing.T, w *wire, b *backend, commands, beginning string) {
	t.Helper()
	var got string
	for command := range strings.SplitSeq(commands, ";") {
		got = converse(w, b, strings.Fields(command))
	}
	if !strings.HasPrefix(got, beginning) {
		t.Errorf("%s got %s, want %s", commands, got, beginning)
	}
}

func TestOneLateIDStopsAllOfATransactionsWrites(t *testing.T) {
	now := time.Now()
	old, fresh := writeid.Dated(now.Add(-time.Second), "a"), writeid.Dated(now, "b")
	lost := writeid.UpTo(writeid.BirthAt(now.Add(-time.Millisecond)))
	for _, level := range []int{session.DatedIDsLevel, session.GuardedIDsLevel} {
		s, b := newService(1, Config{Wall: func() time.Time { return now }})
		w, follower := dial(s), session.New()
		for _, store := range []*session.Store{b.store, follower} {
			store.BeginDatingIDs()
			store.RaiseLevel(level)
		}
		follower.RaiseHorizon(lost)
		expectLast(t, w, b, "MULTI; INCR {t}plain; ONCE "+old+" INCR {t}a; ONCE "+fresh+" INCR {t}b", "+QUEUED")
		if level < session.GuardedIDsLevel {
			b.store.RaiseHorizon(lost)
		}
		w.send(frame("EXEC"))
		b.store.RaiseHorizon(lost) // while the transaction is in the log
		follower.Apply(b.waiting[0].Writes())
		w.serve(b)
		if got := show(w.read())[0]; strings.Count(got, "-TOOLATE") != 3 || b.store.Len()+follower.Len() > 0 {
			t.Errorf("at level %d the leader has %d keys and a follower %d, after %s", level, b.store.Len(), follower.Len(), got)
		}
		for range 2 {
			expectLast(t, w, b, "MULTI; ONCE "+fresh+" INCR {t}a; ONCE "+fresh+" INCR {t}b; EXEC", "[1 1]")
			b.store.RaiseHorizon(writeid.UpTo(writeid.BirthAt(now))) // an ID that is remembered is not late
		}
	}
}

func TestAWatchedTransactionThatIsShedGetsANull(t *testing.T) {
	s, b := newService(1, Config{})
	b.store.Advance(time.Second)
	w := dial(s)
	expectLast(t, w, b, "CLIENT UNORDERED; WATCH k", "+OK")
	w.send(frame("CLIENT", "TERMS", "existing", "1"))
	expectLast(t, w, b, "MULTI; SET k v; EXEC", "null-array")
	expectLast(t, w, b, "MULTI; SET k v; EXEC", "-TRYAGAIN")
}

func TestOnlyTheEndOfATransactionIsRedirected(t *testing.T) {
	s, b := newService(2, Config{})
	w := dial(s)
	expectLast(t, w, b, "MULTI; SET a v", "+QUEUED")
	expectLast(t, w, b, "EXEC", "-MOVED 15495")
	expectLast(t, w, b, "WATCH b; MULTI; SET a v; EXEC", "-CROSSSLOT")
}

func TestTheRepeatOfARefusedWriteIsNotCalledApplied(t *testing.T) {
	for commands, repeat := range map[string]string{
		"ONCE id SET k w NX GET":                                       "-EXISTS",
		"ONCE id SET absent w XX GET":                                  "null",
		"ONCE id GETDEL absent":                                        "null",
		"ONCE id GETDEL k":                                             "-APPLIED",
		"ONCE id SET k w XX GET":                                       "-APPLIED",
		"MULTI; ONCE a SET k w NX; ONCE b GET k; EXEC":                 "-EXISTS",
		"MULTI; ONCE a SET k w NX; ONCE b GET k; ONCE c SET k x; EXEC": "-APPLIED",
	} {
		s, b := newService(1, Config{})
		expectLast(t, dial(s), b, "SET k v;"+commands+";"+commands, repeat)
	}
}

func TestALibraryHasItsQueuedCommandRedirectedUnlessItWatches(t *testing.T) {
	s, b := newService(2, Config{})
	w := dial(s)
	expectLast(t, w, b, "CLIENT SETINFO LIB-NAME rueidis; MULTI; SET a v", "-MOVED 15495")
	expectLast(t, w, b, "EXEC", "-EXECABORT")
	expectLast(t, w, b, "WATCH b; MULTI; SET a v; EXEC", "-CROSSSLOT")
	expectLast(t, w, b, "WATCH a; MULTI; SET a v; EXEC", "null-array")
}

func TestGoRedisGetsNoNullForATransactionAfterARefusedWatch(t *testing.T) {
	s, b := newService(2, Config{})
	w := dial(s)
	expectLast(t, w, b, "CLIENT SETINFO LIB-NAME go-redis; SET b v; watch a", "-TRYAGAIN")
	expectLast(t, w, b, "multi; del b; exec", "-EXECABORT")
	expectLast(t, w, b, "multi; exists b; exec", "[1]")
	expectLast(t, w, b, "watch a", "-TRYAGAIN")
	expectLast(t, w, b, "watch b; multi; del b; exec", "null-array")
}

func TestARepeatedTransactionDoesNotApplyItsRefusedPut(t *testing.T) {
	s, b := newService(1, Config{})
	b.store.RaiseLevel(session.GuardedIDsLevel)
	w := dial(s)
	for range 2 {
		expectLast(t, w, b, "MULTI; ONCE a SESSION.PUT {7}k first LOOKUP supi 7 -; ONCE b SESSION.PUT {7}k last LOOKUP supi 7 RESERVE; EXEC", "[-REVOKED")
		expectLast(t, w, b, "STRLEN {7}k", "4")
	}
	expectLast(t, w, b, "ONCE c SESSION.PUT {7}k alone LOOKUP supi 8 -", "-NEEDS")
}
