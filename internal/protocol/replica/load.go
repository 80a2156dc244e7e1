package replica

import (
	"cmp"
	"fmt"

	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/storage"
)

// A Reader reads a log that was found on disk. See [storage.Dir].
type Reader interface {
	Read(log *storage.LogInfo, chunk func([]byte) error, record func(storage.Record) error) error
}

// A loader builds a replica from a log, as far as the records say that it is committed.
type loader struct {
	*Replica
	snapshot   *session.Loader
	expander   session.ChunkExpander
	err        error // of the snapshot's meta
	trailBytes int64
}

// NewLoader returns a sink with which a scan does most of the work of Load.
func NewLoader(log *storage.LogInfo, trailBytes int64) storage.Sink {
	l := &loader{Replica: &Replica{Applied: log.Base}, snapshot: session.NewLoader(), trailBytes: trailBytes}
	l.TailKey, l.err = decodeMeta(log.Meta, &l.Roster)
	return l
}

func (l *loader) Chunk(chunk []byte) error { return cmp.Or(l.err, l.snapshot.Add(chunk)) }

func (l *loader) Expand(chunk []byte) ([]byte, error) { return l.expander.Expand(chunk) }

func (l *loader) Check(record storage.Record) error { return checkStored(record.Entries) }

// Record takes one that has passed Check.
func (l *loader) Record(record storage.Record) error {
	if l.Sessions == nil && l.err == nil {
		l.Sessions, l.err = l.snapshot.Done()
	}
	if l.err != nil {
		return l.err
	}
	l.Tail = Overwrite(l.Tail, record.Entries)
	l.applyTail(record.Commit)
	l.Trail.trim(l.trailBytes)
	return nil
}

// Load reads a log, and applies it as far as that log itself knows it to be committed.
// The replica's Trail has at most trailBytes.
func Load(disk Reader, log *storage.LogInfo, trailBytes int64) (*Replica, error) {
	sink, rest := log.Resume()
	if sink == nil {
		sink = NewLoader(log, trailBytes)
	}
	err := disk.Read(rest, sink.Chunk, func(record storage.Record) error {
		if err := sink.Check(record); err != nil {
			return err
		}
		record.Commit = min(record.Commit, log.Commit)
		return sink.Record(record)
	})
	if err == nil {
		err = sink.Record(storage.Record{Commit: log.Commit})
	}
	if err != nil {
		return nil, fmt.Errorf("reading the log: %w", err)
	}
	r := sink.(*loader).Replica
	r.SetSource(log)
	return r, nil
}
