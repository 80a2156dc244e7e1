package session

import (
	"testing"
	"time"
)

// countOnce applies an entry that increments a counter under an ID, and reports whether that took effect.
func countOnce(s *Store, at, window time.Duration, id string) bool {
	var b Batch
	b.Add(&Op{Kind: Increment, Key: []byte("n"), Delta: 1, ID: []byte(id)})
	terms, writes := CutTerms(append(AppendTerms(nil, Terms{IDWindow: window}), b.Writes()...))
	before := s.counter
	s.SetTerms(terms)
	s.Advance(at)
	s.Apply(writes)
	return s.counter != before
}

func TestAnIDIsRememberedForTheWindowOfItsOwnEntry(t *testing.T) {
	const short, long = 30 * time.Second, time.Hour
	for _, window := range []time.Duration{short, DefaultIDWindow, long} {
		for _, later := range []time.Duration{short, DefaultIDWindow, long} {
			s := New()
			countOnce(s, 0, window, "first")
			countOnce(s, time.Second, later, "second")
			if countOnce(s, min(window, later), later, "second") || countOnce(s, window, later, "first") {
				t.Errorf("with windows of %v and then %v, an ID was forgotten early", window, later)
			}
			if !countOnce(s, window+idWindowSlack+time.Second, later, "first") {
				t.Errorf("with windows of %v and then %v, an ID was kept", window, later)
			}
		}
	}
}

func TestTheDefaultWindowIsNotInTheLog(t *testing.T) {
	if stated := AppendTerms(nil, Terms{IDWindow: DefaultIDWindow}); len(stated) > 0 {
		t.Errorf("the first release could not read %x", stated)
	}
}
