package fleet

import (
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// A data disk may be mounted and never answer, as a network file system does whose server is away. A host
// must start its witnesses all the same, so whatever `muster up` does on that disk begins with CheckDataDisk.

// probePatience is how long a disk's first caller waits for it. Later callers share that wait.
const probePatience = time.Second

// CheckDataDisk returns an error while the disk of a slot's data directory has yet to answer.
func (c *Config) CheckDataDisk(v Voter) error {
	dir := c.DataDir(v.Group, v.Slot)
	if err := dataDisks.check(filepath.Dir(dir), dir); err != nil {
		return fmt.Errorf("%w: mend that disk, or unmount it", err)
	}
	return nil
}

var dataDisks = probes{touch: func(path string) { _, _ = os.Stat(path) }}

// probes keeps at most one look at each path under way.
type probes struct {
	touch func(path string)

	mu      sync.Mutex
	pending map[string]*probe
}

type probe struct {
	began time.Time
	done  chan struct{}
}

// check looks at some paths in turn. An answer that came too late counts for the next caller, so a slow disk only delays.
func (ps *probes) check(paths ...string) error {
	for _, path := range paths {
		if !ps.begin(path).answers() {
			return fmt.Errorf("%s does not answer", path)
		}
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, path := range paths {
		delete(ps.pending, path)
	}
	return nil
}

func (ps *probes) begin(path string) *probe {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.pending == nil {
		ps.pending = map[string]*probe{}
	}
	if ps.pending[path] == nil {
		p := &probe{time.Now(), make(chan struct{})}
		ps.pending[path] = p
		go func() {
			ps.touch(path)
			close(p.done)
		}()
	}
	return ps.pending[path]
}

func (p *probe) answers() bool {
	select {
	case <-p.done:
		return true
	case <-time.After(max(probePatience-time.Since(p.began), time.Millisecond)):
		return false
	}
}
