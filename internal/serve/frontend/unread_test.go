package frontend

import (
	"bytes"
	"slices"
	"testing"
)

func TestPipelinesThatHaveNoRoomWaitInTheirSockets(t *testing.T) {
	const conns, each, pipelines = 400, 100, 2
	s, b := newService(1, Config{MaxBuffered: 16 << 20})
	pipeline := bytes.Repeat(frame("SET", "k", megabyte[:1000]), each)
	var crowd []*wire
	for range conns {
		crowd = append(crowd, dial(s))
		crowd[len(crowd)-1].send(pipeline)
	}
	light := dial(s)
	if light.send(frame("PING")); len(light.out) == 0 {
		t.Error("a client that sends little waits behind the crowd")
	}

	// Each sends another pipeline once it has its replies. That must not pass those which have yet to be read.
	replies := make([]int, conns)
	for slices.Min(replies) < pipelines*each {
		passed := testMode == atHome && slices.Min(replies) == 0 && slices.Max(replies) > each // each thread has its own queue
		if s.Stats().Evictions > 0 || passed {
			t.Fatalf("%d were evicted, and they have had from %d to %d replies", s.Stats().Evictions, slices.Min(replies), slices.Max(replies))
		}
		for len(b.waiting) > 0 {
			b.finish(0, nil)
		}
		light.send(nil)
		for i, w := range crowd {
			got := len(show(w.out))
			replies[i], w.out = replies[i]+got, nil
			if got > 0 && replies[i]%each == 0 {
				w.arrive(pipeline)
			}
		}
	}
}
