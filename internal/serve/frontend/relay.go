package frontend

import (
	"crypto/tls"
	"slices"
	"strings"

	"example.com/muster/internal/config/users"
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

// Only a leader can read linearizably, and a follower usually redirects. Two kinds of read cannot follow a redirect.
// A client that prefers replicas, and has said so with READONLY, would only pick a replica again. And a SCAN has no
// key by which to route it. So a follower relays those: it sends them to its leader as the same user, and passes the
// replies back. It answers nothing from its own store.
//
// A relayed read is checked, weighed and ordered as any other, in a burst that goes to an uplink in place of the voter.

// Relays is what relaying needs from the rest of the process.
type Relays interface {
	// Leader returns the client address of the leader, or nothing unless this voter is a follower that hears it.
	Leader() string
	// Dial connects to a client address. It later calls either u.Opened or u.Closed, on the loop.
	Dial(addr string, u *Uplink)
	// IsSeated reports whether the proof that came on a connection is from one of the group's seated voters.
	IsSeated(proof string, state *tls.ConnectionState) bool
}

// relaying is a connection's part in that.
type relaying struct {
	readOnly bool
	// spoiled means that only an earlier refusal has kept a read from being relayed. By
	// order.go that would last for ever, so the connection ends, and its client makes another.
	spoiled bool
}

func (c *Conn) readOnly(call *resp.Call) {
	c.relaying.readOnly = true
	c.replyOK(call)
}

func (c *Conn) readWrite(call *resp.Call) {
	c.relaying.readOnly = false
	c.replyOK(call)
}

// chooseRelay reports whether a command that has been parsed is to be relayed.
func (c *Conn) chooseRelay(cmd *command, op *session.Op) bool {
	s := c.service
	if !c.relaying.readOnly && cmd.Name != "SCAN" || op.Kind.Writes() || op.Kind.ByConsumer() || len(op.ID) > 0 || !s.canRelay() {
		return false
	}
	_, c.relaying.spoiled = s.refused[c]
	awaitsVoter := func(b *burst) bool { return b.request.Len() > 0 }
	return !c.relaying.spoiled && !slices.ContainsFunc(c.bursts, awaitsVoter)
}

// fillFor is fill for a burst that goes to the leader, or for one that goes to the voter.
func (c *Conn) fillFor(relay bool) *burst {
	if b := c.filling; b != nil && len(b.relayed) > 0 && (!relay || b.pending[0].resp3 != c.resp3 || b.relayedAs != c.user) {
		c.submit()
	}
	return c.fill()
}

func (b *burst) addRelayed(cmd *command, args [][]byte) {
	b.relayedAs = b.conn.user
	e := b.conn.encoder(&b.relayed)
	e.Array(1 + len(args))
	e.Text(cmd.Name)
	for _, arg := range args {
		e.Bulk(arg)
	}
}

// acceptRelay answers CLIENT RELAY user proof [successor]. A copy of a voter's folder must not
// read sessions, so the proof is by a boot key, which is on no disk.
//
// A leader that lacks the successor may run on an old snapshot, and so must not serve its holder (see [users.List.Retired]).
func (c *Conn) acceptRelay(call *resp.Call) {
	s, name, proof := c.service, string(call.Word()), string(call.Word())
	var successor users.Hash
	isMalformed := call.More() && successor.UnmarshalText(call.Word()) != nil
	switch u := s.users.Find(name); {
	case !call.Ended():
	case s.cfg.Relays == nil || !s.cfg.Relays.IsSeated(proof, c.tlsState()):
		call.Fail("NOPERM only a seated voter of this group may relay")
	case u == nil || len(u.Hashes) == 0 || strings.HasPrefix(name, users.ReservedPrefix):
		call.Fail("NOPERM there is no such user")
	case isMalformed || successor != users.Hash{} && !u.Accepts(successor):
		call.Fail("NOPERM this voter does not know that user's present credential")
	default:
		c.logInAs(u, u.Hashes[len(u.Hashes)-1], call.Fail)
	}
	c.replyOK(call)
}
