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
