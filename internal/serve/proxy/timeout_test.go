package proxy

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/store/keyspace"
)

// If its replies came later than that, a program whose own timeout is above the proxy's would send it all again.
func TestAPipelineIsAnsweredWithinOneTimeout(t *testing.T) {
	for _, length := range []int{2, window + 20} {
		play(t, Config{Timeout: 4 * time.Second}, func(s *stage) {
			p := s.connect()
			p.send(slices.Repeat([]string{"INCR n"}, length)...)
			time.Sleep(4 * time.Second)
			for i := range length {
				if reply := p.next(); !strings.HasPrefix(reply, "-ERR not applied") {
					s.Fatalf("command %d of %d has got %s", i+1, length, reply)
				}
			}
		})
	}
}

func TestGroupsThatAreDownLeaveRoomForTheOthers(t *testing.T) {
	large := strings.Repeat("v", 1<<20)
	for name, c := range map[string]struct {
		groups int
		late   bool
	}{"one, before it is known to be late": {1, false}, "many": {40, true}} {
		t.Run(name, func(t *testing.T) {
			play(t, Config{}, func(s *stage) {
				var waiting []*program
				for i := range 40 { // each takes 2 MiB of the 64
					key := fmt.Sprint("down", i%c.groups)
					s.late[keyspace.HashSlot([]byte(key))].Store(c.late)
					waiting = append(waiting, s.connect())
					waiting[i].send("SET " + key + " " + large)
				}
				s.connect().send("INCR up")
				s.answer("once INCR up", ":1")
				time.Sleep(DefaultTimeout)
				for _, p := range waiting {
					if reply := p.next(); !strings.HasPrefix(reply, "-ERR not applied") {
						s.Fatalf("a command that waited has got %s", reply)
					}
				}
			})
		})
	}
}

func TestListingsOfAGroupThatIsDownLeaveRoomForTheOthers(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		s.setAnchors("down")
		for range maxWork/pageCost + 10 {
			s.connect().send("KEYS *")
		}
		s.connect().send("INCR up")
		s.answer("once INCR up", ":1")
	})
}
