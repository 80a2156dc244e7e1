package resp

import (
	"bytes"

	"example.com/muster/internal/store/filter"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// parseFind is for a search whose pages have so many sessions by default. With zero, it counts them.
func parseFind(page int) parser {
	return func(c *Call, op *session.Op) {
		anchor := c.Key()
		op.Fence, op.Cursor, op.Limit, op.Flags = keyspace.DigestOf(anchor), c.cursor(), page, session.ListsAliases
		for more := true; more; {
			switch {
			case op.Key == nil && c.Option("PREFIX"):
				op.Key = c.Bytes("a prefix", 0, session.MaxKey)
			case op.Owner == nil && c.Option("OWNER"):
				op.Owner = c.Name("an owner")
			case op.Value == nil && c.Option("WHERE"):
				op.Value = c.filter()
			case page > 0 && c.Option("COUNT"):
				op.Limit = c.count()
			case page > 0 && c.Option("WITHVALUES"):
				op.Flags, op.Delta = op.Flags|session.WithValues|session.OfType, int64(session.String)
			default:
				more = false
			}
		}
		if bytes.Equal(anchor, op.Key) && keyspace.ThroughHashTag(anchor) != nil {
			op.Kind, op.Fence = session.FindInHashSlot, 0
		}
	}
}

func (c *Call) filter() []byte {
	_, rest, err := filter.Parse(nil, c.Args)
	if err != nil {
		c.Fail("ERR " + Failure(err.Error()))
		return nil
	}
	c.encoded, c.Args = session.AppendFilter(c.encoded, c.Args[:len(c.Args)-len(rest)]), rest
	return c.encoded
}

func replyFind(e Encoder, res *session.Result, _ *Progress) {
	e.beginPage(res)
	for i := range res.Page {
		e.description(&res.Page[i], res.Page[i].Value != nil)
	}
}

func replyCount(e Encoder, res *session.Result, _ *Progress) {
	e.Array(2)
	e.cursor(res.Cursor)
	e.Integer(res.N)
}

func (c *Call) lookupValue() []byte { return c.Bytes("a tag's value", 0, session.MaxKey) }

func (c *Call) lookupName() []byte {
	name := c.Bytes("a lookup's name", 1, session.MaxLookupName)
	if bytes.IndexByte(name, '{') >= 0 {
		c.Fail("ERR a lookup's name must not have the character {")
	}
	return name
}

// reservedLookup parses a tag's name and value, and the token of its lookup. A session that carries that needs only a dash.
func (c *Call) reservedLookup(key []byte) {
	name, value := c.lookupName(), c.lookupValue()
	alias := session.Label{Kind: session.Alias, Name: session.LookupAlias(name, value, key), Slot: uint16(keyspace.HashSlot(value))}
	if c.Option("RESERVE") {
		alias = c.reserving(alias.Name, key)
	} else if !c.Option("-") && !c.saysTaken() {
		alias.Token = c.ticket(tokenFor(alias.Name, key), "ERR that is not a token for this lookup and key: get one from LOOKUP.RESERVE")
	}
	c.label(session.Label{Kind: session.AddTag, Name: name, Value: value})
	c.label(alias)
}

// The value comes first in these two commands, since it routes them.

func parseReserveLookup(c *Call, op *session.Op) {
	value, name, key := c.lookupValue(), c.lookupName(), c.Key()
	op.Key, op.Value = session.LookupAlias(name, value, key), key
}

func parseLookup(c *Call, op *session.Op) {
	value, name := c.lookupValue(), c.lookupName()
	c.encoded = keyspace.AppendLookup(c.encoded, name, value)
	op.Key = c.encoded
	if c.Option("PREFIX") {
		op.Value = c.Bytes("a prefix", 0, session.MaxKey)
	}
	if !c.Option("ONLY") {
		c.label(session.Label{Kind: session.Tag, Name: name, Value: value})
	}
	if c.alone {
		op.Limit = session.MaxLookupKeys
	}
}

// CommonValue is the reply to a lookup that one group cannot answer.
const CommonValue = Failure("ERR COMMON too many sessions have this value, or some may have it as a plain tag: search every group for it with SESSION.FIND. " +
	"If few have it, and every writer gives it with LOOKUP, add ONLY")

func replyLookup(e Encoder, res *session.Result, _ *Progress) {
	if res.Status == session.TooMany {
		e.Fail(CommonValue)
		return
	}
	e.Array(len(res.Page))
	for i := range res.Page {
		e.Bulk(res.Page[i].Value)
	}
}
