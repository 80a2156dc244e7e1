package resp

import (
	"encoding/binary"
	"encoding/hex"

	"github.com/zeebo/xxh3"

	"example.com/muster/internal/keyspace"
	"example.com/muster/internal/session"
)

// The protocol of session/alias.go has clients carry numbers between groups,
// and an alias stays unique only if they carry the right ones. So a number
// travels as a ticket, with a checksum of what it was issued for: a token
// says that an alias was reserved for a key, a receipt that it was revoked.
// This catches mistakes. It is not meant to stop a client that has the
// password and could delete the sessions anyway.
type ticket [12]byte

func newTicket(number, subject uint64) (t ticket) {
	binary.BigEndian.PutUint64(t[:], number)
	binary.BigEndian.PutUint32(t[8:], uint32(xxh3.HashSeed(t[:8], subject)))
	return t
}

func tokenSubject(alias, key []byte) uint64 { return xxh3.HashSeed(key, xxh3.Hash(alias)) }

func receiptSubject(alias []byte) uint64 { return xxh3.HashSeed(alias, 1) }

func (e encoder) ticket(number, subject uint64) {
	var text [2 * len(ticket{})]byte
	t := newTicket(number, subject)
	e.bulk(hex.AppendEncode(text[:0], t[:]))
}

func (c *call) ticket(subject uint64, otherwise failure) uint64 {
	var t ticket
	word := c.word()
	if len(word) == hex.EncodedLen(len(t)) {
		_, err := hex.Decode(t[:], word)
		if number := binary.BigEndian.Uint64(t[:]); err == nil && t == newTicket(number, subject) {
			return number
		}
	}
	c.fail(otherwise)
	return 0
}

// reservedAlias parses an alias and the token that reserved it for key.
func (c *call) reservedAlias(key []byte) {
	alias := c.name("an alias")
	token := c.ticket(tokenSubject(alias, key), "ERR that is not a token for this alias and key: "+
		"get one from ALIAS.RESERVE")
	c.label(session.Label{Kind: session.Alias, Name: alias, Slot: uint16(keyspace.HashSlot(alias)), Token: token})
}

func parseReserve(c *call, op *session.Op) { op.Key, op.Value = c.name("an alias"), c.key() }

func parseRevoke(c *call, op *session.Op) {
	op.Key = c.key()
	c.reservedAlias(op.Key)
}

func parseRelease(c *call, op *session.Op) {
	op.Key = c.name("an alias")
	op.IfVersion = c.ticket(receiptSubject(op.Key), "ERR that is not a receipt for this alias: get one from SESSION.REVOKE")
}

func parseCarries(c *call, op *session.Op) {
	op.Key = c.key()
	c.label(session.Label{Kind: session.Alias, Name: c.name("an alias")})
}

func parseAliasScan(c *call, op *session.Op) {
	c.key() // the anchor only routes
	op.Cursor, op.Limit = c.cursor(), defaultPage
	if c.option("COUNT") {
		op.Limit = c.count()
	}
}

func (e encoder) token(reservation *session.Session) {
	e.ticket(reservation.Version, tokenSubject(reservation.Key, reservation.Value))
}

func replyReserved(e encoder, res *session.Result, _ *progress) {
	if res.Status == session.Exists {
		e.fail("EXISTS the alias is reserved for another session, which ALIAS.GET names")
	} else if !e.failed(res) {
		e.token(&res.Session)
	}
}

func replyRevoked(e encoder, res *session.Result, _ *progress) {
	if res.Status == session.Exists {
		e.fail("EXISTS the session carries the alias")
	} else if !e.failed(res) {
		e.ticket(res.Version, receiptSubject(res.Key))
	}
}

func replyReservation(e encoder, res *session.Result, _ *progress) {
	if !e.absent(res) {
		e.array(2)
		e.bulk(res.Value)
		e.token(&res.Session)
	}
}

func replyReservations(e encoder, res *session.Result, _ *progress) {
	e.array(2)
	e.cursor(res.Cursor)
	e.array(len(res.Page))
	for i := range res.Page {
		e.array(3)
		e.bulk(res.Page[i].Key)
		e.bulk(res.Page[i].Value)
		e.token(&res.Page[i])
	}
}
