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
