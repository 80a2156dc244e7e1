package server

import (
	"fmt"
	"os"
	"time"

	"example.com/muster/internal/storage"
)

// A starting voter replays its log and copies its state, which takes a whole core for
// about a second. On a machine that is short of cores, that delays the rounds of every
// other voter there. So on such a machine it works in short steps, and rests between them.
const (
	// crowdedPressure is the percentage of time in which some thread waits for a processor on a crowded machine.
	crowdedPressure = 10
	// After each startStep of work the voter rests for startRest times as long.
	startStep, startRest = time.Millisecond, 5
	// mostStartRest bounds all of these rests together, since the group is a voter short meanwhile.
	mostStartRest = 4 * time.Second
)

// crowded reports whether the machine has lately been short of processors. Without Linux's
// pressure stall information it reports false.
func crowded() bool {
	var pressure float64
	text, _ := os.ReadFile("/proc/pressure/cpu")
	_, _ = fmt.Sscanf(string(text), "some avg10=%f", &pressure)
	return pressure >= crowdedPressure && os.Getenv("MUSTER_TRIAL_UNPACED") == ""
}

// A pacedDisk is a data directory whose logs are replayed at a pacer's pace.
type pacedDisk struct {
	*storage.Dir
	pacer *pacer
}

func (d pacedDisk) Read(log *storage.LogInfo, chunk func([]byte) error, record func(storage.Record) error) error {
	resumed := d.pacer.now()
	rest := func() {
		if step := d.pacer.now() - resumed; step >= startStep {
			d.pacer.restAtStart(step)
			resumed = d.pacer.now()
		}
	}
	return d.Dir.Read(log,
		func(data []byte) error { rest(); return chunk(data) },
		func(r storage.Record) error { rest(); return record(r) })
}

// restAtStart rests after a step, and reports false if there is no allowance for that.
func (p *pacer) restAtStart(step time.Duration) bool {
	rest := startRest * min(step, 10*startStep)
	if p.startAllowance.Add(-int64(rest)) < 0 {
		return false
	}
	p.sleep(rest)
	return true
}
