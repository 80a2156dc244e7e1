package frontend

import (
	"strings"
	"testing"

	"example.com/muster/internal/store/session"
)

func TestAVoterThatHasLoadedNothingTellsNoLevel(t *testing.T) {
	s, b := newService(1, Config{})
	b.follows = true
	w := dial(s)
	if got := w.ask(b, "CLIENT", "LEVEL"); !strings.HasPrefix(got, "-CLUSTERDOWN") {
		t.Errorf("with nothing loaded, it answers %q", got)
	}
	b.store.RaiseLevel(session.EighthLevel)
	if got := w.ask(b, "CLIENT", "LEVEL"); got != "8" {
		t.Errorf("a follower answers %q", got)
	}
}
