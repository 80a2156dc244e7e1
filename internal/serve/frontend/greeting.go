package frontend

import (
	"math"
	"slices"

	"example.com/muster/internal/config/users"
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

// The commands by which clients set up a connection.

// A greeting is what HELLO tells a client, and lets it choose.
type greeting struct {
	id    int64
	name  string
	resp3 bool
}

// redisVersion is what clients are told, since they choose features by it.
const redisVersion = "7.2.0"

const maxClientName = 256

func clientName(c *resp.Call) string {
	name := c.Bytes("a name", 0, maxClientName)
	if slices.ContainsFunc(name, func(b byte) bool { return b < '!' || b > '~' }) {
		c.Fail("ERR a client's name can have no spaces, line breaks or special characters")
	}
	return string(name)
}

func (c *Conn) hello(call *resp.Call) {
	resp3, name := c.resp3, c.name
	if call.More() {
		version := call.Integer("the protocol's version", math.MinInt64, math.MaxInt64)
		resp3 = version == 3
		if !resp3 && version != 2 {
			call.Fail("NOPROTO the protocol's version must be 2 or 3")
		}
	}
	for loggedIn := false; call.More(); {
		switch {
		case !loggedIn && call.Option("AUTH"): // only once, since each login rereads the users
			c.logIn(call.Word(), call)
			loggedIn = true
		case call.Option("SETNAME"):
			name = clientName(call)
		default:
			call.Misuse("unexpected " + resp.Quote(call.Word()))
		}
	}
	if !c.authenticated() {
		call.Fail(needPassword)
	}
	if call.Failure != "" {
		return
	}
	c.resp3, c.name = resp3, name

	version := int64(2)
	if resp3 {
		version = 3
	}
	e := c.reply()
	e.Pairs(7)
	e.Text("server", "muster", "version", redisVersion, "proto")
	e.Integer(version)
	e.Text("id")
	e.Integer(c.id)
	e.Text("mode", "cluster", "role", c.service.role("replica"), "modules")
	e.Array(0)
}

// replyOK replies OK, unless the call has failed.
func (c *Conn) replyOK(call *resp.Call) {
	if call.Failure == "" {
		c.reply().OK()
	}
}

func (c *Conn) quit(call *resp.Call) {
	c.replyOK(call)
	c.ending = true
}

func (c *Conn) ping(call *resp.Call) {
	switch len(call.Args) {
	case 0:
		c.reply().Simple("PONG")
	case 1:
		c.reply().Bulk(call.Word())
	default:
		call.Misuse("wrong number of arguments")
	}
}

func (c *Conn) selectDatabase(call *resp.Call) {
	if !call.Option("0") {
		call.Fail("ERR a cluster has only database 0")
	}
	c.replyOK(call)
}

// tellLevel answers CLIENT LEVEL from what this voter has applied. No group that serves is below the floor.
func (c *Conn) tellLevel(call *resp.Call) {
	switch level := c.service.cfg.Backend.Sessions().Level(); {
	case !call.Ended():
	case level < session.FloorLevel:
		call.Fail("CLUSTERDOWN this voter has yet to load its group's state: ask the leader")
	default:
		c.reply().Integer(int64(level))
	}
}

func (c *Conn) client(call *resp.Call) {
	switch {
	case call.Option("TERMS"):
		c.setTerms(call)
	case call.Option("PRIORITY"):
		c.setPriority(call)
	case call.Option("ID"):
		if call.Ended() {
			c.reply().Integer(c.id)
		}
	case call.Option("GETNAME"):
		switch {
		case !call.Ended():
		case c.name == "":
			c.reply().Null()
		default:
			c.reply().Text(c.name)
		}
	case call.Option("SETNAME"):
		if name := clientName(call); call.Ended() {
			c.name = name
		}
		c.replyOK(call)
	case call.Option("UNORDERED"):
		if call.Ended() {
			c.allowReordering()
		}
		c.replyOK(call)
	case call.Option("POSITIONS"):
		c.tellContinuity(call)
	case call.Option("PLAINACKS"):
		c.isOldClient = true
		call.Misuse("leave PLAINACKS out")
	case call.Option("GUESSES"):
		c.guesses = call.Ended()
		c.replyOK(call)
	case c.user.May(users.CheckAliases) && call.Option("SWEEPER"):
		c.proveSweeper(call)
	case call.Option("RELAY"):
		c.acceptRelay(call)
	case call.Option("REPAIR"):
		c.beginRepair(call)
	case call.Option("SPLICE"):
		c.splice(call)
	case call.Option("SPLICED"):
		if call.Ended() {
			c.limitLifetime()
		}
	case call.Option("DEADLINE"):
		c.setDeadline(call)
	case call.Option("LOGTIME"):
		if call.Ended() {
			c.reply().Integer(c.service.cfg.Backend.Sessions().Now().Milliseconds())
		}
	case call.Option("LEVEL"):
		c.tellLevel(call)
	case call.Option("IDWINDOW"):
		if call.Ended() {
			c.reply().Integer(int64(c.service.cfg.IDWindow.Seconds()))
		}
	case call.Option("SETINFO"):
		c.setInfo(call)
	case call.Option("NO-EVICT"), call.Option("NO-TOUCH"):
		if !call.Option("ON") && !call.Option("OFF") {
			call.Misuse("expected ON or OFF")
		}
		call.Ended()
		c.replyOK(call)
	case call.Option("TRACKING"), call.Option("CACHING"):
		call.Fail("ERR a client-side cache would give stale reads: turn it off (in rueidis, set DisableCache)")
	default:
		call.Misuse("unknown subcommand " + resp.Quote(call.Word()))
	}
}
