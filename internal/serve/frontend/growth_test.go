package frontend

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/store/session"
)

func TestWritesInFlightCanDelayATransactionButNotHaveItRefused(t *testing.T) {
	count := []string{"HINCRBY", "{t}usage", "up", "1"}
	for name, commands := range map[string][][]string{
		"SESSION.ATOMIC": {slices.Concat([]string{"SESSION.ATOMIC", "{t}"}, slices.Repeat(append([]string{"4"}, count...), 8))},
		"EXEC":           inTransaction(repeat(8, count...)...),
	} {
		for _, isAlias := range []bool{false, true} {
			s, b := newService(1, Config{})
			b.store.RaiseLevel(session.CountersLevel)
			w, last := dial(s), len(commands)-1
			var others []keyGrowth // which leave no counter of the sketch at zero
			for i := range 32 * growthCounters {
				others = s.growth.add(others, fmt.Append(nil, i), session.MaxRecord, isAlias)
			}
			converse(w, b, commands[:last]...)
			w.send(frame(commands[last]...))
			w.serve(b)
			got := show(w.read())
			if waits := len(got) == 0; waits == isAlias {
				t.Errorf("%s beside other writes (of aliases: %t) got %q", name, isAlias, got)
			}
			s.growth.remove(others)
			w.serve(b)
			if got := strings.Join(append(got, show(w.read())...), ""); got != "[1 2 3 4 5 6 7 8]" {
				t.Errorf("%s got %s", name, got)
			}
		}
	}
}

func TestATransactionIsWeighedByWhatTheWritesBeforeItLeave(t *testing.T) {
	s, b := newService(1, Config{})
	w := dial(s)
	var pipeline []byte
	for _, words := range slices.Concat(repeat(1, "SET", "{t}big", megabyte), inTransaction(repeat(30, "GET", "{t}big")...)) {
		pipeline = append(pipeline, frame(words...)...)
	}
	w.send(pipeline)
	w.serve(b)
	if got := show(w.read()); got[len(got)-1] != "-EXECABORT "+tooHeavy {
		t.Errorf("EXEC got %.80s", got[len(got)-1])
	}
}
