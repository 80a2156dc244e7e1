package storage

import (
	"cmp"
	"slices"
)

// A Sink is given a log as [Dir.Read] would give it. The calls do not overlap, but may be on any goroutine.
type Sink interface {
	Chunk([]byte) error
	Record(Record) error
	// Expand and Check are called first, so that two cores share the work. They may overlap the calls above.
	// Chunk is given what Expand returns, which need be valid only until its next call.
	Expand(chunk []byte) ([]byte, error)
	Check(Record) error
}

// A feed gives a Sink the finished files of one log, as a scan verifies them. It gathers one batch while the sink takes the other.
type feed struct {
	sink   Sink // nil once it has failed or been taken. Whoever reads the log later meets the same error
	files  int  // how many it has begun to give
	replay replay

	gathered, given *batch
	start           func(task func()) (wait func())
	wait            func() // for given
}

// A batch has chunks or records, never both.
type batch struct {
	chunks  [][]byte
	memory  []byte // of the chunks
	records []Record
	bytes   int
	err     error
}

const batchBytes = 1 << 20

func newFeed(sink Sink, base EntryID, start func(func()) func()) *feed {
	return &feed{sink: sink, replay: replay{base: base.Index, last: base}, gathered: &batch{}, given: &batch{}, start: start, wait: func() {}}
}

func (f *feed) addChunk(chunk []byte) {
	if f.sink == nil {
		return
	}
	b := f.gathered
	chunk, err := f.sink.Expand(chunk)
	b.err = cmp.Or(b.err, err)
	b.memory = append(b.memory, chunk...)
	b.chunks = append(b.chunks, b.memory[len(b.memory)-len(chunk):])
	f.added(len(chunk))
}

func (f *feed) addRecord(r *record, bytes int) {
	if f.sink == nil {
		return
	}
	b, kept := f.gathered, f.replay.keep(r)
	b.records, b.err = append(b.records, kept), cmp.Or(b.err, f.sink.Check(kept))
	f.added(bytes)
}

func (f *feed) added(bytes int) {
	f.gathered.bytes += bytes
	if f.gathered.bytes >= batchBytes {
		f.give()
	}
}

func (f *feed) give() {
	f.await()
	b, sink := f.gathered, f.sink
	f.gathered, f.given = &batch{memory: f.given.memory[:0]}, b
	if sink == nil {
		return
	}
	f.wait = f.start(func() {
		for i := 0; i < len(b.chunks) && b.err == nil; i++ {
			b.err = sink.Chunk(b.chunks[i])
		}
		for i := 0; i < len(b.records) && b.err == nil; i++ {
			b.err = sink.Record(b.records[i])
		}
	})
}

func (f *feed) await() {
	f.wait()
	if f.given.err != nil {
		f.sink = nil
	}
}

// isFed reports whether all that the sink has been given is a prefix of this log.
func (f *LogInfo) isFed() bool { return f.feed != nil && f.feed.sink != nil && f.feed.files == f.fed }

// CanResume reports whether Resume would return a sink.
func (f *LogInfo) CanResume() bool { return !f.Damaged && f.isFed() }

// WithoutSink returns the same log, to be read from its start.
func (f LogInfo) WithoutSink() *LogInfo {
	f.feed = nil
	return &f
}

// Resume takes the sink that a scan has given the start of this log, and returns the rest, for [Dir.Read].
// If there is none, it returns nil and the whole log.
func (f *LogInfo) Resume() (Sink, *LogInfo) {
	if !f.CanResume() {
		return nil, f
	}
	sink, rest := f.feed.sink, *f
	f.feed.sink = nil
	rest.resumeAt = &f.feed.replay.last
	next := f.files[len(f.replySegments)+1].name.number + uint64(f.fed-1) // the snapshot was fed first
	rest.spans = slices.DeleteFunc(slices.Clone(f.spans), func(s span) bool { return s.segment < next })
	return sink, &rest
}
