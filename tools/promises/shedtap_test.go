package main

import (
	"context"
	"io"
	"net"
	"testing"
)

func TestOnlyARecentRefusalOnTheWireExcusesAnOverload(t *testing.T) {
	quarter := rec.lifeOfID() / 4
	hear := func(pieces ...string) *shedTap {
		tap := &shedTap{}
		ours, theirs := net.Pipe()
		c, _ := tap.around(func(context.Context, string, string) (net.Conn, error) { return ours, nil }, nil)(t.Context(), "tcp", "")
		go func() {
			defer theirs.Close()
			for _, piece := range pieces {
				io.WriteString(theirs, piece)
			}
		}()
		io.Copy(io.Discard, c)
		return tap
	}
	if hear("+OK\r\n-TRYAGAIN moving\r\n").excuses(now() - quarter) {
		t.Error("a call was held back with no refusal, and is excused")
	}
	tap := hear("+OK\r\n-TRYAGAIN ", "over", "loaded: back off\r\n", "+OK\r\n")
	if !tap.excuses(now() - quarter) {
		t.Error("a call that was refused and has waited a quarter of its time is not excused")
	}
	if tap.excuses(now() - quarter/2) {
		t.Error("a call that gave up early is excused")
	}
	tap.lastAt -= quarter + 2*throttleMemory
	if tap.excuses(now() - quarter) {
		t.Error("a refusal from long before the call excuses it")
	}
}
