package frontend

import (
	"bytes"

	"example.com/muster/internal/store/session"
)

// A look-up by alias takes two steps, and each waits for a round. After CLIENT GUESSES, a leader that
// reads ALIAS.GET says at once what it expects to answer. The guess may be stale, so it proves nothing.
// But the client can send its second step meanwhile, and that step checks.

// guess notes an alias whose key the client wants guessed.
func (b *burst) guess(op *session.Op) {
	if op.Kind == session.Resolve && b.conn.guesses {
		b.guessed = append(b.guessed, bytes.Clone(op.Key))
	}
}

// sendGuesses sends [+GUESS, alias, key] ahead of the replies that are still awaited. It runs as the voter is given the burst.
func (s *Service) sendGuesses(b *burst) {
	c, backend := b.conn, s.home.cfg.Backend
	if !backend.Leads() {
		return
	}
	for _, alias := range b.guessed {
		key := bytes.Clone(backend.Sessions().ReservedFor(alias))
		if key == nil {
			continue
		}
		s.tell(c, func() {
			if c.user.Reaches(key) {
				c.wire.Reserve(replyRoom)
				e := c.encoder(c.wire.Output())
				e.Raw([]byte("*3\r\n+GUESS\r\n"))
				e.Bulk(alias)
				e.Bulk(key)
			}
		})
	}
}
