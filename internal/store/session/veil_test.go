package session

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
	"time"
)

func TestARestoreKeepsRepliesWithoutShowingTheirNumbers(t *testing.T) {
	for _, level := range []int{FirstLevel, NewestLevel} { // which make different kinds of ID
		s := New()
		s.RaiseLevel(level)
		s.RaiseCounter(0x1234567890ab)
		s.Advance(time.Hour)
		creation := Op{Kind: Create, Key: key(1), Owner: []byte("smf"), Value: []byte("v"), TTL: Forever, ID: []byte("a")}
		refused := creation
		refused.ID = []byte("b")
		increment := Op{Kind: Increment, Key: key(2), Delta: 5, ID: []byte("a")}
		first := expectStatus(t, s, &creation, OK)
		expectStatus(t, s, &refused, Exists)
		expectStatus(t, s, &increment, OK)
		for range 2 { // the second backup is of replies that are veiled already
			e := s.ExportWithReplies(1, 0)
			piece := slices.Clone(e.Next(nil))
			e.Close()
			if bytes.Contains(piece, binary.LittleEndian.AppendUint64(nil, first.Fence)) {
				t.Fatal("the backup shows a fence")
			}
			s.RaiseLevel(RecoveriesLevel)
			s = restored(t, s, piece, piece)
			if s.replies.len != 3 {
				t.Fatalf("%d replies are restored", s.replies.len)
			}
			if again := expectStatus(t, s, &creation, OK); again.Version != first.Version || again.Fence != first.Fence {
				t.Errorf("a create got %+v, and its repeat %+v", first.Session, again.Session)
			}
			if !expectStatus(t, s, &refused, Exists).Repeated {
				t.Error("a failed condition was judged again")
			}
			if n := expectStatus(t, s, &increment, OK).N; n != 5 {
				t.Errorf("the repeat of an increment got %d", n)
			}
			expectStatus(t, s, &Op{Kind: Update, Key: key(1), Fence: first.Fence}, Fenced)
		}
		s.Advance(s.now + time.Hour)
		expectStatus(t, s, &creation, Exists)
	}
}
