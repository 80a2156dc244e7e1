package storage

import (
	"cmp"
	"sync/atomic"
)

// A Sink is given a log's chunks and records, as [Dir.Read] gives them. Its methods do the work on each that needs nothing
// from the ones before, such as checking and decompressing. They are called on any goroutine, in any order, and may overlap everything.
type Sink interface {
	// Chunk's argument is valid until its step has been taken.
	Chunk([]byte) Step
	Record(Record) Step
}

// A Step is the rest of a sink's work on one chunk or record.
type Step struct {
	// Take is called in the log's order, on any goroutine, and never beside another. After an error no more are called.
	Take func() error
	// Bytes is the memory that the step holds until then.
	Bytes int
}

// Refusal returns a step that fails.
func Refusal(err error) Step { return Step{Take: func() error { return err }} }

const (
	// batchBytes of the log make one task, which takes a millisecond or two.
	batchBytes = 128 << 10
	// A batch stops preparing steps ahead of its turn once they hold preparedBytes. That bounds the memory, however well a log has compressed.
	preparedBytes = 4 << 20
	// batchesAhead keeps three cores preparing while one takes steps.
	batchesAhead = 6
)

// A pipeline has a sink prepare several batches at once. A batch's steps are taken by the task that has prepared them, or by the
// one that has taken those before, whichever comes later. So while preparation keeps ahead, one core takes them all, with its cache warm.
type pipeline struct {
	sink  Sink
	start func(task func()) (wait func())

	gathered *batch
	running  []*batch // oldest first
	err      error    // the first, among the batches that have been awaited
}

type batch struct {
	items  []func() Step
	memory []byte // of the chunks
	bytes  int
	steps  []Step // of its first items
	next   *batch

	// awaited counts down from two: its own preparation, and the steps of the batch before.
	awaited atomic.Int32
	done    chan struct{}
	err     error // its own or an earlier batch's, once it is done
}

func newBatch() *batch {
	b := &batch{done: make(chan struct{})}
	b.awaited.Store(2)
	return b
}

func newPipeline(sink Sink, start func(func()) func()) *pipeline {
	first := newBatch()
	first.awaited.Add(-1)
	return &pipeline{sink: sink, start: start, gathered: first}
}

// addChunk and addRecord report an error some time after it has happened.
func (p *pipeline) addChunk(chunk []byte) error {
	b, sink := p.gathered, p.sink
	b.memory = append(b.memory, chunk...)
	kept := b.memory[len(b.memory)-len(chunk):]
	return p.add(func() Step { return sink.Chunk(kept) }, len(chunk))
}

func (p *pipeline) addRecord(r Record) error {
	const overhead = 128
	sink, bytes := p.sink, overhead
	for _, e := range r.Entries {
		bytes += overhead + len(e.GetData())
	}
	return p.add(func() Step { return sink.Record(r) }, bytes)
}

func (p *pipeline) add(prepare func() Step, bytes int) error {
	b := p.gathered
	b.items, b.bytes = append(b.items, prepare), b.bytes+bytes
	if b.bytes >= batchBytes {
		p.startGathered()
	}
	return p.err
}

func (p *pipeline) startGathered() {
	b := p.gathered
	b.next = newBatch()
	p.gathered, p.running = b.next, append(p.running, b)
	p.start(func() {
		b.prepare()
		for ; b.awaited.Add(-1) == 0; b = b.next {
			b.take()
		}
	})
	if len(p.running) > batchesAhead {
		p.gathered.memory = p.awaitOldest().memory[:0]
	}
}

func (b *batch) prepare() {
	for held := 0; held < preparedBytes && len(b.steps) < len(b.items); held += b.steps[len(b.steps)-1].Bytes {
		b.steps = append(b.steps, b.items[len(b.steps)]())
	}
}

func (b *batch) take() {
	for i := 0; i < len(b.items) && b.err == nil; i++ {
		if i == len(b.steps) {
			b.steps = append(b.steps, b.items[i]())
		}
		b.err, b.steps[i] = b.steps[i].Take(), Step{}
	}
	b.next.err = b.err
	close(b.done)
}

func (p *pipeline) awaitOldest() *batch {
	b := p.running[0]
	<-b.done
	p.running[0], p.running, p.err = nil, p.running[1:], b.err
	return b
}

// drain returns once every step has been taken, or one has failed.
func (p *pipeline) drain() error {
	if len(p.gathered.items) > 0 {
		p.startGathered()
	}
	for len(p.running) > 0 {
		p.awaitOldest()
	}
	return p.err
}

// Overlap calls Dir.Start, for a sink whose steps can share their own work among cores.
func (d *Dir) Overlap(task func()) (wait func()) { return d.Start(task) }

// ReadInto is [Dir.Read] for a sink.
func (d *Dir) ReadInto(f *LogInfo, sink Sink) error {
	p := newPipeline(sink, d.Start)
	err := d.Read(f, p.addChunk, p.addRecord)
	refusal := p.drain()
	return cmp.Or(err, refusal)
}
