package proxy

import (
	"strings"
	"testing"
)

func TestAWatchThatIsRefusedUnreadFailsItsTransactionToo(t *testing.T) {
	for _, watch := range []string{"WATCH" + strings.Repeat(" a", 1024), "ONCE id WATCH a"} {
		play(t, Config{}, func(s *stage) {
			p := s.connect()
			p.send(watch, "MULTI", "INCR a", "EXEC")
			p.expect("-ERR...", "+OK", "+QUEUED", "-EXECABORT...")
		})
	}
}
