package proxy

import (
	"bytes"
	"errors"
	"slices"
	"strconv"

	"example.com/muster/client"
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/filter"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// Through the proxy the fleet is one group, so a search ignores its anchor.

func (c *conn) find(args [][]byte) []byte {
	cursor, err := strconv.ParseUint(string(args[1]), 10, 64)
	if err != nil {
		return failure("ERR invalid cursor")
	}
	return c.nextPage(cursor, c.search("SESSION.FIND", args[2:]))
}

// count gives the whole count in one page, since a later page could not take back what a move has had counted twice.
func (c *conn) count(args [][]byte) []byte {
	if string(args[1]) != "0" {
		return failure("ERR invalid cursor")
	}
	return c.walk(c.search("SESSION.COUNT", args[2:]), false, func(all []found) []byte { return array(bulk("0"), total(all)) })
}

// search puts the database's prefix before a search's own, and before the keys in its filter. The voter checks the options.
func (c *conn) search(name string, args [][]byte) query {
	q := query{name: name, prefix: c.prefix()}
	prefix := []byte(q.prefix)
	for len(args) > 0 {
		taken := min(2, len(args))
		switch {
		case is(args[0], "PREFIX") && taken == 2:
			prefix = c.inDatabase(args[1])
		case is(args[0], "WHERE"):
			words := slices.Clone(args)
			where, rest, _ := filter.Parse(nil, words[1:])
			for _, n := range where {
				if key := n.Word + 2; n.Operator == filter.Key && key < len(words) {
					words[key] = c.inDatabase(words[key])
				}
			}
			taken = len(args) - len(rest)
			q.options = append(q.options, words[:taken]...)
		case is(args[0], "WITHVALUES"):
			q.options, taken = append(q.options, args[0]), 1
		default:
			q.options = append(q.options, args[:taken]...)
		}
		args = args[taken:]
	}
	q.options = slices.Insert(q.options, 0, []byte("PREFIX"), prefix)
	if keyspace.ThroughHashTag(prefix) != nil {
		q.anchor = string(prefix)
	}
	return q
}

func (c *conn) prefix() string { return c.server.cfg.Databases[c.database] }

func (c *conn) inDatabase(key []byte) []byte { return append([]byte(c.prefix()), key...) }

// findInHashSlot passes on the voter's own cursor. As SCAN does, it starts again if the hash slot has moved.
func (c *conn) findInHashSlot(cursor uint64, q query) ([]byte, error) {
	page, next, err := c.page(q.anchor, cursor, q)
	if errors.Is(err, client.ErrStaleAnchor) {
		page, next, err = c.page(q.anchor, 0, q)
	}
	return page.withCursor(next), err
}

// lookupKeys searches every group unless it is given ONLY. The value's group then just checks the arguments and the user's
// rights: in an upgrade its list may be an older voter's, which leaves out plain tags and does not say so.
func (c *conn) lookupKeys(args [][]byte) []byte {
	value, name, prefix, rest := args[0], args[1], []byte(nil), args[2:]
	if len(rest) >= 2 && is(rest[0], "PREFIX") {
		prefix, rest = rest[1], rest[2:]
	}
	if len(rest) > 1 || len(rest) == 1 && !is(rest[0], "ONLY") {
		return failure("ERR syntax error")
	}
	c.awaitTurnOf(value)
	reply, err := c.fetch(c.server.cfg.Fleet.Read, append([][]byte{[]byte("LOOKUP.KEYS"), value, name, []byte("PREFIX"), c.inDatabase(prefix)}, rest...))
	if refused, _ := errors.AsType[refusal](err); len(rest) == 0 && (err == nil || bytes.HasPrefix(refused, []byte("-ERR COMMON "))) {
		return c.keysWithTag(name, value, prefix)
	} else if err != nil {
		return c.failedListing(err)
	}
	// The list says that no other session has the value. One that had it may have been lost, in any group.
	ctx := c.stretch.ctx
	if _, err := c.sendRead(ctx, func() ([]byte, error) { return nil, c.server.cfg.Fleet.LossOfLookup(ctx, string(value)) }); err != nil {
		return c.conclude(asReply(nil, err))
	}
	return c.conclude(array(withoutPrefix(elements(reply), c.prefix())...), nil)
}

// keysWithTag fails if there are more than a lookup lists.
func (c *conn) keysWithTag(name, value, prefix []byte) []byte {
	tooMany := failure(string(resp.CommonValue))
	q := c.search("SESSION.FIND", [][]byte{[]byte("PREFIX"), prefix, []byte("WHERE"), []byte("EQ"), name, value})
	reply := c.walk(q, true, func(all []found) []byte {
		var keys [][]byte
		for _, f := range all {
			for _, description := range f.keys {
				keys = append(keys, elements(description)[0])
			}
		}
		if len(keys) > session.MaxLookupKeys {
			return tooMany
		}
		return array(keys...)
	})
	if bytes.Equal(reply, errTooManyKeys) {
		return tooMany
	}
	return reply
}

func (c *conn) describe(args [][]byte) []byte {
	key := c.inDatabase(args[0])
	c.awaitTurnOf(key)
	reply, err := c.fetch(c.server.cfg.Fleet.Read, [][]byte{[]byte("SESSION.DESCRIBE"), key})
	if err != nil {
		return c.failedListing(err)
	}
	if reply[0] == '*' {
		reply = withoutPrefix([][]byte{reply}, c.prefix())[0]
	}
	return c.conclude(reply, nil)
}
