package frontend

import (
	"bytes"
	"slices"

	"example.com/muster/internal/serve/frontend/resp"
)

// After a change of leader, ioredis and its fork iovalkey send a transaction on a connection that has not seen its
// WATCH. No voter can tell that from a transaction that never had one, so it is the WATCH that must be refused.
// Only recent releases give their name. The others are known by their check that a server is ready, which is a bare info
// just after the login, or else by writing watch in lower case. A client that is taken for one of them can name itself.

const cannotWatch = resp.Failure("ERR ioredis loses a WATCH when the leader changes, and would run the transaction unguarded: " +
	"use IFVERSION, with SESSION.UPDATE or SESSION.ATOMIC. Any other client can send its name with CLIENT SETINFO LIB-NAME, or write WATCH in capitals")

// A library is what a connection has shown of the code behind it.
type library struct {
	named, greeted, checkedReady bool
	dropsWatches                 bool
	// hidesRedirects is set for go-redis, whose ClusterClient.Watch returns nil if its last attempt is redirected. So it
	// gets no redirect to a WATCH, or while it watches keys. sentWatch is set if its latest command was a WATCH.
	hidesRedirects, sentWatch bool
}

var greetings = []string{"AUTH", "HELLO", "CLIENT", "SELECT", "READONLY"}

// note takes each command.
func (l *library) note(cmd *command, words [][]byte) {
	switch {
	case l.named:
		l.sentWatch = l.hidesRedirects && cmd.Name == "WATCH"
	case cmd.Name == "WATCH" && !l.checkedReady:
		l.greeted, l.dropsWatches = true, string(words[0]) == "watch"
	case l.greeted, slices.Contains(greetings, cmd.Name):
	default:
		l.greeted, l.checkedReady = true, len(words) == 1 && string(words[0]) == "info"
		l.dropsWatches = l.checkedReady
	}
}

// setInfo answers CLIENT SETINFO. A library that wraps ioredis adds its own name in brackets.
func (c *Conn) setInfo(call *resp.Call) {
	attribute, value := call.Word(), call.Word()
	if call.Ended() && bytes.EqualFold(attribute, []byte("LIB-NAME")) {
		drops := bytes.HasPrefix(value, []byte("ioredis")) || bytes.HasPrefix(value, []byte("iovalkey"))
		c.library = library{named: true, dropsWatches: drops, hidesRedirects: bytes.HasPrefix(value, []byte("go-redis"))}
	}
	c.replyOK(call)
}
