package replica

import (
	"cmp"
	"fmt"
	"math"

	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/storage"
)

// A Reader reads a log that was found on disk. See [storage.Dir].
type Reader interface {
	ReadInto(*storage.LogInfo, storage.Sink) error
	Overlap(task func()) (wait func())
}

// A loader builds a replica from a log, as far as the records say that it is committed.
type loader struct {
	*Replica
	snapshot   *session.Loader
	err        error // of the snapshot's meta
	trailBytes int64
	commit     uint64 // no later entry is applied, whatever a record says
}

// NewLoader returns a sink with which a scan does the work of Load.
func NewLoader(disk Reader, log *storage.LogInfo, trailBytes int64) storage.Sink {
	l := &loader{Replica: &Replica{Applied: log.Base}, trailBytes: trailBytes, commit: math.MaxUint64}
	l.snapshot = session.NewOverlappingLoader(disk.Overlap)
	l.TailKey, l.err = decodeMeta(log.Meta, &l.Roster)
	return l
}

func (l *loader) Chunk(chunk []byte) storage.Step {
	items, free, err := session.ExpandChunk(chunk)
	if err != nil {
		return storage.Refusal(err)
	}
	return storage.Step{Bytes: cap(items), Take: func() error {
		defer free()
		return cmp.Or(l.err, l.snapshot.Add(items))
	}}
}

func (l *loader) Record(record storage.Record) storage.Step {
	decoded, size, err := decodeStored(record.Entries)
	if err != nil {
		return storage.Refusal(err)
	}
	return storage.Step{Bytes: size, Take: func() error {
		l.Expect(decoded)
		return l.take(record)
	}}
}

func (l *loader) take(record storage.Record) error {
	if l.Sessions == nil && l.err == nil {
		l.Sessions, l.err = l.snapshot.Done()
	}
	if l.err != nil {
		return l.err
	}
	l.Sessions.DeferIndexing(true)
	l.Tail = Overwrite(l.Tail, record.Entries)
	l.applyTail(min(record.Commit, l.commit))
	l.Trail.trim(l.trailBytes)
	return nil
}

// Load reads a log, and applies it as far as that log itself knows it to be committed.
// The replica's Trail has at most trailBytes.
func Load(disk Reader, log *storage.LogInfo, trailBytes int64) (*Replica, error) {
	var err error
	l, isLoaded := log.TakeSink().(*loader)
	if !isLoaded {
		l = NewLoader(disk, log, trailBytes).(*loader)
		l.commit = log.Commit
		err = disk.ReadInto(log, l)
	}
	if err == nil {
		err = l.take(storage.Record{Commit: log.Commit})
	}
	if err != nil {
		return nil, fmt.Errorf("reading the log: %w", err)
	}
	l.Sessions.DeferIndexing(false)
	l.SetSource(log)
	return l.Replica, nil
}
