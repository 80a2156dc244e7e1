package storage

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
)

// A running voter never needs to read its log, so damage could gather on all five disks unseen. Scrub reads it round and round.

const (
	// scrubBytes is about how much one Scrub reads.
	scrubBytes = 4 << 20
	// One pass in uncachedPasses first drops each file from the page cache, which would hide what the device has.
	uncachedPasses = 16
)

// A scrub is a pass over the files that the log had when it began. It knows them by their salts, which outlast a rename.
type scrub struct {
	left   []uint64
	offset int64 // in the first of those
	passes int
	// manifest is the latest, which another goroutine may replace.
	manifest atomic.Pointer[writtenFile]
}

func (f writtenFile) salt() uint64 { return le.Uint64(f.last.header[:]) - uint64(f.last.offset) }

// Scrub verifies the checksums of the next part of the log, and returns ErrDisturbed if it is damaged.
// It may run beside any other method.
func (o *Writer) Scrub() error {
	return o.do("rereading the log", func() error {
		s, reader := &o.scrub, audits{budget: scrubBytes}
		if len(s.left) == 0 {
			log := o.current()
			for _, f := range log.files() {
				s.left = append(s.left, f.salt())
			}
			s.passes++
			if err := o.scrubManifest(); err != nil {
				return err
			}
		}
		for len(s.left) > 0 && reader.budget > 0 {
			finished, err := o.scrubNext(&reader)
			if err != nil {
				return err
			}
			if finished {
				s.left, s.offset = s.left[1:], 0
			}
		}
		return nil
	})
}

// scrubManifest reports only damage too. Without its manifest, no file of the log could be read.
func (o *Writer) scrubManifest() error {
	f := o.scrub.manifest.Load()
	err := o.readAgain(*f, func(file File, r *frameReader) error {
		if info, err := file.Stat(); err != nil || info != f.info { // it has just been replaced, or Check will read it
			return nil
		}
		if o.scrub.passes%uncachedPasses == 0 {
			_ = file.Uncache()
		}
		if err := f.compareEnds(r); err != nil {
			return err
		}
		_, err := (&audits{budget: scrubBytes}).advance(r, preambleBytes, f.last.offset)
		return err
	})
	if errors.Is(err, ErrDisturbed) {
		return fmt.Errorf("%w: %s is damaged", ErrDisturbed, f.path)
	}
	return nil
}

// scrubNext reports only damage. A file that has just been renamed, or finds no free descriptor, waits for the next pass.
func (o *Writer) scrubNext(reader *audits) (finished bool, _ error) {
	s := &o.scrub
	f, inUse := o.fileWithSalt(s.left[0])
	if !inUse {
		return true, nil
	}
	err := o.readAgain(f, func(file File, r *frameReader) (err error) {
		file.EndReadAhead() // a large log is not in the page cache
		if s.offset == 0 {
			if s.passes%uncachedPasses == 0 {
				_ = file.Uncache() // the cached bytes are still worth checking
			}
			if err := f.compareEnds(r); err != nil {
				return err
			}
		}
		s.offset, err = reader.advance(r, max(s.offset, preambleBytes), f.last.offset)
		if s.offset > f.last.offset && o.hasUncached.Load() && !strings.HasSuffix(f.path, openSuffix) {
			_ = file.Uncache() // see pagecache.go
		}
		return err
	})
	_, inUse = o.fileWithSalt(s.left[0])
	if inUse && errors.Is(err, ErrDisturbed) { // a dropped file may have been reused
		return false, fmt.Errorf("%w: %s is damaged", ErrDisturbed, f.path)
	}
	return err != nil || s.offset > f.last.offset, nil
}

func (o *Writer) fileWithSalt(salt uint64) (writtenFile, bool) {
	log := o.current()
	files := log.files()
	if i := slices.IndexFunc(files, func(f logFile) bool { return f.salt() == salt }); i >= 0 {
		return files[i].writtenFile, true
	}
	return writtenFile{}, false
}
