package driver

import (
	"reflect"
	"testing"

	"example.com/muster/internal/bench"
	"example.com/muster/internal/bench/ledger"
)

const found = "*5\r\n$4\r\na\r\nb\r\n:7\r\n$5\r\namf-3\r\n:6\r\n:-1\r\n"

func TestRepliesAreParsedOnlyWhenWhole(t *testing.T) {
	for reply, want := range map[string]ledger.Answer{
		found:                {Outcome: ledger.Found, Value: []byte("a\r\nb"), Version: 7, Owner: 3, Fence: 6},
		"*2\r\n:7\r\n:6\r\n": {Outcome: ledger.Saved, Version: 7, Fence: 6},
		"$-1\r\n":            {Outcome: ledger.Absent},
		"-MOVED 1 h:2\r\n":   {Outcome: ledger.Moved, Value: []byte("MOVED 1 h:2")},
		"-OOM full\r\n":      {Outcome: ledger.Rejected, Value: []byte("OOM full")},
	} {
		for cut := range len(reply) {
			if a, n := parseReply([]byte(reply[:cut])); n != 0 {
				t.Errorf("%q was taken for %v", reply[:cut], a.Outcome)
			}
		}
		if got, n := parseReply([]byte(reply + "*2")); n != len(reply) || !reflect.DeepEqual(got, want) {
			t.Errorf("%q: got %+v in %d bytes", reply, got, n)
		}
	}
	for _, reply := range []string{"+OK\r\n", "\n", "*2\r\n:x\r\n", "*5\r\n$-5\r\n", "*5\r\n$99999999999\r\n"} {
		if a, _ := parseReply([]byte(reply)); a.Outcome != ledger.Garbled {
			t.Errorf("%q was taken for %v", reply, a.Outcome)
		}
	}
}

func TestTheWireAllocatesNothing(t *testing.T) {
	r := &bench.Request{Op: &ledger.Op{Kind: ledger.Handover, Stamp: 1 << 60, Fence: 1 << 50}, Name: []byte("k"), Value: make([]byte, 1024)}
	buf, reply := make([]byte, 0, 2048), []byte(found)
	if n := testing.AllocsPerRun(100, func() { appendRequest(buf, r); parseReply(reply) }); n > 0 {
		t.Fatalf("%v allocations", n)
	}
}
