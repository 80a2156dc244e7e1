package storage

import "github.com/zeebo/xxh3"

// A feed gives a Sink one snapshot and the records after it, as scans verify them. A later scan, or one of another log
// with that snapshot, passes over the records that have been given. If it has met exactly those, it gives any that follow.
type feed struct {
	to     *pipeline // nil once the sink has failed or been taken. Whoever reads the log later meets the same error
	given  recordsID
	replay replay
}

// A recordsID is a hash of the records that follow a snapshot, up to some point.
type recordsID xxh3.Uint128

func (id recordsID) then(body []byte) recordsID {
	return recordsID(xxh3.Hash128Seed(body, id.Hi^id.Lo))
}

func newFeed(to *pipeline, base EntryID) *feed {
	return &feed{to: to, replay: replay{base: base.Index, last: base}}
}

// feedChunk is for the scan that has made the feed.
func (f *LogInfo) feedChunk(chunk []byte) error {
	if f.feed.isOpen() && f.feed.to.addChunk(chunk) != nil {
		f.feed.drain()
	}
	return nil
}

// feedRecord is told of each of the log's records in turn.
func (f *LogInfo) feedRecord(r *record, body []byte) {
	if !f.feed.isOpen() {
		return
	}
	isNext := f.isFed()
	f.records = f.records.then(body)
	if isNext {
		f.feed.given = f.records
		if f.feed.to.addRecord(f.feed.replay.keep(r)) != nil {
			f.feed.drain()
		}
	}
}

func (f *feed) isOpen() bool { return f != nil && f.to != nil }

// drain waits until the sink has taken all that it was given.
func (f *feed) drain() {
	if f.isOpen() && f.to.drain() != nil {
		f.to = nil
	}
}

// isFed reports whether the sink has been given this log, and nothing else.
func (f *LogInfo) isFed() bool { return f.feed.isOpen() && f.feed.given == f.records }

// IsLoaded reports whether TakeSink would return one.
func (f *LogInfo) IsLoaded() bool { return !f.Damaged && f.isFed() }

// WithoutSink returns the same log, to be read afresh.
func (f LogInfo) WithoutSink() *LogInfo {
	f.feed = nil
	return &f
}

// TakeSink returns the sink that scans have given all of this log, or nil if there is none.
func (f *LogInfo) TakeSink() (sink Sink) {
	if f.IsLoaded() {
		sink, f.feed.to = f.feed.to.sink, nil
	}
	return sink
}
