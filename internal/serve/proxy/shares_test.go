package proxy

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/store/keyspace"
)

// Each hash slot is a group here, and that of a comes after that of b.
func TestCommandsOverADeadGroupLeaveAHealthyOneItsShare(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		var dead strings.Builder
		for i := range 1000 {
			fmt.Fprintf(&dead, "$1000\r\n{b}%0997d\r\n", i)
		}
		for range groupWork/(2*dead.Len()) + 1 {
			s.connect().sendBytes([]byte("*1002\r\n$4\r\nMGET\r\n$1\r\na\r\n" + dead.String()))
			s.answer("SESSION.GET a", "*-1")
		}
		s.connect().send("INCR a")
		s.answer("once INCR a", ":1")
	})
}

// A busy group is late now and then, which changes the command's claims.
func TestASplitCommandKeepsItsPlaceWhileItWaitsForRoom(t *testing.T) {
	for _, lateMeanwhile := range []bool{false, true} {
		play(t, Config{}, func(s *stage) {
			share := s.server.shares.of(keyspace.HashSlot([]byte("a")))
			share.TryAcquire(groupWork)
			s.connect().send("DEL a b")
			s.connect().send("INCR a")
			for _, late := range []bool{lateMeanwhile, false} {
				s.late[keyspace.HashSlot([]byte("b"))].Store(late)
				time.Sleep(2 * lateRecheck)
			}
			share.Release(partCost + 1024) // enough for either
			s.expectCalls("once DEL a", "once DEL b")
		})
	}
}
