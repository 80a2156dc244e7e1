package storage

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
)

// Read streams a log that ScanLogs found: first the snapshot's chunks, each valid only during its
// call, and then the records. The caller may keep their entries. Entries that the snapshot covers
// are left out. Read ends at exactly f.Last, even if the log has grown since. It fails if the log's
// owner has compacted it meanwhile, and the caller must then call ScanLogs again.
//
// Take the commit index from f and the term from Contents, since Read may skip records.
func (d *Dir) Read(f *LogInfo, chunk func([]byte) error, record func(Record) error) error {
	if err := d.read(f, chunk, record); err != nil {
		return fmt.Errorf("reading the log in %s/%s: %w", d.path, f.subdir, err)
	}
	return nil
}

func (d *Dir) read(f *LogInfo, chunk func([]byte) error, record func(Record) error) error {
	root, err := d.fs.Open(d.path)
	if err != nil {
		return err
	}
	defer root.Close()
	sub, err := d.openSubdir(root, f.subdir)
	if err != nil {
		return err
	}
	defer sub.close()
	files, err := sub.openFound(f)
	if err != nil {
		return err
	}

	replay := replay{base: f.Base.Index, last: f.Base, emit: record}
	if _, err := readSnapshotHead(files.snapshot); err != nil {
		return err
	} else if err := readState(files.replySegments, files.snapshot, chunk); err != nil {
		return err
	}
	for i, seg := range files.segments {
		if err := replay.span(seg, f.spans[i]); err != nil {
			return err
		}
	}
	if replay.last != f.Last {
		return fmt.Errorf("it now ends at entry %d, not %d", replay.last.Index, f.Last.Index)
	}
	return nil
}

type foundFiles struct {
	snapshot                *frameReader
	replySegments, segments []*frameReader
}

func (s *subdir) openFound(f *LogInfo) (files foundFiles, err error) {
	if _, err := s.readManifest(); err != nil {
		return files, err
	}
	s.salts = f.salts
	files.snapshot, err = s.openLogFile(f.snapshot)
	if err != nil {
		return files, err
	}
	for _, name := range f.replySegments {
		replySegment, err := s.openLogFile(name)
		if err != nil {
			return files, err
		}
		files.replySegments = append(files.replySegments, replySegment)
	}
	for _, span := range f.spans {
		seg, err := s.openSegment(fileName{series: f.snapshot.series, number: span.segment})
		if err != nil {
			return files, err
		}
		files.segments = append(files.segments, seg)
	}
	return files, nil
}

// openSegment prefers the closed name, as ScanLogs does, and allows for a rename between two tries.
func (s *subdir) openSegment(name fileName) (seg *frameReader, err error) {
	for _, suffix := range [...]string{closedSuffix, openSuffix, closedSuffix} {
		seg, err = s.openLogFile(name.with(suffix))
		if !errors.Is(err, fs.ErrNotExist) {
			break
		}
	}
	return seg, err
}

// replay gives a caller the records of a LogInfo.
type replay struct {
	base   uint64
	last   EntryID
	record record
	emit   func(Record) error
}

func (p *replay) span(seg *frameReader, span span) error {
	defer seg.release()
	if span.to > seg.size {
		return seg.asDamage(io.EOF)
	}
	for seg.seek(span.from); seg.offset < span.to; {
		at := seg.offset
		body, err := seg.nextRequired()
		if err != nil {
			return err
		}
		if !p.record.parse(body) || len(p.record.entries) > 0 && p.record.entries[0].Index-1 > p.last.Index {
			return seg.damaged(at, malformed)
		}
		if err := p.emit(p.keep(&p.record)); err != nil {
			return err
		}
	}
	return nil
}

// keep copies a record out of the reader's buffer.
func (p *replay) keep(read *record) Record {
	r := Record{Term: read.term, Commit: read.commit}
	for _, e := range read.entries {
		if e.Index > p.base {
			r.Entries, p.last = append(r.Entries, e.keep()), e.EntryID
		}
	}
	return r
}
