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
	// NewSink, if set, is called for the first larger log that is read. See [LogInfo.Resume].
	NewSink func(*LogInfo) Sink

	// What the latest scan has not met is forgotten.
	met, before map[prefixID]*prefix
	feed        *feed
}

// A Sink is given a log as [Dir.Read] would give it.
type Sink interface {
	Chunk([]byte) error
	Record(Record) error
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

// A feed gives a Sink the finished files of one log, as they are verified.
type feed struct {
	sink   Sink // nil once it has failed or been taken
	files  int  // how many it has begun to give
	replay replay
}

// Rescan is ScanLogs with a cache, which may be nil. Calls with one cache must not overlap.
func (d *Dir) Rescan(c *ScanCache) (Contents, error) {
	if c != nil {
		c.met, c.before = nil, c.met
	}
	return d.scanUntilStable(true, c)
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
		s.beginFeeding()
		err := read()
		fed := s.feed != nil
		s.feed = nil
		if err != nil || s.damage != nil {
			return err
		}
		if fed {
			f.fed++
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

// beginFeeding sets s.feed if the file that is about to be read is the next one that the sink needs.
func (s *logScan) beginFeeding() {
	c, f := s.cache, s.found
	if c.NewSink != nil && len(f.files) == 0 {
		f.feed, c.NewSink = &feed{sink: c.NewSink(f), replay: replay{base: f.Base.Index, last: f.Base}}, nil
		c.feed = f.feed
	}
	if f.isFed() {
		s.feed = f.feed
		s.feed.files++
	} else {
		f.feed = nil
	}
}

// isFed reports whether all that the sink has been given is a prefix of this log.
func (f *LogInfo) isFed() bool { return f.feed != nil && f.feed.sink != nil && f.feed.files == f.fed }

// give drops a sink that fails. Whoever reads the log later meets the same error.
func (f *feed) give(to func(Sink) error) {
	if f != nil && f.sink != nil && to(f.sink) != nil {
		f.sink = nil
	}
}

// DropSink lets go of any sink, and makes no other.
func (c *ScanCache) DropSink() {
	c.NewSink = nil
	if c.feed != nil {
		c.feed.sink = nil
	}
}

// Resume takes the sink that a scan has given the start of this log, and returns the rest, for [Dir.Read].
// If there is none, it returns nil and the whole log.
func (f *LogInfo) Resume() (Sink, *LogInfo) {
	if f.Damaged || !f.isFed() {
		return nil, f
	}
	sink, rest := f.feed.sink, *f
	f.feed.sink = nil
	rest.resumeAt = &f.feed.replay.last
	next := f.files[len(f.replySegments)+1].name.number + uint64(f.fed-1) // the snapshot was fed first
	rest.spans = slices.DeleteFunc(slices.Clone(f.spans), func(s span) bool { return s.segment < next })
	return sink, &rest
}
