package server

import (
	"crypto/ed25519"
	"crypto/rand"
	"slices"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/history"
	"example.com/muster/internal/protocol/marks"
	"example.com/muster/internal/protocol/replica"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/storage"
)

// A voter whose disk is full or read-only when it starts never gets a subdirectory. It must not tell a leader that its
// mark is stored, since on that word the source of a move drops the only other copy of the sessions.
func TestAHolderWithNoSubdirectoryAcknowledgesNoMark(t *testing.T) {
	public, key, _ := ed25519.GenerateKey(nil)
	disk := storage.Open(storage.OS, t.TempDir(), storage.Identity{Fleet: "f"}, rand.Reader) // Begin has not succeeded
	h := &holder{
		memo: newMemo(disk, "marks", marksGap), receipts: map[int]func(){},
		marks: marks.NewHolder("f", func(int) ed25519.PublicKey { return public }),
	}
	history := history.History{Foundings: []roster.Founding{{Era: 9, Index: 1}}, End: storage.EntryID{Term: 10, Index: 5}}
	mark := marks.Mark{Group: 1, History: history}.Sign("f", key)

	acknowledged := false
	h.answer(marks.Message{Group: 1, Nonce: 5, Mark: &mark}, func([]byte) { acknowledged = true })
	_ = h.save()
	if files, _ := h.Read(); acknowledged && len(files) == 0 {
		t.Fatal("[false-receipt] the holder acknowledged a mark, and has nothing on its disk")
	}
}

func TestAHolderSignsItsReplyToASurveyAndToNothingElse(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	credentials, err := g.fleet.Credentials(0, 0)
	g.must(err)
	s := &server{cfg: g.config(0), credentials: credentials}
	s.holder = s.newHolder(storage.Open(storage.OS, t.TempDir(), storage.Identity{}, rand.Reader))
	history := history.History{Foundings: []roster.Founding{{Era: 9, Index: 1}}}
	mark := marks.Mark{History: history}.Sign(g.fleet.Name, credentials.GroupKey())
	s.holder.marks.Answer(marks.Message{Mark: &mark})
	for offer, want := range map[*marks.Mark]bool{nil: true, &mark: false} {
		reply := replyTo(s, marks.Message{Nonce: 7, Mark: offer})
		m, err := marks.ParseSigned(reply, g.fleet.Name, s.groupKey)
		_, plainErr := marks.ParseMessage(reply)
		if signed := err == nil && m.Signed; signed != want || plainErr == nil {
			t.Errorf("[false-answer] with the offer %v, its reply is signed: %v, and plain: %v", offer, signed, plainErr == nil)
		}
		reply[3]++ // the nonce
		if _, err := marks.ParseSigned(reply, g.fleet.Name, s.groupKey); err == nil {
			t.Error("an altered reply verifies")
		}
	}
}

// Two processes run in one directory. The first stores a mark after the second has started, and the second then takes the slot.
func TestAMarkThatALivePredecessorStoresLateSurvivesPruning(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	credentials, err := g.fleet.Credentials(0, 0)
	g.must(err)
	s := &server{cfg: g.config(0), credentials: credentials}
	history := history.History{Foundings: []roster.Founding{{Era: 9, Index: 1}}}
	mark := marks.Mark{History: history}.Sign(g.fleet.Name, credentials.GroupKey())
	survives := func(late bool) bool {
		path := t.TempDir()
		start := func() (*holder, *storage.Writer) {
			disk := storage.Open(storage.OS, path, storage.Identity{}, rand.Reader)
			h := s.newHolder(disk)
			own, err := disk.Begin([]byte("manifest"))
			g.must(err)
			t.Cleanup(own.Close)
			return h, own
		}
		predecessor, _ := start()
		store := func() {
			acknowledged := false
			predecessor.answer(marks.Message{Mark: &mark}, func([]byte) { acknowledged = true })
			if err := predecessor.save(); err != nil || !acknowledged {
				t.Fatalf("the mark was not acknowledged: %v", err)
			}
		}
		if !late {
			store()
		}
		successor, own := start()
		if late {
			store()
		}
		g.must(successor.save())
		empty, view := replica.New(1).WholeSnapshot()
		defer view.Close()
		empty.At = storage.EntryID{Term: 1, Index: 1}
		g.must(own.Reset(empty, storage.Record{Term: 1}))
		g.must(own.Prune(false))
		next, _ := start()
		return len(next.marks.Marks(0)) > 0
	}
	if !survives(false) {
		t.Fatal("[false-receipt] a mark that was stored before the successor started is gone")
	}
	if !survives(true) {
		t.Fatal("[false-receipt] a mark that was stored after the successor started is gone")
	}
}

// The process that acknowledged the mark has died, and the one that is asked has not pruned its subdirectory yet.
func TestAHolderShowsAMarkThatAnotherProcessStoredInItsDirectory(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	credentials, err := g.fleet.Credentials(0, 0)
	g.must(err)
	s := &server{cfg: g.config(0), credentials: credentials}
	path := t.TempDir()
	s.holder = s.newHolder(storage.Open(storage.OS, path, storage.Identity{}, rand.Reader))

	disk := storage.Open(storage.OS, path, storage.Identity{}, rand.Reader)
	other := s.newHolder(disk)
	own, err := disk.Begin([]byte("manifest"))
	g.must(err)
	defer own.Close()
	history := history.History{Foundings: []roster.Founding{{Era: 9, Index: 1}}}
	other.answer(marks.Message{Mark: new(marks.Mark{History: history}.Sign(g.fleet.Name, credentials.GroupKey()))}, func([]byte) {})
	g.must(other.save())

	if m, _ := marks.ParseSigned(replyTo(s, marks.Message{Nonce: 7}), g.fleet.Name, s.groupKey); m.Mark == nil {
		t.Fatal("[false-answer] it says that it has no mark")
	}
}

// replyTo returns the datagram of a holder's reply, which must have one part.
func replyTo(s *server, query marks.Message) []byte {
	sent := make(chan []byte, 1)
	s.receiveMarks(query.Append(nil), func(reply []byte) { sent <- reply })
	return <-sent
}

func TestASignedReceiptNamesItsMarkAndPassesForNothingElse(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	credentials, err := g.fleet.Credentials(0, 0)
	g.must(err)
	s := &server{cfg: g.config(0), credentials: credentials}
	s.holder = s.newHolder(storage.Open(storage.OS, t.TempDir(), storage.Identity{}, rand.Reader))
	history := history.History{Foundings: []roster.Founding{{Era: 9, Index: 1}}, End: storage.EntryID{Term: 10, Index: 5}}
	mark := marks.Mark{History: history}.Sign(g.fleet.Name, credentials.GroupKey())
	s.holder.marks.Answer(marks.Message{Mark: &mark})
	var receipt []byte
	s.receiveMarks(marks.Message{Nonce: 1<<63 | 5, Mark: &mark}.Append(nil), func(reply []byte) { receipt = reply })
	if m, err := marks.ParseSigned(receipt, g.fleet.Name, s.groupKey); err != nil || m.ReceiptOf != mark.Position() || m.Signed {
		t.Fatalf("the receipt is read as %+v: %v", m, err)
	}
	if _, err := marks.ParseMessage(receipt); err == nil {
		t.Error("it passes for a plain message")
	}
	for i := range receipt {
		altered := slices.Clone(receipt)
		altered[i]++
		for _, forged := range [][]byte{altered, receipt[:i]} {
			if _, err := marks.ParseSigned(forged, g.fleet.Name, s.groupKey); err == nil {
				t.Errorf("it verifies though it was changed at byte %d", i)
			}
		}
	}
}
