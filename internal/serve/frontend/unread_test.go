package frontend

import (
	"bytes"
	"slices"
	"testing"
	"time"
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

// crowdOf returns so many connections, each of which has sent so many SETs of 1,000 bytes.
func crowdOf(s *Service, conns, each int, first ...string) (crowd []*wire) {
	for range conns {
		w := dial(s)
		w.send(frame(append([]string{"CLIENT", "PRIORITY"}, first...)...))
		crowd = append(crowd, w)
	}
	for _, w := range crowd {
		w.send(bytes.Repeat(frame("SET", "k", megabyte[:1000]), each))
	}
	return crowd
}

func TestALongEmergencyPassesThePipelinesThatWaitInTheirSockets(t *testing.T) {
	for _, class := range []string{"existing", "emergency"} {
		s, _ := newService(1, Config{MaxBuffered: 16 << 20})
		crowdOf(s, 400, 100, class)
		urgent := dial(s)
		urgent.send(frame("CLIENT", "PRIORITY", "emergency"))
		urgent.send(frame("SET", "k", megabyte[:8000]))
		// A crowd of emergencies is bounded like any other.
		if left, evicted := urgent.conn.wait.leftUnread, s.Stats().Evictions; left != (class == "emergency") || evicted > 0 {
			t.Errorf("behind a crowd of the class %s: left unread is %v, and %d were evicted", class, left, evicted)
		}
	}
}

func TestShortInputsDoNotKeepALongOneInItsSocket(t *testing.T) {
	s, _ := newService(1, Config{MaxBuffered: 16 << 20})
	crowdOf(s, 4000, 3)
	if waiting := s.unreadInput(); testMode == atHome && waiting < 4<<20 {
		t.Fatalf("only %d bytes wait", waiting)
	}
	long := dial(s)
	if long.send(frame("SET", "k", megabyte[:8000])); long.conn.wait.leftUnread {
		t.Error("it waits for inputs that nothing holds back")
	}
}

func TestPipelinesThatArriveTogetherWaitInTheirSockets(t *testing.T) {
	s, _ := newService(1, Config{MaxBuffered: 16 << 20})
	crowd := crowdOf(s, 400, 0)
	for _, w := range crowd {
		w.onThread(func() { w.conn.spend(time.Second) }) // so the turn has no time to read any
		w.arrive(bytes.Repeat(frame("SET", "k", megabyte[:1000]), 100))
	}
	for range crowd {
		crowd[0].send(nil)
	}
	if evicted := s.Stats().Evictions; evicted > 0 {
		t.Errorf("%d were evicted", evicted)
	}
}
