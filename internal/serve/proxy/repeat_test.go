package proxy

import (
	"testing"

	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

func TestAProgramIsNotGivenTheErrorOfARepeatThatItDidNotSend(t *testing.T) {
	play(t, Config{}, func(s *stage) {
		s.automatic = func(string) (string, error) { return "-" + string(resp.RefusedBefore(session.Exists)) + "\r\n", nil }
		p := s.connect()
		p.send("SET a v NX GET")
		p.expect("closed")
	})
}
