package frontend

import (
	"bytes"
	"slices"
	"testing"

	"example.com/muster/internal/lab/openbug"
)

func TestAPipelineThatIsTooLongToKeepGetsErrorsAndDoesNotHang(t *testing.T) {
	s, b := newService(1, Config{})
	w := dial(s)
	w.send(slices.Concat(frame("SET", "k", megabyte), bytes.Repeat(frame("GET", "k"), 100)))
	w.serve(b)
	w.slack = maxBuffered / 2
	w.arrive(bytes.Repeat(frame("SET", "other", megabyte), 3))
	passTime(s, b, 0)
	if passTime(s, b, deadlockAfter-1); w.conn.deadlock.found {
		t.Fatal("it gives the client no time")
	}
	passTime(s, b, 1)
	if passTime(s, b, 0); len(w.in) > 0 || len(b.waiting) > 0 || w.closed {
		t.Fatalf("%d bytes are unread, %d requests were made, and closed is %v", len(w.in), len(b.waiting), w.closed)
	}
	got := slices.Concat(show(w.read()), show(w.read()))
	if len(got) != 104 || got[103] != "-"+string(pipelineTooLong) || !w.closed {
		t.Errorf("%d replies, ending with %.40q, and closed is %v", len(got), got[len(got)-1], w.closed)
	}
}

func TestOpenBugAPipelineBeyondTheMemoryForClientsIsCut(t *testing.T) {
	s, b := newService(1, Config{})
	w := dial(s)
	w.send(slices.Concat(frame("SET", "k", megabyte), bytes.Repeat(frame("GET", "k"), 100)))
	w.serve(b)
	w.slack = maxBuffered / 2 // as if so much had been read ahead
	w.arrive(frame("SET", "other", megabyte))
	passTime(s, b, 0)
	passTime(s, b, deadlockAfter)
	openbug.Shows(t, w.conn.deadlock.found, "the rest of a pipeline is refused, where Redis would keep all its replies")
}
