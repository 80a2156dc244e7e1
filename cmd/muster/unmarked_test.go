//go:build full

package main_test

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/store/keyspace"
)

// obstructMarks keeps group 1 from storing group 0's marks, by putting folders in the place of their files.
func (s *site) obstructMarks() (mend func()) {
	var paths []string
	for slot := range fleet.Slots {
		data := fleet.Folder(s.dir(fleet.HostOf(s.Config.Addr(1, slot)))).DataDir(1, slot)
		s.Await("it has stored a mark", func() error {
			files, _ := filepath.Glob(filepath.Join(data, "*", "marks.0"))
			if len(files) != 1 {
				return fmt.Errorf("%s has %q", data, files)
			}
			paths = append(paths, files[0], filepath.Join(filepath.Dir(files[0]), "marks.1"))
			return nil
		})
	}
	for _, path := range paths {
		s.Await("the file is replaced", func() error {
			_ = os.Remove(path) // there may be none yet
			return os.MkdirAll(filepath.Join(path, "in the way"), 0o700)
		})
	}
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Second)
	defer cancel()
	store := client.Bytes(rigtest.Dial(s.t, client.Options{Addrs: s.Config.Voters[0]}))
	if _, err := store.Create(ctx, nameIn(keyspace.Even(2), 0), "test", nil); err == nil {
		s.t.Fatal("a write has been saved with no mark")
	}
	awaitStatus(s.Fleet, "storing the marks of group 0")
	return func() {
		for _, path := range paths {
			must(s.t, os.RemoveAll(path))
		}
		s.settle()
	}
}

// New keys would void the marks that the holders have, and they could be given no others.
func TestHostRemoveRenewsNoKeyWhileTheHoldersStoreNoMarks(t *testing.T) {
	s := formOpenSite(t, 2)
	leaving := s.addOpen(5)
	key := func() []byte { return require.File(t, s.Config.Dir, "credentials", "g0.key") }
	before := key()
	mend := s.obstructMarks()
	mustFail(t, s.Fleet, "too few holders of its marks answer", "host", "remove", leaving)
	if !bytes.Equal(key(), before) {
		t.Fatal("the group's key has been renewed")
	}
	mend()
	s.host("remove", leaving)
	if bytes.Equal(key(), before) {
		t.Fatal("the group's key has not been renewed")
	}
}
