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

func TestAScrubNeverReadsAhead(t *testing.T) {
	fs := &pageCache{FS: memfs.New(), blocks: map[uint64]map[int64]bool{}}
	w := populate(t, open(fs, "data", 1))
	w.dir.SegmentBytes = 16 << 20
	for range 10 { // so that one file takes several calls
		last := w.saved.last()
		r := storage.Record{Term: last.Term, Entries: entries(last.Term, last.Index+1, last.Index+1)}
		r.Entries[0].Data = make([]byte, 1<<20)
		check(t, w.own.Append(r))
		w.saved = w.saved.with(r)
	}
	fs.readsAhead = 0
	for range 4 {
		check(t, w.own.Scrub())
	}
	if fs.readsAhead > 0 {
		t.Errorf("%d reads let the kernel read ahead", fs.readsAhead)
	}
}
