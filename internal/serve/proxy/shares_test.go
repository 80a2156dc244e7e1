package proxy

import (
	"fmt"
	"strings"
	"testing"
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
			s.answer("MGET a", "*1 $-1")
		}
		s.connect().send("INCR a")
		s.answer("once INCR a", ":1")
	})
}
