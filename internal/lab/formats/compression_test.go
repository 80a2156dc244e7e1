package formats

import (
	"encoding/hex"
	"fmt"
	"os"
	"strings"
	"testing"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/store/session"
)

// A compressor may come to write other bytes, so these are only read: a snapshot with Huffman codes, and an entry with a diff and two windows.
func TestCompressedSnapshotsAndEntriesOfLevel7CanBeRead(t *testing.T) {
	readCompressed(t, session.CompressionLevel)
}

// These have packed digits too.
func TestCompressedSnapshotsAndEntriesOfLevel8CanBeRead(t *testing.T) {
	readCompressed(t, session.PackedDigitsLevel)
}

func readCompressed(t *testing.T, level int) {
	value := func(n int) []byte {
		var text []byte
		for i := range 60 {
			text = fmt.Appendf(text, `"field":%d,`, i*i*7919)
		}
		return fmt.Appendf(text, `"n":%d`, n)
	}
	var first, second session.Batch
	first.Add(&session.Op{Kind: session.Set, Key: []byte("a"), Value: value(1)})
	second.Add(&session.Op{Kind: session.Set, Key: []byte("a"), Value: value(22)})
	second.Add(&session.Op{Kind: session.Set, Key: []byte("b"), Value: value(3)})
	want := session.New()
	want.RaiseLevel(level)
	want.Apply(first.Writes())
	want.Apply(second.Writes())

	text, err := os.ReadFile(fmt.Sprintf("testdata/compressed-version-%d.hex", level))
	require.NoError(t, err)
	snapshotText, entryText, _ := strings.Cut(strings.TrimSpace(string(text)), "\n")
	snapshot, _ := hex.DecodeString(snapshotText)
	entry, _ := hex.DecodeString(entryText)
	l := session.NewLoader()
	require.NoError(t, l.Add(snapshot))
	got, err := l.Done()
	require.NoError(t, err)
	require.NoError(t, session.CheckEntry(entry))
	got.ApplyEntry(entry, func() {})
	a, b := got.View(), want.View()
	defer a.Close()
	defer b.Close()
	if got, want := a.Next(nil), b.Next(nil); string(got) != string(want) {
		t.Errorf("they give the store %q, and not %q", got, want)
	}
}
