package bench

import (
	"testing"
	"time"
)

func TestOnlyAFallInCPUTimeIsARestart(t *testing.T) {
	m := meter{last: map[string]Usage{}}
	for _, reading := range []Usage{
		{CPU: 100 * time.Second, Elections: 1},
		{CPU: 101 * time.Second}, // stalled, with old figures
		{CPU: 102 * time.Second, Elections: 1},
		{CPU: time.Second, Elections: 1}, // restarted, and elected
	} {
		m.note("voter", reading)
	}
	if m.cpu != 3*time.Second || m.results.Elections != 1 {
		t.Fatalf("counted %v and %d elections", m.cpu, m.results.Elections)
	}
}

func TestAProcessThatMissesEitherReadingIsUnmetered(t *testing.T) {
	m := meter{last: map[string]Usage{}}
	m.note("early", Usage{Unread: true})
	m.note("late", Usage{CPU: time.Second})
	m.note("early", Usage{CPU: time.Hour})
	m.note("late", Usage{Unread: true})
	if m.cpu != 0 || !m.last["early"].Unread || !m.last["late"].Unread {
		t.Fatalf("counted %v of %v", m.cpu, m.last)
	}
}

func TestStolenTimeIsTheWholeMachines(t *testing.T) {
	const stat = "cpu  1 2 3 4 5 6 7 250 9 10\ncpu0 1 2 3 4 5 6 7 100 9 10\n"
	if got := stolenTime(stat); got != 2500*time.Millisecond || stolenTime("") != 0 {
		t.Errorf("got %v", got)
	}
}
