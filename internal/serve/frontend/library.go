package frontend

import (
	"bytes"

	"example.com/muster/internal/serve/frontend/resp"
)

// After a change of leader, ioredis and its fork iovalkey send a transaction on a connection that has not seen its
// WATCH. No voter can tell that from a transaction that never had one, so it is the WATCH that must be refused.
// Only recent releases give their name. The others are known by their check that a server is ready: the first
// command after the login is a bare info, in lower case. A client that is taken for one of them can name itself.

const cannotWatch = resp.Failure("ERR ioredis loses a WATCH when the leader changes, and would run the transaction unguarded: " +
	"use IFVERSION, with SESSION.UPDATE or SESSION.ATOMIC. Any other library can send its name with CLIENT SETINFO LIB-NAME")

// A library is what a connection has shown of the code behind it.
type library struct {
	known        bool // by its name, or by its first command
	dropsWatches bool
}

// note takes each command until the library is known.
func (l *library) note(cmd *command, words [][]byte) {
	if l.known {
		return
	}
	switch cmd.Name {
	case "AUTH", "HELLO", "CLIENT", "SELECT", "READONLY":
	default:
		l.known, l.dropsWatches = true, len(words) == 1 && string(words[0]) == "info"
	}
}

// setInfo answers CLIENT SETINFO. A library that wraps ioredis adds its own name in brackets.
func (c *Conn) setInfo(call *resp.Call) {
	attribute, value := call.Word(), call.Word()
	if call.Ended() && bytes.EqualFold(attribute, []byte("LIB-NAME")) {
		drops := bytes.HasPrefix(value, []byte("ioredis")) || bytes.HasPrefix(value, []byte("iovalkey"))
		c.library = library{known: true, dropsWatches: drops}
	}
	c.replyOK(call)
}
