package server

import (
	"fmt"
	"os"
	"runtime"
	"sync"
	"time"

	"example.com/muster/internal/store/storage"
)

// A starting voter scans and replays its log and copies its state, which takes a whole core for
// about a second. On a machine that is short of cores, that delays the rounds of every
// other voter there. So on such a machine it works in short steps, and rests between them.
const (
	// crowdedPressure is the percentage of time in which some thread waits for a processor on a crowded machine.
	crowdedPressure = 10
	// spareCores is how many idle cores show that a machine is not, whatever the pressure.
	// On a large machine some thread is often waiting for a moment while most cores are idle.
	spareCores = 2
	// After each startStep of work the voter rests for startRest times as long.
	startStep, startRest = time.Millisecond, 5
	// longestStartStep keeps a wait between two steps from earning a long rest.
	longestStartStep = 10 * time.Millisecond
	// longRead tells the reading of a log from that of a manifest.
	longRead = 32 << 10
	// startTime is how long after the process began it may still rest.
	startTime = 10 * time.Second
	// mostStartRest bounds all of these rests together, since the group is a voter short meanwhile.
	mostStartRest = 4 * time.Second
)

// crowded reports whether the machine has lately been short of processors. Without Linux's
// pressure stall information it reports false.
func crowded() bool {
	pressure, load := readNumber("/proc/pressure/cpu", "some avg10=%f"), readNumber("/proc/loadavg", "%f")
	return pressure >= crowdedPressure && load+spareCores >= float64(runtime.NumCPU())
}

// readNumber returns 0 if the file is missing or has another format.
func readNumber(path, format string) (n float64) {
	text, _ := os.ReadFile(path)
	_, _ = fmt.Sscanf(string(text), format, &n)
	return n
}

// A startPacer spreads out the disk work of a voter that has started on a crowded machine.
type startPacer struct {
	now   func() time.Duration
	sleep func(time.Duration)
	until time.Duration // when the start is taken to be over

	mu      sync.Mutex
	resumed time.Duration // when the last rest ended
	rested  time.Duration
}

// rest follows a step of work. It reports false once the start is over or has rested enough.
// A nil startPacer, as a machine with cores to spare has, never rests.
func (p *startPacer) rest() bool {
	if p == nil {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	now := p.now()
	if now >= p.until || p.rested >= mostStartRest {
		return false
	}
	if step := now - p.resumed; step >= startStep {
		rest := startRest * min(step, longestStartStep)
		p.sleep(rest)
		p.resumed, p.rested = p.now(), p.rested+rest
	}
	return true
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
