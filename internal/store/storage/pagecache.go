package storage

// A small log is written over its spares within seconds, in the same cached pages. A large one would pass gigabytes
// through the page cache that nobody reads. Each append would then wait for fresh memory: for the kernel to reclaim
// some or, in a virtual machine, for the host to supply it. So a large log's files leave the cache once they are on the
// device, and the next ones take the same pages. The price is that a restart reads from the device. They also leave it
// after they have been kept or scrubbed, since a restart must read a cached file a second time (see keep.go).
// See journal/large-stores.md.

const (
	defaultCachedBytes = 128 << 20
	// blockBytes is the unit in which a file system reads a file, or a multiple of it.
	blockBytes = 4 << 10
)

// uncaches reports whether a file should leave the page cache, given how much of the log or a snapshot has been written.
func (o *Writer) uncaches(written int64) bool {
	large := max(written, o.current().snapshot.end) > o.dir.CachedBytes
	if large {
		o.hasUncached.Store(true)
	}
	return large
}

// closeFinished closes a file of a log of some size. Emptying its cache can take milliseconds, for which no append should wait.
func (o *Writer) closeFinished(file File, logBytes int64) {
	if !o.uncaches(logBytes) {
		file.Close()
		return
	}
	o.dir.Start(func() {
		_ = file.Uncache() // if it fails, the pages just stay
		file.Close()
	})
}

// coverLastBlock writes zeros over the stale block in which the queued frames and their marker will end. A write
// of only part of a block that is not cached would first have to read it from the device.
func (w *frameWriter) coverLastBlock() error {
	end := w.written + int64(len(w.pending))
	from, to := max(end/blockBytes*blockBytes, w.covered), min((end+markerBytes+blockBytes-1)/blockBytes*blockBytes, w.uncached)
	if from >= to {
		return nil
	}
	w.covered = to
	return w.file.Zero(from, to)
}
