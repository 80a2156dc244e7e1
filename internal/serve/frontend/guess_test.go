package frontend

import (
	"slices"
	"testing"
)

func TestAGuessOvertakesTheRepliesThatAreAwaited(t *testing.T) {
	f := newTenancy(t, true)
	w := f.logIn("default")
	f.expect(w, "ALIAS.RESERVE a:ip a:key", `^"`)
	f.expect(w, "ALIAS.GET a:ip", `^\["a:key" [^\n]*$`) // it has asked for none
	f.expect(w, "CLIENT GUESSES", `^\+OK$`)
	w.send(slices.Concat(frame("GET", "other"), frame("ALIAS.GET", "a:ip"), frame("ALIAS.GET", "a:unknown")))
	if got, want := show(w.read()), []string{`[+GUESS "a:ip" "a:key"]`}; !slices.Equal(got, want) {
		t.Errorf("before the round: got %q, want %q", got, want)
	}
	f.expect(w, "PING", `^null\n\["a:key" .*\nnull\n\+PONG$`)
}

func TestAGuessShowsNoKeyBeyondAUsersPrefixes(t *testing.T) {
	f := newTenancy(t, true)
	f.expect(f.logIn("default"), "ALIAS.RESERVE a:ip secret", `^"`)
	w := f.logIn("smf")
	f.expect(w, "CLIENT GUESSES", `^\+OK$`)
	f.expect(w, "ALIAS.GET a:ip", `^-NOPERM [^\n]*$`)
}
