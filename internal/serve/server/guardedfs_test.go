package server

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"example.com/muster/internal/store/storage"
)

func TestAVoterMakesNoDirectoryWhileItsDiskIsAway(t *testing.T) {
	away, dir := errors.New("no disk is mounted"), filepath.Join(t.TempDir(), "data", "g0-s0")
	disk := storage.Open(guardedFS{storage.OS, func(string) error { return away }}, dir, storage.Identity{Fleet: "f"}, rand.Reader)
	if _, err := disk.Begin(nil); !errors.Is(err, away) {
		t.Errorf("a write gives %v", err)
	}
	if _, err := os.Stat(filepath.Dir(dir)); err == nil {
		t.Error("it has made its directory")
	}
}
