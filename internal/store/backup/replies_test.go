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

// sentAfter returns the backup that one of so many groups sends after some writes.
func sentAfter(t *testing.T, batch *session.Batch, groups, group int) *bytes.Buffer {
	store := session.New()
	store.RaiseLevel(batch.Level())
	store.Apply(batch.Writes())
	export := store.ExportWithReplies(groups, group)
	defer export.Close()
	var sent bytes.Buffer
	must(t, WritePiece(&sent, export.Next(nil)))
	must(t, WritePiece(&sent, nil))
	return &sent
}

func TestAWriteThatEveryGroupRemembersStopsNoBackup(t *testing.T) {
	const groups = 2
	var batch session.Batch
	batch.Add(&session.Op{Kind: session.Subscribe, Key: []byte("billing"), ID: []byte("once")})
	batch.Add(&session.Op{Kind: session.FenceOwner, Key: []byte("smf-1"), ID: []byte("once")})
	w, err := Create(t.TempDir(), "source", nil)
	must(t, err)
	for group := range groups {
		part := Part{Group: group, CutAt: time.Now(), HashSlots: keyspace.Even(groups).RangesOf(group)}
		must(t, w.Add(part, 0, sentAfter(t, &batch, groups, group), ignoreStored))
	}
	_, err = w.Finish()
	must(t, err)
}

func TestRepliesGoToTheirKeysGroupsHoweverOldTheBackupSeems(t *testing.T) {
	const writes = 100
	var batch session.Batch
	for i := range writes {
		batch.Add(&session.Op{Kind: session.Increment, Key: fmt.Append(nil, i), Delta: 1, ID: []byte("once")})
	}
	sent := sentAfter(t, &batch, 1, 0)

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
