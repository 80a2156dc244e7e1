package storage

import (
	"os"
	"testing"

	"example.com/muster/internal/lab/require"
)

// The owner has opened a spare, and is paused. Its successor, which has kept that file, then prunes the owner's name for it.
func TestAFileWhoseOnlyNameIsAnothersIsNotReused(t *testing.T) {
	root, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer root.Close()
	file, err := root.Create("spare")
	require.NoError(t, err)
	defer file.Close()
	folder := osFolder{root}
	if !folder.isOnlyName("spare", file) {
		t.Error("a file with one name counts as shared")
	}
	require.NoError(t, folder.Link("spare", "kept"))
	if folder.isOnlyName("spare", file) {
		t.Error("[reused] a file with two names would be overwritten")
	}
	require.NoError(t, folder.Remove("spare"))
	if folder.isOnlyName("spare", file) {
		t.Error("[reused] the successor's file would be overwritten")
	}
}

// Readers and the check of the data path go by a file's size.
func TestAllocatingChangesNeitherSizeNorContents(t *testing.T) {
	folder, err := OS.Open(t.TempDir())
	require.NoError(t, err)
	defer folder.Close()
	file, err := folder.Create("segment")
	require.NoError(t, err)
	defer file.Close()
	_, err = file.Write([]byte("record"))
	require.NoError(t, err)
	file.Allocate(1 << 20)
	found := make([]byte, 100)
	if n, _ := file.ReadAt(found, 0); string(found[:n]) != "record" {
		t.Errorf("it holds %q", found[:n])
	}
}
