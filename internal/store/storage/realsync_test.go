package storage_test

import (
	"crypto/rand"
	"errors"
	"fmt"
	"syscall"
	"testing"

	"example.com/muster/internal/lab/failsync"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/store/storage"
)

// The other tests of durability run on a fake file system. This one ties them
// to the kernel: every call that promises durability fails when the real sync does.
func TestNothingIsDurableUnlessTheKernelHasSyncedIt(t *testing.T) {
	snapshot := storage.Snapshot{At: storage.EntryID{Term: 1, Index: 1}, Next: func([]byte) []byte { return nil }}
	record := storage.Record{Term: 2, Commit: 1}
	for _, c := range []struct {
		name      string
		makesFile bool
		do        func(*storage.Dir, *storage.Writer) error
	}{
		{"Append", false, func(_ *storage.Dir, o *storage.Writer) error { return o.Append(record) }},
		{"Append to a new segment", true, func(d *storage.Dir, o *storage.Writer) error { d.SegmentBytes = 1; return o.Append(record) }},
		{"ReplaceManifest", true, func(_ *storage.Dir, o *storage.Writer) error { return o.ReplaceManifest([]byte("new")) }},
		{"Reset", true, func(_ *storage.Dir, o *storage.Writer) error { return o.Reset(snapshot, record) }},
		{"Checkpoint", true, func(_ *storage.Dir, o *storage.Writer) error { return o.Checkpoint(snapshot) }},
		{"Begin", true, func(d *storage.Dir, _ *storage.Writer) error { _, err := d.Begin([]byte("next")); return err }},
	} {
		calls := map[string]uint32{"fdatasync": failsync.Fdatasync}
		if c.makesFile {
			calls["fsync"] = failsync.Fsync // of the directory
		}
		for name, call := range calls {
			t.Run(c.name+" without "+name, func(t *testing.T) {
				dir := storage.Open(storage.OS, t.TempDir(), storage.Identity{}, rand.Reader)
				own, err := dir.Begin([]byte("note"))
				check(t, err)
				defer own.Close()
				check(t, own.Reset(snapshot, storage.Record{Term: 1, Commit: 1}))
				if err := failsync.OnThread(call); err != nil {
					require.Skip(t, fmt.Errorf("this kernel takes no seccomp filter: %w", err))
				}
				if err := c.do(dir, own); !errors.Is(err, syscall.EIO) {
					t.Errorf("[unsynced] it returned %v, though the sync could only fail", err)
				}
			})
		}
	}
}
