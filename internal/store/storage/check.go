package storage

import (
	"fmt"
	"path/filepath"
	"slices"
)

// writtenFile is the state of a file after this process last wrote it.
type writtenFile struct {
	path string // through the data path, as the next process would reach it, and not through a handle
	info Info
	last lastFrame
}

// under returns f as a file of that name.
func (o *Writer) under(name string, f writtenFile) writtenFile {
	f.path = filepath.Join(o.dir.path, o.name, name)
	return f
}

// locate checks, with one stat, that f's path leads to the same file and that it is no shorter than size.
//
// Called on the open segment, it detects a directory that was deleted or swapped. readBack
// detects one that was overwritten in place by its own backup. Only the open segment needs these
// checks on each append, because the backup's other files have the same bytes as ours.
func (o *Writer) locate(f writtenFile, size int64) (Info, error) {
	info, err := o.dir.fs.Stat(f.path)
	switch {
	case err != nil:
		return info, fmt.Errorf("%w: %v", ErrDisturbed, err)
	case info.Device != f.info.Device || info.Inode != f.info.Inode:
		return info, fmt.Errorf("%w: %s is another file", ErrDisturbed, f.path)
	case info.Size < size:
		return info, fmt.Errorf("%w: %s has %d bytes, not %d", ErrDisturbed, f.path, info.Size, size)
	}
	return info, nil
}

// verify checks that files are still at their paths, and that nobody has put other contents in them.
func (o *Writer) verify(files ...writtenFile) error {
	for _, f := range files {
		info, err := o.locate(f, f.info.Size)
		if err != nil {
			return err
		}
		if info == f.info {
			continue
		}
		if err := o.reread(f, func(file File, _ *frameReader) error { return syncForeign(file) }); err != nil {
			return err
		}
	}
	return nil
}

func (o *Writer) verifyLogFiles(parts []logFile) error {
	for _, p := range parts {
		if err := o.verify(p.writtenFile); err != nil {
			return err
		}
	}
	return nil
}

// Check returns ErrDisturbed if any of the files was deleted, swapped, overwritten or cut short.
// It costs a stat for each, and reads only those whose times have changed.
func (o *Writer) Check() error {
	return o.do("checking the files", func() error {
		o.audits.beginPass()
		if err := o.audit(o.manifest); err != nil {
			return err
		}
		if err := o.auditSuspect(); err != nil {
			return err
		}
		return o.checkLog(o.audit)
	})
}

// checkLog runs check on those of the log's files that differ from how they were left, unless a concurrent
// call has changed or dropped them.
func (o *Writer) checkLog(check func(...writtenFile) error) error {
	before := o.current()
	isInUse := func(p logFile) bool {
		now := o.current()
		appended := p == before.open && (now.changes%2 == 1 || now.changes != before.changes) // Append checks it
		return appended || !slices.Contains(now.files(), p)
	}
	for _, p := range before.files() {
		if info, err := o.locate(p.writtenFile, p.info.Size); err == nil && info == p.info || isInUse(p) {
			continue
		}
		if err := check(p.writtenFile); err != nil && !isInUse(p) {
			return err
		}
	}
	return nil
}
