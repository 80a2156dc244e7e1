package frontend

import (
	"strings"
	"testing"

	"example.com/muster/internal/serve/routes"
	"example.com/muster/internal/store/keyspace"
)

// Another thread may publish a map between any two instructions.
func TestAMapThatArrivesDuringAReadLetsNoWriteOvertakeARedirectedOne(t *testing.T) {
	const key = "a" // of group 1
	hashSlot := keyspace.HashSlot([]byte(key))
	for name, input := range map[string][][]string{
		"a write":       {{"SET", key, "2"}},
		"a transaction": {{"MULTI"}, {"SET", key, "2"}, {"EXEC"}},
	} {
		for looks := range 8 {
			s, b := newService(2, Config{})
			arrived, left := *b.routes, -1
			arrived.Keyspace, arrived.Version = arrived.Keyspace.With(keyspace.Range{First: hashSlot, Last: hashSlot, Epoch: 1}), arrived.Version+1
			s.cfg.Routes = func() *routes.Map {
				if left == 0 {
					return &arrived
				}
				left--
				return b.routes
			}
			w := dial(s)
			if got := w.ask(b, "SET", key, "1"); !strings.HasPrefix(got, "-MOVED") {
				t.Fatalf("the first write got %s", got)
			}
			left = looks
			for _, command := range input {
				w.arrive(frame(command...))
			}
			if b.ops() > 0 {
				t.Errorf("[order] %s was passed on, when the map came after %d looks", name, looks)
			}
		}
	}
}
