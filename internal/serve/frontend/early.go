package frontend

import (
	"slices"

	"example.com/muster/internal/store/session"
)

// A call that uses aliases takes two steps, and each waits for a paced round. A connection can ask for two ways to shorten that.
//
// After CLIENT GUESSES, a leader that reads ALIAS.GET says at once what it expects to answer. The guess may be
// stale, so it proves nothing. But the client can send its second step meanwhile, and that step checks.
//
// After CLIENT URGENT, its input wakes the leader, and its requests do not wait for the pace.

// early says which of the two a connection has asked for.
type early struct{ guesses, urgent bool }

// guess sends [+GUESS, alias, key] ahead of the replies that are still awaited. The wire holds only whole replies now.
func (c *Conn) guess(op *session.Op) {
	backend := c.service.cfg.Backend
	if op.Kind != session.Resolve || !c.early.guesses || !backend.Leads() {
		return
	}
	if key := backend.ReservedFor(op.Key); key != nil && c.user.Reaches(key) {
		c.wire.Reserve(replyRoom)
		e := c.encoder(c.wire.Output())
		e.Raw([]byte("*3\r\n+GUESS\r\n"))
		e.Bulk(op.Key)
		e.Bulk(key)
	}
}

// seeksGuesses reports whether a burst has only the commands that a client sends ahead of its batch.
func (b *burst) seeksGuesses() bool {
	isOther := func(a pending) bool { return a.command.Kind != session.Resolve }
	return b.conn.early.guesses && !slices.ContainsFunc(b.pending, isOther)
}

func (c *Conn) makeUrgent() {
	c.early.urgent = true
	c.wire.MakeUrgent()
}
