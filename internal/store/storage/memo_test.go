package storage_test

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/store/storage"
)

func TestMarksAreWrittenInTurnAndDisturbNothingElse(t *testing.T) {
	path := t.TempDir()
	dir := storage.Open(storage.OS, path, storage.Identity{Fleet: "marks"}, rand.Reader)
	memo := dir.Memo("marks")
	expect := func(want ...string) {
		t.Helper()
		var got []string
		for _, file := range must(memo.Read()) {
			got = append(got, string(file))
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			t.Fatalf("read %q, want %q", got, want)
		}
	}
	if err := memo.Write([]byte("too early")); !errors.Is(err, storage.ErrNoSubdirectory) {
		t.Fatalf("a write with nowhere to go returned %v", err)
	}
	expect()

	writer, err := dir.Begin([]byte("manifest"))
	check(t, err)
	defer writer.Close()
	for _, marks := range strings.Fields("1 2 3") {
		check(t, memo.Write([]byte(marks)))
	}
	expect("2", "3")

	link := filepath.Join(t.TempDir(), "link")
	check(t, os.Link(filepath.Join(writer.Path(), "marks.1"), link))
	check(t, memo.Write([]byte("4")))
	expect("3", "4")
	if linked, _ := os.ReadFile(link); string(linked) != "2" {
		t.Fatalf("a hard-linked copy now has %q", linked)
	}

	// A directory in the file's place makes the next write fail.
	check(t, os.Remove(filepath.Join(writer.Path(), "marks.0")))
	check(t, os.MkdirAll(filepath.Join(writer.Path(), "marks.0", "obstacle"), 0o700))
	if memo.Write([]byte("5")) == nil {
		t.Fatal("the write did not fail")
	}
	if files, err := memo.Read(); len(files) != 1 || string(files[0]) != "4" || err == nil {
		t.Fatalf("read %q, with the error %v", files, err)
	}
	check(t, writer.Check())
}
