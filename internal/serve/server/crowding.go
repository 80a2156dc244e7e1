package server

import (
	"fmt"
	"os"
	"sync"
	"time"

	"example.com/muster/internal/store/storage"
)

// A starting voter scans and replays its log and copies its state, which takes a whole core for
// about a second. On a machine that is short of cores, that delays the rounds of every
// other voter there. So on such a machine it works in short steps, and rests between them
// for longer the busier the others are. See journal/bugs/a-drain-stalls.md.
const (
	// crowdedPressure is the percentage of time in which some thread waits for a processor on a machine that is in use.
	crowdedPressure = 10
	// startStep is the work between two rests.
	startStep = time.Millisecond
	// longestStartStep bounds one rest.
	longestStartStep = 20 * time.Millisecond
	// startLook is how often the load is measured. Linux counts idle time in ticks of 10 ms.
	startLook = 30 * time.Millisecond
	// longRead tells the reading of a log from that of a manifest.
	longRead = 32 << 10
	// startTime is how long after the process began it may still rest.
	startTime = 10 * time.Second
	// mostStartRest bounds all of these rests together, since the group is a voter short meanwhile.
	// They shrink as it nears, so that the last of the work does not come all at once.
	mostStartRest = 4 * time.Second
)

// newStartPacer returns nil unless the machine was in use before this start. If all its voters start together,
// no rest helps anybody. Without Linux's pressure stall information it returns nil too.
func newStartPacer(now func() time.Duration) *startPacer {
	var pressure float64
	text, _ := os.ReadFile("/proc/pressure/cpu")
	_, _ = fmt.Sscanf(string(text), "some avg10=%f", &pressure)
	if pressure < crowdedPressure {
		return nil
	}
	var meter processorMeter
	others := func() float64 {
		load, _ := meter.measure()
		return load.Machine - load.Own/float64(max(meter.last.processors, 1))
	}
	others()
	return &startPacer{now: now, used: ownTime, sleep: time.Sleep, measure: others, measuredAt: now(), until: now() + startTime}
}

// A startPacer spreads out the disk work of a voter that has started on a crowded machine.
type startPacer struct {
	// used is the processor time of all threads, since others replay what the one that rests has read.
	now, used func() time.Duration
	sleep     func(time.Duration)
	// measure returns the share of the processors that other processes have used since its last call.
	measure func() float64
	until   time.Duration // when the start is taken to be over

	mu         sync.Mutex
	others     float64
	measuredAt time.Duration
	counted    time.Duration // of used
	rested     time.Duration
}

// rest follows a step of work. It reports false if there is room for such work, and once the start is over.
// A nil startPacer never rests.
func (p *startPacer) rest() bool {
	if p == nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	now := p.now()
	if now >= p.until {
		return false
	}
	if now-p.measuredAt >= startLook {
		p.others, p.measuredAt = p.measure(), now
	}
	// A step earns no rest if others use half the machine, and sixteen times its length if they use four fifths.
	times := 16 * min(max(p.others-0.5, 0)/0.3, 1) * (1 - float64(p.rested)/float64(mostStartRest))
	if step := p.used() - p.counted; step >= startStep {
		rest := time.Duration(times * float64(min(step, longestStartStep)))
		p.counted, p.rested = p.counted+step, p.rested+rest
		p.sleep(rest)
	}
	return times >= catchUpRest
}

// A pacedFS calls rest before each long read. Scanning and replaying a log consist of those.
type pacedFS struct {
	storage.FS
	pacer *startPacer
}

func (fs pacedFS) Open(path string) (storage.Folder, error) { return fs.paced(fs.FS.Open(path)) }

func (fs pacedFS) paced(f storage.Folder, err error) (storage.Folder, error) {
	if err != nil {
		return nil, err
	}
	return pacedFolder{f, fs}, nil
}

type pacedFolder struct {
	folder
	fs pacedFS
}

// folder names the embedded interface, which has a method called Folder.
type folder = storage.Folder

func (f pacedFolder) Folder(name string) (storage.Folder, error) {
	return f.fs.paced(f.folder.Folder(name))
}

func (f pacedFolder) Open(name string) (storage.File, error) {
	file, err := f.folder.Open(name)
	if err != nil {
		return nil, err
	}
	return pacedFile{file, f.fs.pacer}, nil
}

type pacedFile struct {
	storage.File
	pacer *startPacer
}

func (f pacedFile) ReadAt(data []byte, offset int64) (int, error) {
	if len(data) >= longRead {
		f.pacer.rest()
	}
	return f.File.ReadAt(data, offset)
}
