package storage

import (
	"bufio"
	"errors"
	"fmt"
	"path/filepath"
	"syscall"

	"example.com/muster/internal/store/binfmt"
)

// A process that starts on a large log keeps that log's files instead of copying its state. It gives the snapshot,
// the reply segments and the closed segments hard links in its own subdirectory, and copies only the open segment.
// The log's owner may be alive, and cannot harm them:
//
//   - It writes to a finished file only to reuse it, after it has renamed the file and found no other link. Each file
//     is seen to have its old name after the link is made, so the link is there by then.
//   - It may append to the open segment, whose last record may also have failed to sync. Hence the copy.
//
// Each linked file is synced, since it may be an operator's fresh copy, and is read back unless the scan has just read it from the device.
// The files keep their numbers and their salts, and a file of salts lists those. As in a Reset, the new series counts from when
// its snapshot gets its name.

// A foundFile is a file as a scan has verified it.
type foundFile struct {
	logFile
	salt uint64
	// cold means that none of it was cached, so the scan has read it all from the device.
	cold bool
}

// salts has those of the files of one series that came from another subdirectory.
type salts map[saltKey]uint64

type saltKey struct {
	kind   kind
	number uint64
}

func (s *subdir) readSalts(name fileName) error {
	r, err := s.openLogFile(name)
	if err != nil {
		return err
	}
	body, err := r.head(saltsKind)
	if err != nil {
		return err
	}
	s.salts = salts{}
	f := binfmt.NewReader(body)
	for f.More() {
		key := saltKey{kind(f.Number()), f.Number()}
		s.salts[key] = f.Number()
	}
	if !f.Complete() {
		return r.damaged(preambleBytes, malformed)
	}
	return nil
}

// Wrote reports whether a log that a scan has found is this Writer's.
func (o *Writer) Wrote(f *LogInfo) bool { return f.subdir == o.name }

// ErrNotKept means that Keep has left the Writer as it was, so that the caller can Reset instead.
var ErrNotKept = errors.New("the log that was found cannot be kept")

// Keep is Reset, with an undamaged log that a scan has found in place of the snapshot. It fails with ErrNotKept if that log's
// owner has compacted it since, if the file system has no hard links, or if the disk is full.
func (o *Writer) Keep(f *LogInfo, r Record) error {
	var refusal error
	err := o.do("keeping the log", func() error {
		old := o.update(func(l *writtenLog) { l.changes++ })
		series := o.nextSeries()
		o.version.Store(keptVersion)
		out, log, err := o.prepareKept(f, r, series)
		if err != nil {
			o.dropUnfinished(series)
			if errors.Is(err, syscall.EIO) {
				return err
			}
			refusal = fmt.Errorf("%w: %v", ErrNotKept, err)
			o.update(func(l *writtenLog) { l.changes++ })
			return nil
		}
		o.switchTo(out)
		name := log.snapshot.name.String()
		if err := o.folder.Rename(name+newSuffix, name); err != nil {
			return err
		}
		if err := o.folder.Sync(); err != nil {
			return err
		}
		log.term, log.changes = max(log.term, old.term), old.changes+1
		// A short segment counts in full, so that restarts alone bring a checkpoint.
		return o.replaceLog(old, log, int64(len(log.closed))*o.dir.SegmentBytes+log.open.end)
	})
	if err != nil {
		return err
	}
	return refusal
}

// prepareKept durably makes all the files of a series, but leaves the snapshot as a draft.
func (o *Writer) prepareKept(f *LogInfo, r Record, series uint64) (out *frameWriter, log writtenLog, err error) {
	if f.Damaged {
		return nil, log, errors.New("it is damaged")
	}
	if err := r.follows(f.Last.Index); err != nil {
		return nil, log, err
	}
	log.base, log.last = f.Base.Index, f.Last.Index
	var listed []byte
	for _, found := range f.files {
		found.name.series = f.snapshot.series
		kept, err := o.keepFile(f, found, series)
		if err != nil {
			return nil, log, err
		}
		listed = binfmt.AppendNumbers(listed, uint64(kept.name.kind()), kept.name.number, found.salt)
		switch kept.name.kind() {
		case snapshotKind:
			log.snapshot = kept
		case replySegmentKind:
			log.replySegments = append(log.replySegments, kept)
		default:
			log.closed = append(log.closed, kept)
		}
	}
	name := fileName{series: series, suffix: saltsSuffix}
	log.salts, err = o.writeChunkedFile(name, listed, func([]byte) []byte { return nil }, true)
	if err != nil {
		return nil, log, err
	}
	last := log.closed[len(log.closed)-1]
	out, log.open, err = o.writeSegment(fileName{series, last.name.number + 1, openSuffix}, last.end, r)
	log.recordAppended(r)
	return out, log, err
}

func (o *Writer) keepFile(f *LogInfo, found foundFile, series uint64) (logFile, error) {
	if err := o.stopped(); err != nil {
		return logFile{}, err
	}
	kept := found.logFile
	kept.name.series = series
	var err error
	switch kept.name.suffix {
	case openSuffix:
		kept.name.suffix = closedSuffix
		kept.writtenFile, err = o.copySegment(f.subdir, found, kept.name)
	case snapshotSuffix:
		err = o.link(f, found, kept.name.String()+newSuffix)
	default:
		err = o.link(f, found, kept.name.String())
	}
	kept.writtenFile = o.under(kept.name.String(), kept.writtenFile)
	return kept, err
}

// link gives a file of another subdirectory a name in this one, and makes sure that its contents are durable.
func (o *Writer) link(f *LogInfo, found foundFile, name string) error {
	from := filepath.Join(f.subdir, found.name.String())
	if err := o.root.Link(from, filepath.Join(o.name, name)); err != nil {
		return fmt.Errorf("%v", err) // a file system without links may give any error
	}
	if info, err := o.dir.fs.Stat(filepath.Join(o.dir.path, from)); err != nil || info != found.info {
		return fmt.Errorf("%s has been changed or given up since it was read", from)
	}
	file, err := o.folder.Open(name)
	if err != nil {
		return err
	}
	defer o.closeFinished(file, f.Bytes)
	if info, err := file.Stat(); err != nil || info != found.info {
		return fmt.Errorf("%s is not the file that was read", from)
	}
	if found.cold {
		return file.Sync()
	}
	if err := syncForeign(file); err != nil {
		return err
	}
	r := &frameReader{file: steppedFile{file, o.dir}, path: from, size: found.info.Size, salt: found.salt}
	r.in = bufio.NewReaderSize(nil, int(min(r.size, readSteps*o.dir.StepBytes)))
	if _, err := r.preamble(found.name.kind()); err != nil {
		return err
	}
	for r.offset < found.end {
		if _, err := r.nextRequired(); err != nil {
			return err
		}
		if err := o.stopped(); err != nil {
			return err
		}
	}
	return nil
}

// A device reads about readSteps times as fast as it writes.
const readSteps = 2

// A steppedFile gives way after each read, as a snapshot's writer does after each step.
type steppedFile struct {
	File
	dir *Dir
}

func (f steppedFile) ReadAt(data []byte, offset int64) (int, error) {
	defer f.dir.pace(0, true)
	return f.File.ReadAt(data, offset)
}

// syncForeign syncs a file that something else has written. That proves nothing: Linux reports a failed write
// only once, perhaps to another process, and keeps the pages readable. Only what is read after this is durable.
func syncForeign(file File) error { return errors.Join(file.Sync(), file.Uncache()) }

// copySegment durably copies the frames that a scan found in an open segment.
func (o *Writer) copySegment(subdir string, found foundFile, name fileName) (_ writtenFile, err error) {
	sub, err := o.dir.openSubdir(o.root, subdir)
	if err != nil {
		return writtenFile{}, err
	}
	defer sub.close()
	r, err := sub.openSegment(found.name)
	if err != nil {
		return writtenFile{}, err
	}
	w, err := o.newDraft(name.String(), segmentKind, found.salt)
	if err != nil {
		return writtenFile{}, err
	}
	defer func() { w.finish(err) }()
	r.salt = found.salt
	for r.seek(preambleBytes); r.offset < found.end; {
		body, err := r.nextRequired()
		if err == nil {
			err = w.add(body)
		}
		if err == nil && int64(len(w.pending)) >= o.dir.StepBytes {
			err = errors.Join(w.write(), w.readBack(), w.file.Flush(false))
		}
		if err != nil {
			return writtenFile{}, err
		}
	}
	return w.publish()
}

// noteFile records a file that has been read to its last frame.
func (f *LogInfo) noteFile(name fileName, r *frameReader, highest uint64) {
	end := r.last.offset + headerBytes + int64(le.Uint32(r.last.header[8:]))
	file := logFile{writtenFile: writtenFile{info: r.info, last: r.last}, name: name, end: end, highest: highest}
	f.files = append(f.files, foundFile{file, r.salt, r.cold})
}
