package storage_test

import (
	"errors"
	"path"
	"slices"
	"testing"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/store/storage"
)

var disturbances = map[string]func(m machine, data, backup string) error{
	"deleted": func(m machine, data, _ string) error { m.RemoveAll(data); return nil },
	"moved":   func(m machine, data, _ string) error { return m.Rename(data, m.path("elsewhere")) },
	"swapped for a backup": func(m machine, data, backup string) error {
		return errors.Join(m.Rename(data, m.path("elsewhere")), m.Rename(backup, data))
	},
	"swapped for a fresh copy": func(m machine, data, _ string) error {
		return errors.Join(m.Rename(data, m.path("elsewhere")), m.Copy(m.path("elsewhere"), data))
	},
	"overwritten": func(m machine, data, backup string) error { return m.Overwrite(backup, data) },
}

func TestDisturbedDirectoryConfirmsNothing(t *testing.T) {
	calls := map[string]func(*writer) error{
		"append":        (*writer).append,
		"append a term": (*writer).promise,
		"roll":          func(w *writer) error { w.dir.SegmentBytes = 1; return w.append() },
		"check":         func(w *writer) error { return w.own.Check() },
	}
	for how, disturb := range disturbances {
		for name, call := range calls {
			t.Run(how+"/"+name, func(t *testing.T) {
				onBothMachines(t, func(t *testing.T, m machine) {
					data, backup := m.path("data"), m.path("backup")
					w := populate(t, open(m, data, 1))
					w.dir.SegmentBytes = 1 << 20
					check(t, m.Copy(data, backup))
					check(t, w.run(w.append))
					check(t, disturb(m, data, backup))
					if err := call(w); !errors.Is(err, storage.ErrDisturbed) {
						t.Fatalf("the call returned %v", err)
					}
					// The process still has the log in memory, and saves it at the same path.
					check(t, w.run(w.begin, w.reset))
					check(t, w.own.Prune(false))
					expect(t, w.dir, w.saved)
				})
			})
		}
	}
}

// Whenever the disturbance comes, a record that Append confirmed afterwards is at the data path.
func TestDisturbanceAtEveryOperation(t *testing.T) {
	for how, disturb := range disturbances {
		t.Run(how, func(t *testing.T) {
			for at := 1; at < 250; at++ {
				disk, ops := memfs.New(), 0
				m := machine{FS: disk, tools: disk}
				w := populate(t, open(disk.Mount(func(memfs.Op, string) error {
					if ops--; ops == 0 {
						check(t, disturb(m, "data", "backup"))
					}
					return nil
				}), "data", 1))
				check(t, m.Copy("data", "backup"))
				for ops = at; ops > 0 && w.run(w.append) == nil && ops > 0; {
					_ = w.run(w.checkpoint)
				}
				if w.run(w.append) == nil {
					expect(t, open(disk, "data", 2), w.saved)
				}
			}
		})
	}
}

// With zeros ahead, a recent backup of the open segment has the same size as the segment.
func TestOverwriteOfTheSameSizeIsNoticed(t *testing.T) {
	for at := 1; at <= 6; at++ { // the operations of one Append, and the first of the next
		disk, ops := memfs.New(), 0
		w := withZerosAhead(t, disk.Mount(func(op memfs.Op, _ string) error {
			if ops--; ops == 0 {
				return disk.Overwrite("backup", "data")
			}
			return nil
		}))
		check(t, disk.Copy("data", "backup"))
		if at == 1 { // otherwise the backup lacks only the record being written
			check(t, w.run(w.append))
		}
		ops = at
		err := w.run(w.append)
		if ops > 0 || at > 2 && err == nil { // it came after the sync, and the next Append must notice
			err = w.run(w.append)
		}
		if !errors.Is(err, storage.ErrDisturbed) {
			t.Errorf("overwritten before operation %d: %v", at, err)
		}
	}
}

func TestCheckNoticesAnyFileHarmed(t *testing.T) {
	harms := map[string]func(m machine, file string) error{
		"deleted": func(m machine, file string) error { m.RemoveAll(file); return nil },
		"emptied": func(m machine, file string) error { return m.WriteFile(file, nil) },
		"scribbled on": func(m machine, file string) error {
			before := must(m.Stat(file))
			for must(m.Stat(file)) == before { // until the kernel's clock has ticked
				if err := m.WriteFile(file, make([]byte, before.Size)); err != nil {
					return err
				}
			}
			return nil
		},
	}
	for how, harm := range harms {
		t.Run(how, func(t *testing.T) {
			onBothMachines(t, func(t *testing.T, m machine) {
				for i, files := 0, 1; i < files; i++ {
					w := populate(t, open(m, m.path("data"), uint64(i)))
					paths := needed(m.Files(w.own.Path()))
					files = len(paths)
					check(t, w.own.Check())
					check(t, harm(m, paths[i]))
					if err := w.own.Check(); !errors.Is(err, storage.ErrDisturbed) {
						t.Errorf("%s: %v", paths[i], err)
					}
				}
			})
		})
	}
}

func TestOnlyASnapshotThatNoCopySharesIsRemovedGradually(t *testing.T) {
	onBothMachines(t, func(t *testing.T, m machine) {
		w := populate(t, open(m, m.path("data"), 1))
		w.dir.SegmentBytes = 10
		for _, shared := range []bool{false, true} {
			if shared {
				check(t, m.Link(m.path("data"), m.path("linked")))
			}
			files := m.Files(m.path("data"))
			name := path.Base(files[slices.IndexFunc(files, func(f string) bool { return path.Ext(f) == ".snapshot" })])
			folder := must(m.Open(w.own.Path()))
			defer folder.Close()
			file := must(folder.Open(name))
			defer file.Close()
			before := must(file.Stat())
			check(t, w.run(w.reset))
			if eroded := must(file.Stat()).Size < before.Size; eroded == shared {
				t.Errorf("shared: %v, eroded: %v", shared, eroded)
			}
		}
	})
}

func TestHardLinkedCopyAndOriginalDoNotHurtEachOther(t *testing.T) {
	onBothMachines(t, func(t *testing.T, m machine) {
		w := populate(t, open(m, m.path("data"), 1))
		check(t, m.Link(m.path("data"), m.path("linked")))
		check(t, m.Link(m.path("data"), m.path("taken")))
		check(t, w.own.Check())

		heir := populate(t, open(m, m.path("taken"), 2))
		check(t, heir.own.Prune(false))
		expect(t, w.dir, w.saved)

		// The copy shares the open segment, so it gains what that gains, and no more.
		w.dir.SegmentBytes = 1 << 20
		check(t, w.run(w.append))
		linked := w.saved
		w.dir.SegmentBytes = 1
		check(t, w.run(w.amend, w.append, w.append, w.checkpoint, w.reset, w.own.Check))
		expect(t, open(m, m.path("linked"), 3), linked)
		expect(t, w.dir, w.saved)
	})
}
