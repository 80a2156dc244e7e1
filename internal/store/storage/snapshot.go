package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
)

// Reset atomically replaces the log with the snapshot s followed by the record r.
// The highest term recorded so far is kept.
func (o *Writer) Reset(s Snapshot, r Record) error {
	return o.do("replacing the log", func() (err error) {
		old := o.update(func(l *writtenLog) { l.changes++ })
		if err := r.follows(s.At.Index); err != nil {
			return err
		}
		// Readers ignore a series until its snapshot appears, so the other files go first.
		name := fileName{series: o.nextSeries(), suffix: openSuffix}
		defer func() {
			if IsFull(err) {
				o.dropUnfinished(name.series)
			}
		}()
		out, open, err := o.writeSegment(name, 0, r)
		if err != nil {
			return err
		}
		o.switchTo(out)
		log := writtenLog{open: open, base: s.At.Index, last: s.At.Index, term: old.term, changes: old.changes + 1}
		log.recordAppended(r)
		log.replySegments, err = o.writeReplySegments(name.series, s, nil, true)
		if err != nil {
			return err
		}
		log.snapshot, err = o.writeSnapshot(name.with(snapshotSuffix), s, log, true)
		if err != nil {
			return err
		}
		return o.replaceLog(old, log, open.end)
	})
}

// nextSeries never gives a number twice, since an attempt that failed may have left files.
func (o *Writer) nextSeries() uint64 {
	o.series++
	return o.series
}

// replaceLog moves on to a series whose snapshot has its name.
func (o *Writer) replaceLog(old, log writtenLog, logBytes int64) error {
	o.update(func(l *writtenLog) { *l = log })
	o.logBytes.Store(logBytes)

	// Until the old series is durably gone, losing the new snapshot would make readers use the old series.
	if err := o.drop(old.files(), true); err != nil {
		return err
	}
	if err := o.folder.Sync(); err != nil {
		return err
	}
	return o.verifyLogFiles(log.files())
}

// dropUnfinished removes the files of a series unless its snapshot has appeared. Otherwise
// every attempt on a disk that is too full would leave it fuller.
func (o *Writer) dropUnfinished(series uint64) {
	names, err := o.folder.List()
	if err != nil || slices.Contains(names, fileName{series: series, suffix: snapshotSuffix}.String()) {
		return
	}
	for _, name := range names {
		if n, ok := parseFileName(strings.TrimSuffix(name, newSuffix)); ok && n.series == series {
			_ = o.folder.Remove(name) // or else the next Prune will
		}
	}
}

// Checkpoint writes s, whose last entry must be durable in the log already, and releases
// the files that it makes obsolete.
func (o *Writer) Checkpoint(s Snapshot) error {
	return o.do("writing a snapshot", func() error {
		log := o.current()
		if !log.exists() {
			return errNoLog
		}
		if s.At.Index < log.base || s.At.Index > log.last {
			return fmt.Errorf("index %d is outside the log, which runs from %d to %d", s.At.Index, log.base, log.last)
		}
		o.logBytes.Store(0)
		o.checkpoint = checkpointProgress{}

		obsolete := []logFile{log.snapshot}
		for len(log.closed) > 0 && log.closed[0].highest <= s.At.Index {
			obsolete, log.closed = append(obsolete, log.closed[0]), log.closed[1:]
		}
		covered := len(obsolete) - 1
		for len(log.replySegments) > 0 && log.replySegments[0].name.number < s.FirstReplySegment {
			obsolete, log.replySegments = append(obsolete, log.replySegments[0]), log.replySegments[1:]
		}
		name := log.snapshot.name
		name.number++
		replySegments, err := o.writeReplySegments(name.series, s, log.replySegments, false)
		if err != nil {
			return err
		}
		snapshot, err := o.writeSnapshot(name, s, log, false)
		if err != nil {
			return err
		}
		if err := o.verifyLogFiles(append([]logFile{snapshot}, replySegments...)); err != nil {
			return err
		}
		o.update(func(l *writtenLog) {
			l.snapshot, l.replySegments, l.base, l.closed = snapshot, replySegments, s.At.Index, l.closed[covered:]
		})
		return o.keepSpares(obsolete, snapshot.end)
	})
}

// files lists a log's files, oldest first.
func (l *writtenLog) files() []logFile {
	if !l.exists() {
		return slices.Concat(l.closed, []logFile{l.open})
	}
	files := slices.Concat([]logFile{l.snapshot}, l.replySegments, l.closed, []logFile{l.open})
	if l.salts != (logFile{}) {
		files = append(files, l.salts)
	}
	return files
}

// writeReplySegments returns the files of all of s's reply segments, given those of its first few.
func (o *Writer) writeReplySegments(series uint64, s Snapshot, files []logFile, urgent bool) ([]logFile, error) {
	if len(files) > len(s.ReplySegments) || len(files) > 0 && files[0].name.number != s.FirstReplySegment {
		return nil, errors.New("the snapshot's reply segments are older than the log's")
	}
	for i := len(files); i < len(s.ReplySegments); i++ {
		replySegment, err := o.writeChunkedFile(fileName{series, s.FirstReplySegment + uint64(i), replySegmentSuffix}, nil, s.ReplySegments[i], urgent)
		if err != nil {
			return nil, err
		}
		files = append(slices.Clip(files), replySegment)
	}
	return files, nil
}

// writeSnapshot writes s, whose reply segments are durable, as the base of the segments in log.
func (o *Writer) writeSnapshot(name fileName, s Snapshot, log writtenLog, urgent bool) (logFile, error) {
	head := snapshotHead{
		at: s.At, term: log.term, first: log.open.name.number, syncedTo: log.end(), meta: s.Meta,
		firstReplySegment: s.FirstReplySegment, replySegments: uint64(len(s.ReplySegments)),
	}
	if len(log.closed) > 0 {
		head.first = log.closed[0].name.number
	}
	return o.writeChunkedFile(name, head.encode(), s.Next, urgent)
}

// writeChunkedFile durably makes a snapshot or a reply segment.
func (o *Writer) writeChunkedFile(name fileName, head []byte, next Chunks, urgent bool) (_ logFile, err error) {
	w, err := o.newDraft(name.String(), name.kind(), name.salt(o.secret))
	if err != nil {
		return logFile{}, err
	}
	defer func() { w.finish(err) }()
	if err := w.add(head); err != nil {
		return logFile{}, err
	}
	if err := o.writeChunks(w, next, urgent); err != nil {
		return logFile{}, err
	}
	written, err := w.publish()
	if o.uncaches(w.written) {
		_ = w.file.Uncache()
	}
	return logFile{name: name, end: w.written, writtenFile: o.under(name.String(), written)}, err
}

// writeChunks flushes to the device after every Dir.StepBytes. If a whole snapshot waited in the
// page cache for one sync at the end, that sync would delay every log on the same disk.
// If it is urgent or behind, each step is prepared while the device takes the one before.
func (o *Writer) writeChunks(w *frameWriter, next Chunks, urgent bool) error {
	var flushed int64
	for chunk := next(nil); chunk != nil; chunk = next(chunk) {
		if len(chunk) == 0 {
			continue
		}
		if err := o.stopped(); err != nil {
			return err
		}
		if err := w.add(chunk); err != nil {
			return err
		}
		if err := w.write(); err != nil {
			return err
		}
		if err := w.readBack(); err != nil {
			return err
		}
		if step := w.written - flushed; step >= o.dir.StepBytes {
			hurried := urgent || o.checkpoint.isBehind(o.LogBytes(), o.dir.SegmentBytes)
			if err := w.file.Flush(!hurried); err != nil {
				return err
			}
			if w.written/o.dir.SegmentBytes > flushed/o.dir.SegmentBytes && o.uncaches(w.written) {
				_ = w.file.Uncache()
			}
			flushed = w.written
			o.dir.pace(step, hurried)
			if !urgent {
				o.checkpoint.advance(step, o.LogBytes, o.dir.Linger)
			}
		}
	}
	return w.add(nil)
}

// A checkpoint need not be much quicker than the log grows. Written at full speed, it
// would raise the latency of every voter on the machine for seconds.
type checkpointProgress struct {
	written  int64
	loggedAt int64 // the log's growth when the checkpoint was last ahead
}

// checkpointLead is how many bytes of a checkpoint are due for each that is appended to the log.
const checkpointLead = 4

// isBehind reports whether the log has grown by more than the checkpoint's progress allows, and some slack.
func (p *checkpointProgress) isBehind(logged, slack int64) bool {
	return logged > p.written/checkpointLead+slack
}

// advance records a step, and lingers if the next can wait. It cannot if the log has
// stopped growing, since a Reset may be waiting for the checkpoint to end.
func (p *checkpointProgress) advance(step int64, logged func() int64, linger func()) {
	const mostLingers = 10
	p.written += step
	isAhead := func() bool { return p.written > checkpointLead*logged() }
	if linger == nil || !isAhead() || logged() == p.loggedAt {
		return
	}
	p.loggedAt = logged()
	for i := 0; i < mostLingers && isAhead(); i++ {
		linger()
	}
}

// drop removes files that the log no longer lists.
func (o *Writer) drop(parts []logFile, urgent bool) error {
	for _, p := range parts {
		if err := o.dir.remove(o.folder, filepath.Base(p.path), urgent); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// remove deletes a file. Discarding many blocks at once can delay every sync on the disk, so a
// snapshot is freed in steps of a segment's size. Other files are no larger than that. They also must
// not shrink under a reader: a truncated snapshot is detected, but a truncated segment can seem a shorter log.
func (d *Dir) remove(folder Folder, name string, urgent bool) error {
	pause := func() { d.pace(0, urgent) }
	defer pause()
	if strings.Contains(name, snapshotSuffix) {
		return folder.RemoveGradually(name, d.SegmentBytes, pause)
	}
	return folder.Remove(name)
}
