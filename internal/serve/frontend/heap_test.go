package frontend

import (
	"math/rand/v2"
	"runtime"
	"testing"
)

func liveHeap() int {
	var m runtime.MemStats
	runtime.GC()
	runtime.GC() // which empties the pools
	runtime.ReadMemStats(&m)
	return int(m.HeapAlloc)
}

func TestRandomClientsAreChargedForWhatTheHeapHolds(t *testing.T) {
	for name, opening := range map[string][]string{
		"replies that wait their turn": {"SESSION.LEADER", "k", "UNLESS", "10.0.0.0:7000", "WAIT", "1000"},
		"transactions":                 {"MULTI"},
	} {
		t.Run(name, func(t *testing.T) {
			s, b := newService(1, Config{})
			commands := [][]byte{frame("SET", "k", megabyte), frame("STRLEN", "k"), frame("TTL", "k"), frame("MGET", "{k}1", "{k}2"), frame("PING")}
			first := dial(s)
			first.send(commands[0])
			first.serve(b)
			rng, before := rand.New(rand.NewPCG(1, 2)), liveHeap()
			var wires []*wire
			for i := range 20 {
				w := dial(s)
				w.send(frame(opening...))
				for range 12 {
					w.send(commands[rng.IntN(len(commands))])
					w.serve(b)
				}
				if i%10 != 0 {
					w.conn.Closed(nil)
				}
				w.in, wires = nil, append(wires, w)
			}
			if held := liveHeap() - before; held > s.total(memory)+4<<20 {
				t.Errorf("the clients hold %d KiB, and are charged for %d", held>>10, s.total(memory)>>10)
			}
			runtime.KeepAlive([]any{wires, first, commands})
		})
	}
}

func TestAClientIsChargedForTheSlackOfItsOutput(t *testing.T) {
	s, _ := newService(1, Config{MaxBuffered: 1 << 20})
	w := dial(s)
	w.slack = 2 << 20
	if w.send(frame("PING")); !w.aborted {
		t.Error("it holds twice the bound, and stays")
	}
}
