package storage

import (
	"crypto/sha256"
	"slices"

	"example.com/muster/internal/store/binfmt"
)

// A ScanCache lets a series of scans read each finished file once, whichever subdirectories have links to it.
//
// Every scan still lists the directory, opens every file, and reads the manifests and the open segments, so it sees
// all that any process has written. It passes over only snapshots, reply segments and closed segments, which no process
// changes, and only while the file, its size and its time are the same. So it can miss nothing but rot since the first scan.
type ScanCache struct {
	// Above is the size in bytes up to which a log is read afresh each time.
	Above int64
	// NewSink, if set, is called for the first larger log that is read. See [LogInfo.TakeSink].
	NewSink func(*LogInfo) Sink

	// What the latest scan has not met is forgotten.
	met, before map[prefixID]*prefix
	feed        *feed
	start       func(func()) func()
}

// A prefix is the state of a logScan that has read a log's first few files, and found no damage.
type prefix struct {
	found   LogInfo
	term    uint64
	reached logOffset
}

// A prefixID is a hash of the identities of those files.
type prefixID [sha256.Size]byte

func (id prefixID) then(r *frameReader, end int64) prefixID {
	i := r.info
	return sha256.Sum256(binfmt.AppendNumbers(id[:], i.Device, i.Inode, uint64(i.Size), uint64(i.Modified), r.salt, uint64(end)))
}

// Rescan is ScanLogs with a cache, which may be nil. Calls with one cache must not overlap.
func (d *Dir) Rescan(c *ScanCache) (Contents, error) {
	if c == nil {
		return d.ScanLogs()
	}
	c.met, c.before, c.start = nil, c.met, d.Start
	found, err := d.scanUntilStable(true, c)
	c.feed.drain()
	return found, err
}

// once calls read, which reads the files that end the prefix id, unless the cache has the result.
func (s *logScan) once(id prefixID, read func() error) error {
	c, f := s.cache, s.found
	if c == nil || f == nil || s.damage != nil {
		return read()
	}
	p := c.met[id]
	if p == nil {
		p = c.before[id]
	}
	if p == nil {
		if c.NewSink != nil && len(f.files) == 0 {
			c.feed, c.NewSink = newFeed(newPipeline(c.NewSink(f), c.start), f.Base), nil
			f.feed = c.feed
		}
		if err := read(); err != nil || s.damage != nil {
			return err
		}
		p = &prefix{f.clone(), s.term, s.reached}
	} else {
		known := p.found.clone()
		known.subdir, known.snapshot, known.replySegments, known.salts = f.subdir, f.snapshot, f.replySegments, f.salts
		*f, s.term, s.reached = known, p.term, p.reached
	}
	if c.met == nil {
		c.met = map[prefixID]*prefix{}
	}
	c.met[id], s.prefix = p, id
	return nil
}

func (f *LogInfo) clone() LogInfo {
	c := *f
	c.Changes, c.spans, c.files = slices.Clone(f.Changes), slices.Clone(f.spans), slices.Clip(f.files)
	return c
}

// DropSink lets go of any sink, and makes no other.
func (c *ScanCache) DropSink() {
	c.NewSink = nil
	if c.feed != nil {
		c.feed.to = nil
	}
}
