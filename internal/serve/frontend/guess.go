package frontend

import "example.com/muster/internal/store/session"

// A look-up by alias takes two steps, and each waits for a round. After CLIENT GUESSES, a leader that
// reads ALIAS.GET says at once what it expects to answer. The guess may be stale, so it proves nothing.
// But the client can send its second step meanwhile, and that step checks.

// guess sends [+GUESS, alias, key] ahead of the replies that are still awaited. The wire holds only whole replies now.
func (c *Conn) guess(op *session.Op) {
	backend := c.service.cfg.Backend
	if op.Kind != session.Resolve || !c.guesses || !backend.Leads() {
		return
	}
	if key := backend.Sessions().ReservedFor(op.Key); key != nil && c.user.Reaches(key) {
		c.wire.Reserve(replyRoom)
		e := c.encoder(c.wire.Output())
		e.Raw([]byte("*3\r\n+GUESS\r\n"))
		e.Bulk(op.Key)
		e.Bulk(key)
	}
}
