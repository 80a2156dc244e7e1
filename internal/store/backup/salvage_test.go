package backup

import (
	"bytes"
	"strings"
	"testing"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

func TestSalvagesOfOneHashSlotCanFollowEachOtherInAStreamAndAreNoBackup(t *testing.T) {
	var stream bytes.Buffer
	hashSlot := keyspace.HashSlot([]byte("key"))
	for group := range 2 {
		w, err := CreateStream(&stream, "fleet", nil)
		require.NoError(t, err)
		w.MakeSalvage()
		var pieces bytes.Buffer
		require.NoError(t, WritePiece(&pieces, (&session.Item{Kind: session.SessionItem, Key: []byte("key")}).Append(nil)))
		require.NoError(t, WritePiece(&pieces, nil))
		part := Part{Group: group, HashSlots: []keyspace.Range{{First: hashSlot, Last: hashSlot, Group: group, Epoch: uint32(group)}}}
		require.NoError(t, w.Add(part, 0, &pieces, func(int, int) error { return nil }))
		_, err = w.Finish()
		require.NoError(t, err)
	}
	if _, err := OpenStreams(bytes.NewReader(stream.Bytes()[:stream.Len()-1]), t.TempDir()); err == nil {
		t.Error("a stream that is cut short was accepted")
	}
	all, err := OpenStreams(&stream, t.TempDir())
	if err != nil || len(all) != 2 {
		t.Fatalf("got %d salvages, and %v", len(all), err)
	}
	for group, b := range all {
		if tallies, err := b.Tally(t.Context()); err != nil || tallies[0].Group != group || tallies[0].Sessions[hashSlot] != 1 {
			t.Errorf("salvage %d has %v, or %v", group, tallies[0], err)
		}
		if _, err := b.Split(t.Context(), keyspace.Even(1), func(int) {}); err == nil || !strings.Contains(err.Error(), "--salvaged") {
			t.Errorf("a restore of salvage %d gets %v", group, err)
		}
	}
}
