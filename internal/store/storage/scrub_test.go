package storage_test

import (
	"errors"
	"path"
	"testing"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/store/storage"
)

func TestARottenManifestIsNoticedAndAnAmendedOneIsNoDamage(t *testing.T) {
	disk := memfs.New()
	w := populate(t, open(disk, "data", 1))
	check(t, w.own.Scrub(), w.run(w.amend), w.own.Scrub())
	for _, file := range disk.Files("data") {
		if path.Base(file) == "note" {
			check(t, disk.FlipBit(file, 8*40))
		}
	}
	if err := w.own.Scrub(); !errors.Is(err, storage.ErrDisturbed) {
		t.Errorf("rereading gave %v", err)
	}
}

// readAheads counts the reads of a log through handles that may read ahead.
type readAheads struct {
	storage.FS
	reads int
}

type watchedFolder struct {
	inner
	fs *readAheads
}

type watchedFile struct {
	storage.File
	fs    *readAheads
	exact bool
}

func (r *readAheads) Make(path string) (storage.Folder, error) {
	folder, err := r.FS.Make(path)
	return watchedFolder{folder, r}, err
}

func (f watchedFolder) Folder(name string) (storage.Folder, error) {
	folder, err := f.inner.Folder(name)
	return watchedFolder{folder, f.fs}, err
}

func (f watchedFolder) Open(name string) (storage.File, error) {
	file, err := f.inner.Open(name)
	return &watchedFile{File: file, fs: f.fs, exact: name == "note"}, err
}

func (f *watchedFile) EndReadAhead() { f.exact = true }

func (f *watchedFile) ReadAt(data []byte, at int64) (int, error) {
	if !f.exact {
		f.fs.reads++
	}
	return f.File.ReadAt(data, at)
}

func TestAScrubNeverReadsAhead(t *testing.T) {
	fs := &readAheads{FS: memfs.New()}
	w := populate(t, open(fs, "data", 1))
	w.dir.SegmentBytes = 16 << 20
	for range 10 { // so that one file takes several calls
		last := w.saved.last()
		r := storage.Record{Term: last.Term, Entries: entries(last.Term, last.Index+1, last.Index+1)}
		r.Entries[0].Data = make([]byte, 1<<20)
		check(t, w.own.Append(r))
		w.saved = w.saved.with(r)
	}
	fs.reads = 0
	for range 4 {
		check(t, w.own.Scrub())
	}
	if fs.reads > 0 {
		t.Errorf("%d reads let the kernel read ahead", fs.reads)
	}
}
