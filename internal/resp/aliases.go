package resp

import (
	"example.com/muster/internal/keyspace"
	"example.com/muster/internal/session"
)

const (
	notAToken   = failure("ERR that is not a token for this alias and key: get one from ALIAS.RESERVE")
	notAReceipt = failure("ERR that is not a receipt for this alias: get one from SESSION.REVOKE")
)

func (e encoder) ticket(number uint64, subject subject) {
	e.bulk(e.service.tickets.issue(number, subject))
}

// ticket parses a ticket that this fleet issued for the subject, and returns its number.
func (c *call) ticket(subject subject, otherwise failure) uint64 {
	number, ok := c.tickets.verify(c.word(), subject)
	if !ok {
		c.fail(otherwise)
	}
	return number
}

// reservedAlias parses an alias and the token that reserved it for key.
func (c *call) reservedAlias(key []byte) {
	alias := c.name("an alias")
	var token uint64
	if c.op.Kind != session.Revoke && c.more() && isUnkeyedToken(c.rest[0], alias, key, &token) {
		c.word()
	} else {
		token = c.ticket(tokenFor(alias, key), notAToken)
	}
	c.label(session.Label{Kind: session.Alias, Name: alias, Slot: uint16(keyspace.HashSlot(alias)), Token: token})
}

func parseReserve(c *call, op *session.Op) { op.Key, op.Value = c.name("an alias"), c.key() }

func parseRevoke(c *call, op *session.Op) {
	op.Key = c.key()
	c.reservedAlias(op.Key)
}

func parseRelease(c *call, op *session.Op) {
	op.Key = c.name("an alias")
	op.IfVersion = c.ticket(receiptFor(op.Key), notAReceipt)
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
	e.ticket(reservation.Version, tokenFor(reservation.Key, reservation.Value))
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
		e.ticket(res.Version, receiptFor(res.Key))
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
