package keyspace

import "testing"

func TestALineageContinuesOnlyALogThatItProvablyPassesThrough(t *testing.T) {
	era := func(era uint64, id byte, term, last uint64) Span {
		return Span{Era: era, Founding: [8]byte{id}, LastTerm: term, Last: last}
	}
	log := Lineage{era(10, 1, 11, 100)}
	for _, c := range []struct {
		name       string
		later, log Lineage
		want       bool
	}{
		{"itself", log, log, true},
		{"a later term", Lineage{era(10, 1, 12, 90)}, log, true},
		{"a restart", Lineage{log[0], era(15, 2, 16, 110)}, log, true},
		{"a shorter log", Lineage{era(10, 1, 11, 99)}, log, false},
		{"a trial", Lineage{era(10, 1, 11, 99), era(15, 2, 16, 900)}, log, false},
		{"a rival era", Lineage{era(10, 2, 11, 900)}, log, false},
		{"foundings without IDs", Lineage{era(10, 0, 11, 900)}, Lineage{era(10, 0, 11, 100)}, false},
		{"one founding without an ID", Lineage{era(10, 0, 11, 900)}, log, false},
		{"an unknown log", log, nil, false},
	} {
		if got := c.later.Continues(c.log); got != c.want {
			t.Errorf("%s: got %v", c.name, got)
		}
	}
}
