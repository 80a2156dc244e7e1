package proxy

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"
)

func TestAConnectionWithNoPasswordHoldsLittleAndNotForLong(t *testing.T) {
	play(t, Config{Password: "secret"}, func(s *stage) {
		stranger := s.connect()
		time.Sleep(loginTime / 2)
		stranger.send(slices.Repeat([]string{"PING"}, 50_000)...)
		time.Sleep(time.Second)
		if held := s.server.buffered.Load(); held > 2<<10 {
			s.Errorf("it holds %d bytes", held)
		}
		time.Sleep(loginTime / 2)
		if s.server.connectionCount() > 0 {
			s.Error("it has outstayed the time for a login")
		}
	})
}

func TestAConnectionWithNoPasswordMakesWayForANewOne(t *testing.T) {
	play(t, Config{Password: "secret", MaxClients: 2}, func(s *stage) {
		first, stranger := s.connect(), s.connect()
		first.send("AUTH secret")
		second := s.connect()
		second.send("AUTH secret")
		second.expect("+OK")
		stranger.expect("closed")
		s.connect().expect("-ERR max number of clients reached")
		first.send("PING")
		first.expect("+OK", "+PONG")
	})
}

func TestAFailedLoginIsLoggedWithoutItsPassword(t *testing.T) {
	var logged strings.Builder
	play(t, Config{Password: "secret", Log: slog.New(slog.NewTextHandler(&logged, nil))}, func(s *stage) {
		program := s.connect()
		program.send("AUTH guess", "GET k")
		program.expect("-"+wrongPassword, "-"+needPassword)
	})
	if text := logged.String(); strings.Count(text, "event=login-failed") != 2 || strings.Contains(text, "guess") {
		t.Error(text)
	}
}
