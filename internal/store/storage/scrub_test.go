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
