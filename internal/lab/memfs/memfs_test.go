package memfs_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/store/storage"
)

// Package storage runs its tests on both memfs and a real disk, which covers copies, links and
// handles. These tests cover what a real disk cannot be made to do.

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var check = require.NoError

// halfSynced returns a directory and its one file, which holds "safe" durably and "risk" not.
func halfSynced(t *testing.T, disk *memfs.Disk, path string) (storage.Folder, storage.File) {
	dir := must(disk.Make(path))
	file := must(dir.Create("log"))
	must(file.Write([]byte("safe")))
	check(t, file.Sync(), dir.Sync())
	must(file.Write([]byte("risk")))
	return dir, file
}

func cut(t *testing.T, seed uint64) (contents, names string) {
	disk := memfs.New()
	dir, _ := halfSynced(t, disk, "d")
	must(dir.Create("a"))
	must(dir.Create("b"))
	disk.PowerCut("d", rand.New(rand.NewPCG(seed, 0)))
	return string(must(disk.ReadFile("d/log"))), fmt.Sprint(disk.Files("d"))
}

func TestPowerCutHasEveryOutcomeAndKeepsWhatWasSynced(t *testing.T) {
	seen := map[string]bool{}
	for seed := range uint64(2000) {
		contents, names := cut(t, seed)
		if again, againNames := cut(t, seed); again != contents || againNames != names {
			t.Fatalf("seed %d does not repeat", seed)
		}
		if !strings.HasPrefix(contents, "safe") {
			t.Fatalf("seed %d left %q", seed, contents)
		}
		seen[contents], seen[names] = true, true
	}
	for _, want := range []string{
		"safe", "saferi", "saferisk", "safe\x00\x00sk",
		"[d/log]", "[d/a d/log]", "[d/b d/log]", "[d/a d/b d/log]",
	} {
		if !seen[want] {
			t.Errorf("never saw %q among %q", want, slices.Sorted(maps.Keys(seen)))
		}
	}
}

func TestPowerCutEndsHandlesUnderItsRootOnly(t *testing.T) {
	disk := memfs.New()
	dir, file := halfSynced(t, disk, "a")
	otherDir, otherFile := halfSynced(t, disk, "b")
	disk.PowerCut("a", rand.New(rand.NewPCG(1, 1)))
	if dir.Sync() == nil || file.Sync() == nil {
		t.Error("a handle survived the power cut")
	}
	check(t, otherDir.Sync(), otherFile.Sync())
}

func TestHandlesFollowASwapAndCopiesDoNotFollowWrites(t *testing.T) {
	disk := memfs.New()
	dir, file := halfSynced(t, disk, "a")
	check(t, disk.Copy("a", "b"), disk.Swap("a", "b"), disk.FlipBit("a/log", 5))
	must(file.Write([]byte("!")))
	check(t, dir.Rename("log", "moved"))
	a, b := string(must(disk.ReadFile("a/log"))), string(must(disk.ReadFile("b/moved")))
	if a != "Saferisk" || b != "saferisk!" {
		t.Fatalf("the files hold %q and %q", a, b)
	}
}

func TestFullDiskTakesPartOfAWrite(t *testing.T) {
	disk := memfs.New()
	_, file := halfSynced(t, disk, "a")
	_, other := halfSynced(t, disk, "ab")
	disk.Limit("a", 10)
	if n, err := file.Write([]byte("more")); n != 2 || !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("wrote %d bytes: %v", n, err)
	}
	must(other.Write([]byte("more")))
}

// A real file system would count two links, so removing one name frees nothing.
func TestAFileThatAPowerCutLeavesWithTwoNamesSurvivesTheRemovalOfOne(t *testing.T) {
	seen := false
	for seed := range uint64(100) {
		disk := memfs.New()
		dir, file := halfSynced(t, disk, "d")
		check(t, file.Sync(), dir.Rename("log", "draft"), dir.Rename("draft", "final"))
		disk.PowerCut("d", rand.New(rand.NewPCG(seed, 0)))
		if fmt.Sprint(disk.Files("d")) != "[d/final d/log]" {
			continue
		}
		seen = true
		check(t, must(disk.Make("d")).RemoveGradually("log", 1, func() {}))
		if got := string(must(disk.ReadFile("d/final"))); got != "saferisk" {
			t.Errorf("seed %d left %q", seed, got)
		}
	}
	if !seen {
		t.Error("no power cut left two names")
	}
}
