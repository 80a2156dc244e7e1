package storage

import "slices"

// A feed gives a Sink the finished files of one log, as a scan verifies them.
type feed struct {
	to     *pipeline // nil once the sink has failed or been taken. Whoever reads the log later meets the same error
	files  int       // how many it has begun to give
	replay replay
}

func newFeed(to *pipeline, base EntryID) *feed {
	return &feed{to: to, replay: replay{base: base.Index, last: base}}
}

func (f *feed) addChunk(chunk []byte) {
	if f.to != nil && f.to.addChunk(chunk) != nil {
		f.drain()
	}
}

func (f *feed) addRecord(r *record) {
	if f.to != nil && f.to.addRecord(f.replay.keep(r)) != nil {
		f.drain()
	}
}

// drain waits until the sink has taken all that it was given.
func (f *feed) drain() {
	if f.to != nil && f.to.drain() != nil {
		f.to = nil
	}
}

// isFed reports whether all that the sink has been given is a prefix of this log.
func (f *LogInfo) isFed() bool { return f.feed != nil && f.feed.to != nil && f.feed.files == f.fed }

// CanResume reports whether Resume would return a sink.
func (f *LogInfo) CanResume() bool { return !f.Damaged && f.isFed() }

// WithoutSink returns the same log, to be read from its start.
func (f LogInfo) WithoutSink() *LogInfo {
	f.feed = nil
	return &f
}

// Resume takes the sink that a scan has given the start of this log, and returns the rest, for [Dir.ReadInto].
// If there is none, it returns nil and the whole log.
func (f *LogInfo) Resume() (Sink, *LogInfo) {
	if !f.CanResume() {
		return nil, f
	}
	sink, rest := f.feed.to.sink, *f
	f.feed.to = nil
	rest.resumeAt = &f.feed.replay.last
	next := f.files[len(f.replySegments)+1].name.number + uint64(f.fed-1) // the snapshot was fed first
	rest.spans = slices.DeleteFunc(slices.Clone(f.spans), func(s span) bool { return s.segment < next })
	return sink, &rest
}
