package frontend

import (
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/store/session"
)

func TestAWriteWithAnIDIsAsOldAsTheSilenceBeforeIt(t *testing.T) {
	lifetime := session.AttemptLifetime(session.DefaultIDWindow)
	write, read := frame("ONCE", "id", "INCR", "n"), frame("GET", "n")
	type step struct {
		after time.Duration
		input []byte
	}
	for name, c := range map[string]struct {
		steps []step
		late  bool
	}{
		"a long silence":     {[]step{{0, read}, {lifetime, write}}, true},
		"from the start":     {[]step{{lifetime, frame("SESSION.DELETE", "k", "1", "ID", "id")}}, true},
		"a transaction":      {[]step{{0, slices.Concat(frame("MULTI"), write)}, {lifetime, frame("EXEC")}}, true},
		"a slow command":     {[]step{{lifetime / 2, write[:9]}, {lifetime / 2, write[9:]}}, true},
		"behind a read":      {[]step{{lifetime, slices.Concat(read, write[:9])}, {0, write[9:]}}, true},
		"short silences":     {[]step{{lifetime - time.Second, read}, {lifetime - time.Second, write}}, false},
		"a busy pipeline":    {[]step{{lifetime / 2, slices.Concat(read, write[:9])}, {lifetime / 2, write[9:]}}, false},
		"after a PING":       {[]step{{lifetime, frame("PING")}, {0, write}}, false},
		"a write with no ID": {[]step{{lifetime, frame("INCR", "n")}}, false},
		"a read with an ID":  {[]step{{lifetime, frame("ONCE", "id", "GET", "n")}}, false},
		"its own deadline":   {[]step{{0, frame("CLIENT", "DEADLINE", "999999999")}, {lifetime, write}}, false},
	} {
		s, clock := serviceWithOwnClock()
		w := dial(s)
		for _, step := range c.steps {
			w.serve(clock.backend)
			clock.pass(s, step.after, step.after)
			w.arrive(step.input)
		}
		if notAfter := clock.waiting[0].NotAfter; (notAfter != 0 && notAfter <= clock.now) != c.late {
			t.Errorf("[exactly-once] %s: at %v, the last command may begin until %v", name, clock.now, notAfter)
		}
	}
}
