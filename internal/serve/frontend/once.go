package frontend

import (
	"bytes"
	"math"
	"time"

	"example.com/muster/internal/config/users"
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

// ONCE id command... gives any write an ID. It is taken off before anything else looks at the
// command, which is then checked, routed, weighed and queued as if it had come alone.
// AFTER key id, between the two, names a write that it must not overtake: see session/after.go.

// unwrap takes the ID from the front of a call to ONCE, and returns the command that follows, or nil if it is unknown.
// If that command cannot have an ID, it changes nothing and returns once, whose only effect is an error.
func (c *Conn) unwrap(once *command, call *resp.Call, words [][]byte) (*command, [][]byte) {
	if !once.Takes(len(words)) || len(words[1]) == 0 || len(words[1]) > session.MaxID {
		return once, words
	}
	inner := words[2:]
	var after [][]byte
	if len(inner) > 3 && c.transaction == nil && bytes.EqualFold(inner[0], []byte("AFTER")) {
		after, inner = inner[1:3], inner[3:]
	}
	cmd := c.service.commands[string(call.Upper(inner[0]))]
	if cmd != nil && (cmd.Kind == 0 || cmd.Kind == session.Watch) {
		return once, words
	}
	call.Args, call.After = inner[1:], after
	// An ID takes memory, and a name under its key. Other groups' voters may revoke a token, but take neither.
	if c.authenticated() && c.user.May(users.Write) {
		call.Once = words[1]
	}
	return cmd, inner
}

func (c *Conn) misuseOnce(call *resp.Call) {
	call.Misuse("ONCE takes an ID of 1 to 64 bytes and a command on keys. In a transaction, put it before each command, without AFTER")
}

// setDeadline answers CLIENT DEADLINE with the voter's clock. A time on that clock, if one is given, applies to the
// commands that follow. So a client can keep a repeat from outliving an undated ID, whoever holds it up on the way.
func (c *Conn) setDeadline(call *resp.Call) {
	deadline := c.deadline
	if call.More() {
		deadline = time.Duration(call.Integer("the deadline", 1, math.MaxInt64/int64(time.Millisecond))) * time.Millisecond
	}
	if call.Ended() {
		c.deadline = deadline
		c.reply().Integer(c.service.cfg.Backend.Now().Milliseconds())
	}
}
