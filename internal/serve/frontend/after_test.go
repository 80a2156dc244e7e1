package frontend

import (
	"strings"
	"testing"

	"example.com/muster/internal/store/session"
)

func TestAWriteNeverOvertakesTheOneThatItNames(t *testing.T) {
	s, b := newService(1, Config{})
	w := dial(s)
	expect := func(command, want string) {
		t.Helper()
		if got := w.ask(b, strings.Fields(command)...); !strings.HasPrefix(got, want) {
			t.Errorf("[reply] %s got %s, want %s", command, got, want)
		}
	}
	b.store.RaiseLevel(session.AfterLevel)
	expect("CLIENT LEVEL", "7")

	expect("ONCE 2 AFTER a 1 INCR b", "-EARLY")
	expect("ONCE 3 AFTER b 2 GETDEL c", "-EARLY") // nor does it follow one that was early
	expect("ONCE 1 MSET a x", "+OK")
	expect("ONCE 2 AFTER a 1 INCR b", "-EARLY") // a late attempt, when the write may have been made anew
	expect("ONCE 4 AFTER a 1 INCR b", "1")
	expect("ONCE 4 AFTER a 1 INCR b", "1")
	expect("ONCE 5 AFTER b 4 INCR a", "-ERR value is not")
	expect("ONCE 6 after a 5 INCR b", "2") // whatever the outcome

	expect("ONCE 7 AFTER a 1 GET b", "-ERR AFTER is for a write")
	expect("ONCE 7 AFTER a 1 SESSION.CREATE s owner v ID 8", "-ERR AFTER is for a write")
	expect("ONCE 7 AFTER a 1", "-ERR")
	expect("MULTI", "+OK")
	expect("ONCE 7 AFTER a 9 INCR b", "-ERR")
	expect("EXEC", "-EXECABORT")
}
