package server

import (
	"crypto/ed25519"
	"crypto/rand"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"testing/synctest"

	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/storage"
)

// No time passes here, as none need between a voter's start, its pruning of old subdirectories, and its next crash.
func TestDeedsSurviveRestartsInQuickSuccessionAndKeepTheirOrder(t *testing.T) {
	public, operator, _ := ed25519.GenerateKey(nil)
	operators := func() []ed25519.PublicKey { return []ed25519.PublicKey{public} }
	deed := func(last, group int) *keyspace.Deed {
		return keyspace.NewDeed(keyspace.Even(3).With(keyspace.Range{Last: last, Group: group, Epoch: 1}), group, operator)
	}
	beforeRollback, afterRollback := deed(99, 1), deed(49, 2)
	path, shown := t.TempDir(), []*keyspace.Deed{beforeRollback, afterRollback}
	for life := range 3 {
		synctest.Test(t, func(t *testing.T) {
			disk := storage.Open(storage.OS, path, storage.Identity{Fleet: "deeds"}, rand.Reader)
			a := newArchivist(disk, operators)
			a.keep(shown)
			if got := a.archive.Load().Deeds; !reflect.DeepEqual(got, []*keyspace.Deed{afterRollback, beforeRollback}) {
				t.Fatalf("after %d restarts the deeds are %v", life, got)
			}
			disk.Began = a.saveInNewSubdirectory
			go (&server{log: slog.Default()}).keepSaved(t.Context(), &a.memo, a.save)
			synctest.Wait()
			older, _ := filepath.Glob(filepath.Join(path, "*"))
			own, err := disk.Begin([]byte("manifest"))
			if err != nil {
				t.Fatal(err)
			}
			defer own.Close()
			synctest.Wait()
			for _, subdirectory := range older {
				_ = os.RemoveAll(subdirectory)
			}
		})
		shown = nil
	}
}
