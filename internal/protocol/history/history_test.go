package history

import (
	"slices"
	"testing"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/storage"
)

// then returns the history after an automatic roll call, whose founding has this term and ID.
func (h History) then(era uint64, id byte) History {
	f := roster.Founding{Era: era, Index: h.End.Index + 1, LastTerm: h.End.Term, ID: roster.FoundingID{id}}
	return History{Foundings: slices.Concat(h.Foundings, []roster.Founding{f})}.at(era, f.Index)
}

func (h History) at(term, index uint64) History {
	h.End = storage.EntryID{Term: term, Index: index}
	return h
}

var formed = History{}.then(10, 1)

func TestJudge(t *testing.T) {
	backup := formed.at(11, 50)
	for _, c := range []struct {
		name     string
		log, was History
		want     Verdict
	}{
		{"the same entry", formed.at(11, 100), formed.at(11, 100), Held},
		{"a later term", formed.at(12, 101), formed.at(11, 100), Held},
		{"a shorter log", backup, formed.at(11, 100), Lost},
		{"a longer log of an earlier term", formed.at(11, 200), formed.at(12, 100), Lost},
		{"an empty disk", History{}, formed.at(11, 2), Lost},
		{"an honest roll call", formed.at(11, 100).then(15, 2), formed.at(11, 100), Held},
		{"a roll call one entry short", formed.at(11, 99).then(15, 2), formed.at(11, 100), Lost},
		{"a rollback that has overtaken it", backup.then(15, 2).at(16, 900), formed.at(11, 100), Lost},
		{"a rollback to before a roll call", backup, backup.then(15, 2).at(16, 60), Lost},
		{"one backup restored twice", backup.then(15, 3).at(16, 900), backup.then(15, 2).at(16, 60), Lost},
		{"an ID that an older build has dropped", backup.then(15, 0).at(16, 60), backup.then(15, 2).at(16, 60), Held},
		{"a mark that an older build's roster gave",
			backup.then(15, 2).at(16, 60), backup.then(15, 0).at(16, 60), Held},
		{"a recovery", History{}.then(99, 4), formed.at(11, 100), Unknown},
		{"a rollback to before a recovery", formed.at(11, 100), History{}.then(99, 4).at(100, 2), Lost},
	} {
		if got := c.log.Judge(c.was.Position()); got != c.want {
			t.Errorf("[history] %s: got %s, want %s", c.name, got, c.want)
		}
	}
}
