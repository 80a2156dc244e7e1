package server

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/store/memory"
)

// usage returns what the process takes of its machine. It never waits for the disk.
func (s *server) usage() adminapi.Usage {
	u := adminapi.Usage{Memory: memory.Private(), CPUSeconds: cpuTime().Seconds()}
	u.DiskFree, u.DiskSize = s.disk.read(s.cfg.Data)
	if id := s.disk.id.Load(); id != nil {
		u.DiskID = *id
	}
	return u
}

func cpuTime() time.Duration {
	var u unix.Rusage
	unix.Getrusage(unix.RUSAGE_SELF, &u)
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

// diskPatience is how long a status or a scrape waits to learn the free space.
const diskPatience = 50 * time.Millisecond

// A diskGauge measures a file system that may hang. At most one measurement is
// in flight, and readers make do with the last one while it is.
type diskGauge struct {
	measuring  atomic.Bool
	free, size atomic.Int64 // zero until a measurement has succeeded
	id         atomic.Pointer[string]
	device     uint64 // which id names. Only a measurement uses it.
}

func (g *diskGauge) read(path string) (free, size int64) {
	if g.measuring.CompareAndSwap(false, true) {
		done := make(chan struct{})
		go func() {
			defer close(done)
			defer g.measuring.Store(false)
			var file unix.Stat_t
			if unix.Stat(path, &file) == nil && (g.id.Load() == nil || uint64(file.Dev) != g.device) {
				g.device = uint64(file.Dev)
				g.id.Store(new(diskID(g.device)))
			}
			var fs unix.Statfs_t
			if unix.Statfs(path, &fs) == nil {
				g.free.Store(int64(fs.Bavail) * fs.Bsize)
				g.size.Store(int64(fs.Blocks) * fs.Bsize)
			}
		}()
		select {
		case <-done:
		case <-time.After(diskPatience):
		}
	}
	return g.free.Load(), g.size.Load()
}
