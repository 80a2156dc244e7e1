package frontend

import "example.com/muster/internal/store/session"

// A look-up by alias takes two steps, and each waits for a round. After CLIENT GUESSES, a leader that
// reads ALIAS.GET says at once what it expects to answer. The guess may be stale, so it proves nothing.
// But the client can send its second step meanwhile, and that step checks.

// A guess is an alias, and then the key that it is reserved for, or nil. Both are parts of burst.guessText.
type guess struct{ alias, key []byte }

// guess notes an alias whose key the client wants guessed.
func (b *burst) guess(op *session.Op) {
	if op.Kind == session.Resolve && b.conn.guesses {
		b.guesses = append(b.guesses, guess{alias: b.keepForGuess(op.Key)})
	}
}

func (b *burst) keepForGuess(name []byte) []byte {
	b.guessText = append(b.guessText, name...)
	return b.guessText[len(b.guessText)-len(name):]
}

// makeGuesses runs as the voter is given the burst.
func (s *Service) makeGuesses(b *burst) {
	backend := s.home.cfg.Backend
	if !backend.Leads() {
		return
	}
	for i, g := range b.guesses {
		if key := backend.Sessions().ReservedFor(g.alias); key != nil {
			b.guesses[i].key = b.keepForGuess(key)
		}
	}
	if to := b.line.service; to.isPorter() {
		b.guessesInMail = true
		to.mailbox.putGuesses(b)
		to.loop.Ring(true)
	} else {
		b.sendGuesses()
	}
}

// sendGuesses sends [+GUESS, alias, key] ahead of the replies that are still awaited. The wire holds only whole replies now.
func (b *burst) sendGuesses() {
	b.guessesInMail = false
	for _, g := range b.guesses {
		if c := b.conn; g.key != nil && !c.closed && c.user.Reaches(g.key) {
			c.wire.Reserve(replyRoom)
			e := c.encoder(c.wire.Output())
			e.Raw([]byte("*3\r\n+GUESS\r\n"))
			e.Bulk(g.alias)
			e.Bulk(g.key)
		}
	}
}
