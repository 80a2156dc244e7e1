package proxy

import (
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/openbug"
	"example.com/muster/internal/store/session"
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

// The fleet is told how old a write is, and sends none that may have outlived its ID. Here it is told wrongly.
func TestOpenBugARepeatThatWaitsOutsideTheProxyIsTakenAsNew(t *testing.T) {
	const repeat = "SESSION.UPDATE k 1 v ID repeat"
	memory := session.IDMemory(0)
	for name, deliver := range map[string]func(*stage, *program){
		"behind a long pipeline": func(s *stage, p *program) {
			earlier := "SET k " + strings.Repeat("v", 1<<10)
			count := 4 * window
			p.send(append(slices.Repeat([]string{earlier}, count), repeat)...)
			for range count {
				time.Sleep(5 * memory / time.Duration(count))
				s.answer("once "+earlier, "+OK")
				p.expect("+OK")
			}
		},
		"on a link that is cut": func(_ *stage, p *program) {
			time.Sleep(2 * memory)
			p.send(repeat)
		},
	} {
		play(t, Config{Timeout: time.Hour}, func(s *stage) {
			p, sent := s.connect(), time.Now()
			deliver(s, p)
			s.expectCalls("once " + repeat)
			unseen := time.Since(sent) - client.Waited(s.calls[0].ctx)
			s.answer("once "+repeat, "+OK")
			p.expect("+OK")
			openbug.Shows(s.T, unseen > memory, "%s, a repeat waited for %v that the proxy did not count", name, unseen)
		})
	}
}
