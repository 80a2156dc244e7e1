package server

import (
	"crypto/rand"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/memfs"
	"example.com/muster/internal/protocol/history"
	"example.com/muster/internal/protocol/marks"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/storage"
)

func TestAHolderThatCannotReadItsDiskSaysNothingUntilItCan(t *testing.T) {
	g := newGroup(t, fleet.Settings{})
	credentials, err := g.fleet.Credentials(0, 0)
	g.must(err)
	s, disk := &server{cfg: g.config(0), credentials: credentials}, memfs.New()
	markAt := func(index uint64) *marks.Mark {
		history := history.History{Foundings: []roster.Founding{{Era: 9, Index: 1}}, End: storage.EntryID{Term: 10, Index: index}}
		return new(marks.Mark{History: history}.Sign(g.fleet.Name, credentials.GroupKey()))
	}
	dir := storage.Open(disk, "data", storage.Identity{}, rand.Reader)
	earlier := s.newHolder(dir)
	_, err = dir.Begin(nil)
	g.must(err)
	earlier.answer(marks.Message{Mark: markAt(9)}, func([]byte) {})
	g.must(earlier.save())

	var mended atomic.Bool
	s.holder = s.newHolder(storage.Open(disk.Mount(func(_ memfs.Op, path string) error {
		if !mended.Load() && strings.Contains(path, "marks") {
			return syscall.EACCES
		}
		return nil
	}), "data", storage.Identity{}, rand.Reader))
	outcomes := make(chan error, 10)
	s.holder.cannotRead = func(err error) { outcomes <- err }
	for _, offer := range []*marks.Mark{nil, markAt(5)} {
		query := marks.Message{Nonce: 7, Mark: offer}
		s.receiveMarks(query.Append(nil), func([]byte) { outcomes <- nil })
		if len(s.holder.groups()) > 0 || <-outcomes == nil {
			t.Fatalf("[false-answer] with the offer %v, it answers without having read its disk", offer)
		}
	}
	mended.Store(true)
	survey, replies := marks.Message{Nonce: 8}, make(chan []byte, 2)
	s.receiveMarks(survey.Append(nil), func(reply []byte) { replies <- reply })
	if reply, _ := marks.ParseSigned(<-replies, g.fleet.Name, s.groupKey); reply.Mark == nil || reply.Mark.End.Index != 9 {
		t.Fatalf("once it can read, it answers %+v", reply)
	}
}
