package frontend

import (
	"bytes"
	"slices"
	"testing"

	"example.com/muster/internal/store/session"
)

// finishOnReceipt runs every waiting request before it answers any, and returns the bytes that were copied meanwhile.
func (b *backend) finishOnReceipt() (copied int) {
	requests := b.waiting
	b.waiting = nil
	for _, r := range requests {
		b.store.Run(&r.Batch, r.Client.Answer)
		for _, res := range r.Client.(*burst).results.All {
			copied += res.Size()
		}
	}
	for _, r := range requests {
		r.Client.Done(r, nil)
	}
	b.service.publishView()
	return copied
}

func TestTrimmedResultsGiveTheSameReplies(t *testing.T) {
	s, b := newService(1, Config{})
	w := dial(s)
	w.send(slices.Concat(frame("SET", "{k}", megabyte), frame("HSET", "{k}hash", "f", megabyte[1024:])))
	w.serve(b)
	w.read()
	for _, name := range []string{"MGET", "EXISTS"} {
		for _, key := range []string{"{k}", "{k}hash"} {
			for _, n := range []int{15, 16, 200} {
				words := slices.Concat([]string{name}, slices.Repeat([]string{key}, n), []string{"{k}"})
				input := slices.Concat(frame("MGET", "{k}1", "{k}2"), frame(words...))
				w.send(input)
				w.serve(b)
				want := show(w.read())
				w.send(input)
				copied := 0
				for range 4 {
					w.send(nil)
					copied += b.finishOnReceipt()
				}
				if got := show(w.read()); !slices.Equal(got, want) || copied > 2*maxReply || w.conn.line.copied != 0 {
					t.Errorf("%s of %d times %s copied %d bytes, and got %.50q in place of %.50q", name, n, key, copied, got, want)
				}
			}
		}
	}
}

// A new leader may weigh reads before it has applied the writes that made their values large.
func TestCopiesOfUnderweighedReadsAreBounded(t *testing.T) {
	s, b := newService(1, Config{})
	w := dial(s)
	w.send(bytes.Repeat(frame("GET", "k"), 200))
	var earlier session.Batch
	earlier.Add(&session.Op{Kind: session.Set, Key: []byte("k"), Value: []byte(megabyte)})
	b.store.Run(&earlier, func(*session.Result) {})
	if copied := b.finishOnReceipt(); copied > maxOverrun+session.MaxRecord || !w.aborted {
		t.Errorf("%d bytes were copied, and aborted is %v", copied, w.aborted)
	}
}
