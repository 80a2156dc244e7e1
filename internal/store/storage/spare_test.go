package storage_test

import (
	"path"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/store/storage"
)

func TestSteadyLogReusesItsFiles(t *testing.T) {
	onBothMachines(t, func(t *testing.T, m machine) {
		w := populate(t, open(m, m.path("data"), 1))
		inodes, names := map[uint64]bool{}, map[string]bool{}
		for range 20 {
			check(t, w.run(w.cycle))
			expect(t, w.dir, w.saved)
			for _, file := range needed(m.Files(m.path("data"))) {
				inodes[must(m.Stat(file)).Inode], names[file] = true, true
			}
		}
		if 2*len(inodes) > len(names) {
			t.Fatalf("%d files served for %d names", len(inodes), len(names))
		}
	})
}

func TestFilesOfAHardLinkedCopyAreNeverReused(t *testing.T) {
	onBothMachines(t, func(t *testing.T, m machine) {
		w := populate(t, open(m, m.path("data"), 1))
		check(t, w.run(w.cycle, w.append))
		check(t, m.Link(m.path("data"), m.path("linked")))
		linked := w.saved
		w.dir.SegmentBytes = 1
		check(t, w.run(w.cycle, w.cycle, w.cycle, w.cycle))
		expect(t, open(m, m.path("linked"), 2), linked)
		expect(t, w.dir, w.saved)
	})
}

func TestHardLinksMadeAtEveryOperation(t *testing.T) {
	for at := 1; at < 400; at++ {
		disk, ops := memfs.New(), 0
		var floor model
		var w *writer
		w = populate(t, open(disk.Mount(func(memfs.Op, string) error {
			if ops--; ops == 0 {
				floor = w.saved
				check(t, disk.Link("data", "linked"))
			}
			return nil
		}), "data", 1))
		ops = at
		check(t, w.run(slices.Repeat([]func() error{w.cycle}, 8)...))
		expectNoOlder(t, open(disk, "linked", 2), floor)
		expect(t, w.dir, w.saved)
	}
}

func TestSparesMayBeDeleted(t *testing.T) {
	disk := memfs.New()
	w := populate(t, open(disk, "data", 1))
	check(t, w.run(w.cycle))
	for _, file := range disk.Files("data") {
		if path.Ext(file) == ".spare" {
			disk.RemoveAll(file)
		}
	}
	check(t, w.run(w.own.Check, w.cycle, w.cycle))
	expect(t, w.dir, w.saved)
}

func TestLargeSnapshotIsNotKeptForASmallStore(t *testing.T) {
	disk := memfs.New()
	w := populate(t, open(disk, "data", 1))
	large := snapshot(w.saved.base)
	large.Next = give(slices.Repeat([]string{string(make([]byte, 1000))}, 100))
	check(t, w.own.Checkpoint(large))
	check(t, w.run(w.cycle))
	if used := disk.Usage("data"); used > 10_000 {
		t.Fatalf("%d bytes in %q", used, disk.Files("data"))
	}
}

func TestOnlyALargeLogOnACrowdedDiskKeepsNoSpares(t *testing.T) {
	for _, c := range []struct{ large, crowded bool }{{false, true}, {true, false}, {true, true}} {
		disk := memfs.New()
		w := populate(t, open(disk, "data", 1))
		w.dir.IsCrowded = func() bool { return c.crowded }
		if c.large {
			w.dir.CachedBytes = 1
		}
		check(t, w.run(w.cycle, w.cycle))
		spares := slices.DeleteFunc(disk.Files("data"), func(file string) bool { return !strings.HasSuffix(file, ".closed.spare") })
		if len(spares) == 0 != (c.large && c.crowded) {
			t.Errorf("%+v: it has the spares %q", c, spares)
		}
		expect(t, w.dir, w.saved)
	}
}

// The reader stops at each of its operations in turn, for so long that every file it has open is
// reused. The segments are larger than its buffer, so that it can stop halfway through one.
func TestReaderOvertakenByReuse(t *testing.T) {
	for at, overtaken := 1, true; overtaken; at++ {
		disk := memfs.New()
		w := newWriter(open(disk, "data", 1), 1)
		w.dir.SegmentBytes, w.dir.AheadBytes = 150_000, 0
		fill := func() {
			for range 20 {
				r := storage.Record{Term: w.saved.term, Entries: entries(w.saved.term, w.saved.last().Index+1, w.saved.last().Index+200)}
				r.Commit = r.Entries[0].GetIndex()
				check(t, w.run(func() error { w.tried = w.saved.with(r); return w.own.Append(r) }))
			}
		}
		check(t, w.run(w.begin, w.reset))
		fill()
		ops := 0
		expectNoOlder(t, open(disk.Mount(func(memfs.Op, string) error {
			if ops++; ops == at {
				for range 4 {
					fill()
					check(t, w.run(w.cycle))
				}
			}
			return nil
		}), "data", 2), w.saved)
		overtaken = ops >= at
	}
}
