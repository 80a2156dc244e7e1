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
	if held := len(b.waiting) * len(megabyte); held > s.total(memory) || held > 2*maxUnread {
		t.Errorf("%d transactions wait with a reply of 1 MiB each, and %d bytes are charged", len(b.waiting), s.total(memory))
	}
}

func TestTheRoomThatTLSKeepsIsCharged(t *testing.T) {
	const record = 16 << 10
	s, _ := newService(1, Config{MaxBuffered: 10 * record})
	open := 0
	var wires []*wire
	for range 100 {
		wires = append(wires, dial(s))
		wires[len(wires)-1].conn.HeldByTLS(record, false)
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

func TestIdleTLSConnectionsMakeRoomForTheirUsersCommands(t *testing.T) {
	const record = 16 << 10
	for idle, served := range map[int]bool{90: true, 10: false} {
		s, _ := newService(1, Config{MaxBuffered: 100 * record})
		for range idle {
			dial(s).conn.HeldByTLS(record, false)
		}
		busy := dial(s)
		busy.conn.Withheld((101 - idle) * record)
		if busy.closed == served || !served && len(s.conns) != idle {
			t.Errorf("beside %d idle connections, closed is %v for the busy one, and %d are left", idle, busy.closed, len(s.conns))
		}
	}
}

func TestACrowdsTLSBuffersCostAnotherUserNothingAndAreRefunded(t *testing.T) {
	const handshake, record = 2 << 10, 16 << 10
	for _, loggedIn := range []bool{false, true} {
		f := newTenancy(t, true)
		f.service.cfg.MaxBuffered = 100 * record
		honest := f.crowd("smf", 40)
		for _, w := range honest {
			w.conn.HeldByTLS(handshake+record, false)
		}
		newcomer := dial(f.service)
		newcomer.conn.HeldByTLS(handshake, false)
		for range 500 {
			if loggedIn {
				f.logIn("watcher").conn.HeldByTLS(handshake+record, false)
			} else {
				dial(f.service).conn.HeldByTLS(handshake+record, false)
			}
		}
		if lost := countClosed(append(honest, newcomer)); lost > 0 || f.service.total(memory) > f.service.cfg.MaxBuffered {
			t.Errorf("%d honest connections were closed, and %d bytes are held", lost, f.service.total(memory))
		}
		f.checkAccounts()
		for c := range f.service.all {
			c.abort()
		}
		if left := f.service.total(memory); left != 0 {
			t.Errorf("%d bytes are charged with no connection open", left)
		}
	}
}
