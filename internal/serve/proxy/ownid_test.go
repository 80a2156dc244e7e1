package proxy

import (
	"strings"
	"testing"
	"time"

	"example.com/muster/client"
)

func TestAWriteWithItsOwnIDIsAsOldAsTheStallThatItMayHaveWaitedFor(t *testing.T) {
	const update, frozen = "SESSION.UPDATE k 1 v id repeat", 10 * time.Minute
	play(t, Config{}, func(s *stage) {
		p := s.connect()
		expectAge := func(text, reply string, want time.Duration) {
			s.Helper()
			if got := client.Waited(s.calls[0].ctx).Truncate(time.Minute); got != want {
				s.Errorf("%s counts as %v old, want %v", text, got, want)
			}
			s.answer(text, reply)
		}
		settle()
		s.server.stalls.mu.Lock()
		s.server.stalls.checkedAt = time.Now().Add(-frozen)
		s.server.stalls.mu.Unlock()

		p.send(update)
		expectAge("once "+update, "+OK", frozen)
		p.send("MULTI", update, "EXEC")
		expectAge("together "+update, "*1 +OK", frozen)
		plain := strings.TrimSuffix(update, " id repeat")
		p.send(plain)
		expectAge("once "+plain, "+OK", 0)
		time.Sleep(afterStall)
		p.send(update)
		expectAge("once "+update, "+OK", 0)
	})
}
