package backup

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

func TestRepliesGoToTheirKeysGroupsHoweverOldTheBackupSeems(t *testing.T) {
	const writes = 100
	var batch session.Batch
	for i := range writes {
		batch.Add(&session.Op{Kind: session.Increment, Key: fmt.Append(nil, i), Delta: 1, ID: []byte("once")})
	}
	store := session.New()
	store.RaiseLevel(batch.Level())
	store.Apply(batch.Writes())
	export := store.ExportWithReplies()
	defer export.Close()
	var sent bytes.Buffer
	must(t, WritePiece(&sent, export.Next(nil)))
	must(t, WritePiece(&sent, nil))

	for _, age := range []time.Duration{0, time.Hour} {
		w, err := Create(t.TempDir(), "source", nil)
		must(t, err)
		part := Part{CutAt: time.Now().Add(-age), HashSlots: keyspace.Even(1).RangesOf(0), Sessions: writes}
		must(t, w.Add(part, 0, bytes.NewReader(sent.Bytes()), ignoreStored))
		b, err := w.Finish()
		must(t, err)
		m := keyspace.Even(3)
		s, err := b.Split(t.Context(), m, ignoreProgress)
		must(t, err)
		var replies atomic.Int64
		_, err = s.Distribute(t.Context(), func(group int, piece []byte) error {
			hashSlots := map[int]bool{}
			return session.ReadItems(piece, func(it *session.Item) error {
				if it.Kind != session.ReplyItem {
					hashSlots[keyspace.HashSlot(it.Key)] = true
				} else if hashSlots[it.HashSlot()] {
					replies.Add(1)
				} else {
					t.Errorf("group %d got a reply without its session", group)
				}
				return nil
			})
		}, ignoreProgress)
		must(t, err)
		if replies.Load() != writes || b.Format != 2 {
			t.Errorf("a backup of format %d and age %v gave %d replies", b.Format, age, replies.Load())
		}
	}
}

func TestAPartWithoutRepliesKeepsARestoredFleetClosedWhateverItsDate(t *testing.T) {
	for _, age := range []time.Duration{-time.Hour, 0, 10 * time.Minute, 1000 * time.Hour} {
		for hasReplies, want := range map[bool]time.Duration{false: 220 * time.Second, true: 0} {
			b := &Backup{Manifest: Manifest{Parts: []Part{{CutAt: time.Now().Add(-age), HasReplies: hasReplies}, {HasReplies: true}}}}
			if got := b.ClosedFor(session.DefaultIDWindow); got != want {
				t.Errorf("at an age of %v the fleet stays closed for %v, want %v", age, got, want)
			}
		}
	}
}
