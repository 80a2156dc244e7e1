package resp

import (
	"math"
	"slices"
)

// The commands by which clients set up a connection.

// redisVersion is what clients are told, since they choose features by it.
const redisVersion = "7.2.0"

const maxClientName = 256

func (c *call) clientName() string {
	name := c.bytes("a name", 0, maxClientName)
	if slices.ContainsFunc(name, func(b byte) bool { return b < '!' || b > '~' }) {
		c.fail("ERR a client's name can have no spaces, line breaks or special characters")
	}
	return string(name)
}

func (c *Conn) hello(call *call) {
	resp3, name := c.resp3, c.name
	if call.more() {
		version := call.integer("the protocol's version", math.MinInt64, math.MaxInt64)
		if resp3 = version == 3; !resp3 && version != 2 {
			call.fail("NOPROTO the protocol's version must be 2 or 3")
		}
	}
	for call.more() {
		switch {
		case call.option("AUTH"):
			call.word() // there is one user, whatever it is called
			c.checkPassword(call)
		case call.option("SETNAME"):
			name = call.clientName()
		default:
			call.misuse("unexpected " + quote(call.word()))
		}
	}
	if !c.authenticated {
		call.fail(needPassword)
	}
	if call.failure != "" {
		return
	}
	c.resp3, c.name = resp3, name

	version := int64(2)
	if resp3 {
		version = 3
	}
	e := c.reply()
	e.pairs(7)
	e.text("server", "muster", "version", redisVersion, "proto")
	e.integer(version)
	e.text("id")
	e.integer(c.id)
	e.text("mode", "cluster", "role", c.service.role("replica"), "modules")
	e.array(0)
}

func (c *Conn) auth(call *call) {
	if len(call.rest) > 2 {
		call.misuse("wrong number of arguments")
	} else if len(call.rest) == 2 {
		call.word()
	}
	c.checkPassword(call)
	c.agree(call)
}

func (c *Conn) checkPassword(call *call) {
	password, accepts := call.word(), c.service.cfg.Accepts
	switch {
	case call.failure != "":
	case accepts == nil || accepts(string(password)):
		c.authenticated = true
		c.wire.Trust()
	default:
		call.fail("WRONGPASS that is not a password from the fleet's credentials/passwords")
	}
}

// agree replies OK, unless the call has failed. That is all that READONLY
// gets: only a leader can read linearizably, so a follower still redirects.
func (c *Conn) agree(call *call) {
	if call.failure == "" {
		c.reply().ok()
	}
}

func (c *Conn) quit(call *call) {
	c.agree(call)
	c.ending = true
}

func (c *Conn) ping(call *call) {
	switch len(call.rest) {
	case 0:
		c.reply().simple("PONG")
	case 1:
		c.reply().bulk(call.word())
	default:
		call.misuse("wrong number of arguments")
	}
}

func (c *Conn) selectDatabase(call *call) {
	if !call.option("0") {
		call.fail("ERR a cluster has only database 0")
	}
	c.agree(call)
}

func (c *Conn) client(call *call) {
	switch {
	case call.option("ID"):
		if call.ended() {
			c.reply().integer(c.id)
		}
	case call.option("GETNAME"):
		switch {
		case !call.ended():
		case c.name == "":
			c.reply().null()
		default:
			c.reply().text(c.name)
		}
	case call.option("SETNAME"):
		if name := call.clientName(); call.ended() {
			c.name = name
		}
		c.agree(call)
	case call.option("UNORDERED"):
		if call.ended() {
			c.allowReordering()
		}
		c.agree(call)
	case call.option("SETINFO"):
		call.word()
		call.word()
		call.ended()
		c.agree(call)
	case call.option("NO-EVICT"), call.option("NO-TOUCH"):
		if !call.option("ON") && !call.option("OFF") {
			call.misuse("expected ON or OFF")
		}
		call.ended()
		c.agree(call)
	case call.option("TRACKING"), call.option("CACHING"):
		call.fail("ERR a client-side cache would give stale reads: turn it off (in rueidis, set DisableCache)")
	default:
		call.misuse("unknown subcommand " + quote(call.word()))
	}
}
