package backup

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"example.com/muster/internal/lab/openbug"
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

func TestOnlyARecentPartWithoutRepliesKeepsARestoredFleetClosed(t *testing.T) {
	const memory = 220 * time.Second
	now := time.Now()
	for name, c := range map[string]struct {
		part Part
		want time.Duration
	}{
		"with replies":                {Part{CutAt: now, HasReplies: true}, 0},
		"just cut":                    {Part{CutAt: now}, memory},
		"by a clock that was behind":  {Part{CutAt: now.Add(-clockSlack)}, memory},
		"by a clock that was ahead":   {Part{CutAt: now.Add(time.Hour)}, memory},
		"nearly old enough":           {Part{CutAt: now.Add(time.Second - clockSlack - memory)}, time.Second},
		"cut before any repeat began": {Part{CutAt: now.Add(-time.Hour)}, 0},
	} {
		s := &Split{Backup: &Backup{Manifest: Manifest{Parts: []Part{c.part, {CutAt: now, HasReplies: true}}}}, began: now}
		if got := max(s.ClosedUntil(session.DefaultIDWindow).Sub(now), 0); got != c.want {
			t.Errorf("%s: the fleet stays closed for %v, want %v", name, got, c.want)
		}
	}
}

// The command refuses such a clock, unless most voters' are ahead with it.
func TestOpenBugARestoreByAFastClockTakesAFreshBackupForOld(t *testing.T) {
	now := time.Now()
	s := &Split{Backup: &Backup{Manifest: Manifest{Parts: []Part{{CutAt: now}}}}, began: now.Add(10 * time.Minute)}
	wait := s.ClosedUntil(session.DefaultIDWindow).Sub(s.began)
	openbug.Shows(t, wait <= 0, "a backup without IDs that has just been cut keeps the fleet closed for %v", max(wait, 0))
}
