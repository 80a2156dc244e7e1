package frontend

import (
	"slices"
	"testing"
)

func TestRepliesThatWaitInATransactionAreCharged(t *testing.T) {
	input := slices.Concat(frame("MULTI"), frame("GET", "k"), frame("ECHO", megabyte), frame("EXEC"))
	s, b := newService(1, Config{})
	w := dial(s)
	for i := 0; i < 100 && len(w.in) < 4*len(input) && !w.closed; i++ {
		w.send(input)
		w.send(nil)
	}
	if held := len(b.waiting) * len(megabyte); held > s.used[memory] || held > 2*maxUnread {
		t.Errorf("%d transactions wait with a reply of 1 MiB each, and %d bytes are charged", len(b.waiting), s.used[memory])
	}
}

func TestAnUnfinishedTLSRecordIsCharged(t *testing.T) {
	const record = 16 << 10
	s, _ := newService(1, Config{MaxBuffered: 10 * record})
	open := 0
	var wires []*wire
	for range 100 {
		wires = append(wires, dial(s))
		wires[len(wires)-1].conn.Undecrypted(record)
	}
	for _, w := range wires {
		if !w.closed {
			open++
		}
	}
	if open == 0 || open > 10 {
		t.Errorf("%d connections may each keep a record, where there is room for 10", open)
	}
}
