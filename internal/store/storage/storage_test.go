package storage_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/store/storage"
)

func TestDirectoryFollowsTheModel(t *testing.T) {
	onBothMachines(t, func(t *testing.T, m machine) {
		w := newWriter(open(m, m.path("data"), 1), 1)
		defer w.close()
		expect(t, w.dir, model{})
		for range 200 {
			check(t, w.runRandom(1))
			expect(t, w.dir, w.saved)
		}
	})
}

// Entries 2 to 6 of term 1 are overwritten by one entry, which a snapshot then covers.
// Leaving that entry out must not bring 3 to 6 back.
func TestOverwrittenEntriesStayDeadBehindASnapshot(t *testing.T) {
	d := open(memfs.New(), "data", 1)
	own := must(d.Begin(nil))
	check(t, own.Reset(snapshot(storage.EntryID{Term: 1, Index: 1}), storage.Record{Term: 1, Entries: entries(1, 2, 6)}))
	check(t, own.Append(storage.Record{Term: 2, Commit: 2, Entries: entries(2, 2, 2)}))
	at := storage.EntryID{Term: 2, Index: 2}
	check(t, own.Checkpoint(snapshot(at)))
	expect(t, d, model{term: 2, commit: 2, hasLog: true, base: at})
}

func TestTermOutlivesTheRecordThatHeldIt(t *testing.T) {
	d := open(memfs.New(), "data", 1)
	own := must(d.Begin(nil))
	check(t, own.Append(storage.Record{Term: 9}))
	at := storage.EntryID{Term: 1, Index: 1}
	check(t, own.Reset(snapshot(at), storage.Record{Term: 1}))
	expect(t, d, model{term: 9, commit: 1, hasLog: true, base: at})
}

func TestMisuseIsRefused(t *testing.T) {
	at := storage.EntryID{Term: 1, Index: 4}
	for name, call := range map[string]func(*storage.Writer) error{
		"a gap":              func(o *storage.Writer) error { return o.Append(storage.Record{Entries: entries(1, 6, 6)}) },
		"a gap after a base": func(o *storage.Writer) error { return o.Reset(snapshot(at), storage.Record{Entries: entries(1, 6, 6)}) },
		"an early snapshot":  func(o *storage.Writer) error { return o.Checkpoint(snapshot(storage.EntryID{Term: 1, Index: 5})) },
		"a stale snapshot":   func(o *storage.Writer) error { return o.Checkpoint(snapshot(storage.EntryID{Term: 1, Index: 3})) },
	} {
		d := open(memfs.New(), "data", 1)
		own := must(d.Begin(nil))
		check(t, own.Reset(snapshot(at), storage.Record{Term: 1}))
		if call(own) == nil {
			t.Errorf("%s was accepted", name)
		}
		expect(t, d, model{term: 1, commit: 4, hasLog: true, base: at})
	}
}

func TestReadStopsWhereLookDid(t *testing.T) {
	w := populate(t, open(memfs.New(), "data", 1))
	found, want := must(w.dir.ScanLogs()), w.saved
	check(t, w.run(w.append, w.append, w.append, w.append))
	if got := must(load(w.dir, found)); got.String() != want.String() {
		t.Fatalf("read %v, want %v", got, want)
	}
	check(t, w.run(w.checkpoint))
	if _, err := load(w.dir, found); err == nil {
		t.Fatal("read a log whose snapshot has gone")
	}
}

func TestForeignAndUnknownFilesAreLeftAlone(t *testing.T) {
	onBothMachines(t, func(t *testing.T, m machine) {
		data, other := m.path("data"), storage.Identity{Fleet: "test", Group: 7, Slot: 3}
		populate(t, openAs(m, data, other, 1))
		for _, name := range []string{"lost+found/#12", "README", "0123456789abcdef", "0123456789abcdef.gone", "x.new/y"} {
			check(t, m.WriteFile(data+"/"+name, []byte("not ours")))
		}
		before := m.Files(data)

		w := newWriter(open(m, data, 2), 2)
		defer w.close()
		if c := must(w.dir.ScanLogs()); !slices.Equal(c.Foreign, []storage.Identity{other}) || len(c.Manifests) > 0 {
			t.Fatalf("found %+v", c)
		}
		expect(t, w.dir, model{})
		check(t, w.run(w.begin, w.reset))
		check(t, m.WriteFile(w.own.Path()+"/.DS_Store", nil))
		check(t, w.own.Prune(false))
		expect(t, w.dir, w.saved)
		after := slices.DeleteFunc(m.Files(data), func(path string) bool { return strings.HasPrefix(path, w.own.Path()) })
		if !slices.Equal(before, after) {
			t.Fatalf("files were %q, and are %q", before, after)
		}
	})
}

func TestOnlyTheLaterProcessPrunesTheOther(t *testing.T) {
	onBothMachines(t, func(t *testing.T, m machine) {
		first := populate(t, open(m, m.path("data"), 1))
		second := populate(t, open(m, m.path("data"), 2))
		check(t, first.own.Prune(false))
		check(t, second.own.Check())
		check(t, second.own.Prune(false))
		if err := first.run(first.append); !errors.Is(err, storage.ErrDisturbed) {
			t.Fatalf("appending to a pruned subdirectory: %v", err)
		}
		expect(t, second.dir, second.saved)
	})
}

func TestPruneNeedsACopyOfItsOwn(t *testing.T) {
	disk := memfs.New()
	old := populate(t, open(disk, "data", 1))
	if must(open(disk, "data", 2).Begin(nil)).Prune(false) == nil {
		t.Error("pruned without a log")
	}
	w := newWriter(open(disk, "data", 3), 3)
	check(t, w.run(w.begin, w.reset))
	disk.RemoveAll(w.own.Path())
	if w.own.Prune(false) == nil {
		t.Error("pruned after losing its files")
	}
	expect(t, old.dir, old.saved)
}

func TestSettingAsideKeepsTheBytes(t *testing.T) {
	for _, unreadable := range []bool{false, true} {
		disk := memfs.New()
		old := populate(t, open(disk, "data", 1))
		size := disk.Usage("data")
		if unreadable {
			check(t, disk.FlipBit(old.own.Path()+"/note", 300))
		}
		w := newWriter(open(disk, "data", 2), 2)
		check(t, w.run(w.begin, w.reset))
		check(t, w.own.Prune(!unreadable))
		expect(t, w.dir, w.saved)
		if kept := disk.Usage("data") - disk.Usage(w.own.Path()); kept != size {
			t.Fatalf("kept %d bytes of %d", kept, size)
		}
	}
}

func TestDiskUseIsBounded(t *testing.T) {
	const replySegments = 4 * 125 // two, and two spares
	disk := memfs.New()
	w := newWriter(open(disk, "data", 1), 1)
	for range 20 {
		check(t, w.run(w.begin, w.reset))
		check(t, w.own.Prune(false))
		for range 200 {
			if check(t, w.run(w.append)); w.own.LogBytes() > 500 {
				check(t, w.run(w.checkpoint))
			}
			if used := disk.Usage("data"); used > 5000+replySegments {
				t.Fatalf("%d bytes in %q", used, disk.Files("data"))
			}
		}
	}
}

func TestSnapshotsAreFlushedAndPacedInSteps(t *testing.T) {
	var flushes, paces int
	d := open(memfs.New().Mount(func(op memfs.Op, _ string) error {
		if op == memfs.Flush {
			flushes++
		}
		return nil
	}), "data", 1)
	w := populate(t, d)
	flushes, d.StepBytes = 0, 1000
	d.Pace = func(bytes int64, urgent bool) {
		if bytes > 0 {
			paces++
		}
		if urgent || bytes > 1200 || paces != flushes {
			t.Errorf("pace(%d, %v) after %d flushes", bytes, urgent, flushes)
		}
		if paces == 10 {
			w.own.Close()
		}
	}
	endless := storage.Snapshot{At: w.saved.base, Next: func([]byte) []byte { return make([]byte, 100) }}
	if err := w.own.Checkpoint(endless); !errors.Is(err, storage.ErrClosed) || paces != 10 {
		t.Fatalf("stopped after %d steps with %v", paces, err)
	}
	expect(t, d, w.saved)
}

func TestACheckpointLingersOnlyWhileTheLogGrowsMoreSlowly(t *testing.T) {
	const steps, stepBytes = 10, 10_000
	for name, c := range map[string]struct{ appends, lingers int }{
		"idle": {0, 0}, "slow": {1, 10 * steps}, "fast": {stepBytes / 16, 0}, // a record has at least 16 bytes
	} {
		d := open(memfs.New(), "data", 1)
		w := populate(t, d)
		lingers, left := 0, steps
		d.StepBytes, d.Linger = stepBytes, func() { lingers++ }
		check(t, w.own.Checkpoint(storage.Snapshot{At: w.saved.base, FirstReplySegment: 1 << 20, Next: func([]byte) []byte {
			if left--; left < 0 {
				return nil
			}
			for range c.appends {
				check(t, w.own.Append(storage.Record{}))
			}
			return make([]byte, stepBytes)
		}}))
		if lingers != c.lingers {
			t.Errorf("%s: it lingered %d times, not %d", name, lingers, c.lingers)
		}
	}
}

func TestAReplySegmentIsWrittenOnce(t *testing.T) {
	w := populate(t, open(memfs.New(), "data", 1))
	check(t, w.run(w.cycle))
	again := snapshot(w.saved.base)
	if len(again.ReplySegments) == 0 {
		t.Fatal("the snapshot has no reply segment")
	}
	clear(again.ReplySegments) // reading one would panic
	check(t, w.own.Checkpoint(again))
	expect(t, w.dir, w.saved)

	again.FirstReplySegment--
	if w.own.Checkpoint(again) == nil {
		t.Fatal("a snapshot was written that needs a reply segment which has gone")
	}
}
