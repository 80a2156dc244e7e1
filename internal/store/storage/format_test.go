package storage_test

import (
	"encoding/hex"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/store/storage"
)

// -rewrite saves making the sample by hand. It is off because the test then accepts any change of the format. Turn it on
// when the format gets a new version. See journal/pinning.md.
var rewrite = flag.Bool("rewrite", false, "rewrite the sample of the current format")

// A release must read what the one before it wrote. If this test fails, the format has changed:
// give it a new version and a new sample, and keep this one.
func TestReadsVersion1(t *testing.T) {
	readSample(t, "testdata/version1.txt", storage.EntryID{Term: 1, Index: 3})
}

func TestReadsVersion2(t *testing.T) {
	const sample = "testdata/version2.txt"
	base := storage.EntryID{Term: 1, Index: 5} // late enough to have a reply segment
	if *rewrite {
		check(t, os.WriteFile(sample, dumpSample(t, base, false), 0o644))
	}
	readSample(t, sample, base)
}

// Version 3 is written only in a log that has been kept.
func TestReadsVersion3(t *testing.T) {
	const sample = "testdata/version3.txt"
	base := storage.EntryID{Term: 1, Index: 5}
	if *rewrite {
		check(t, os.WriteFile(sample, dumpSample(t, base, true), 0o644))
	}
	readSample(t, sample, base)
}

func readSample(t *testing.T, sample string, base storage.EntryID) {
	disk := memfs.New()
	for line := range strings.Lines(string(must(os.ReadFile(sample)))) {
		file, data, _ := strings.Cut(strings.TrimSpace(line), " ")
		check(t, disk.WriteFile(file, must(hex.DecodeString(data))))
	}
	want := model{manifest: "a note", term: 2, commit: 9, hasLog: true, base: base}
	want.entries = append(entries(1, base.Index+1, 8), entries(2, 9, 10)...)
	expect(t, open(disk, "data", 1), want)
}

func dumpSample(t *testing.T, base storage.EntryID, kept bool) (text []byte) {
	disk := memfs.New()
	own := must(open(disk, "data", 1).Begin([]byte("a note")))
	check(t, own.Reset(snapshot(base), storage.Record{Term: 1, Entries: entries(1, base.Index+1, 12)}))
	check(t, own.Append(storage.Record{Term: 2, Commit: 8, Entries: entries(2, 9, 9)}))
	if kept {
		d := open(disk, "data", 2)
		own = must(d.Begin([]byte("a note")))
		check(t, own.Keep(must(d.ScanLogs()).Log, storage.Record{Term: 2}))
		check(t, own.Prune(false))
	}
	check(t, own.Append(storage.Record{Term: 2, Commit: 9, Entries: entries(2, 10, 10)}))
	for _, file := range disk.Files("data") {
		text = fmt.Appendf(text, "%s %x\n", file, must(disk.ReadFile(file)))
	}
	return text
}
