package resp

import (
	"math"
	"strings"
	"time"

	"example.com/muster/internal/session"
)

func parseKeys(c *call, op *session.Op) {
	for c.more() {
		op.Keys = append(op.Keys, c.key())
	}
}

// An expiry is the option by which SET or GETEX gives one. As in Redis, an
// option may be repeated, and only the last counts, but two kinds cannot be mixed.
type expiry struct {
	option string
	number []byte
}

// take consumes an option that gives a time, or the command's one that does not.
func (x *expiry) take(c *call, timeless string) bool {
	for _, name := range [...]string{"EX", "PX", "EXAT", "PXAT", timeless} {
		if (x.option == "" || x.option == name) && c.option(name) {
			if x.option = name; name != timeless {
				x.number = c.word()
			}
			return true
		}
	}
	return false
}

// ttl returns the time that is left, which is zero if a date has passed. A
// group's log knows no dates, so this voter's wall clock converts them.
func (x *expiry) ttl(c *call) time.Duration {
	unit := time.Second
	if x.option[0] == 'P' {
		unit = time.Millisecond
	}
	var now time.Duration
	if strings.HasSuffix(x.option, "AT") {
		now = time.Duration(time.Now().UnixNano())
	}
	return max(0, time.Duration(c.integerOf(x.number, x.option, 1, int64((now+session.MaxTTL)/unit)))*unit-now)
}

func parseSet(c *call, op *session.Op) {
	op.Key, op.Value = c.key(), c.value()
	var x expiry
	for more := c.more(); more; {
		switch {
		case op.Flags != session.IfPresent && c.option("NX"):
			op.Flags = session.IfAbsent
		case op.Flags != session.IfAbsent && c.option("XX"):
			op.Flags = session.IfPresent
		case c.option("GET"):
			c.readsFirst = true
		default:
			more = x.take(c, "KEEPTTL")
		}
	}
	switch x.option {
	case "":
		op.TTL = session.Forever
	case "KEEPTTL":
	default:
		if op.TTL = x.ttl(c); op.TTL == 0 {
			op.Kind = session.SetExpired
		}
	}
}

func parseMSet(c *call, op *session.Op) {
	for c.more() {
		op.Keys = append(op.Keys, c.key(), c.value())
	}
}

func parseGetDel(c *call, op *session.Op) {
	op.Key, c.readsFirst = c.key(), true
	op.Keys = append(op.Keys, op.Key)
}

func parseGetEx(c *call, op *session.Op) {
	op.Key = c.key()
	var x expiry
	for x.take(c, "PERSIST") {
		c.readsFirst = true
	}
	switch x.option {
	case "":
		op.Kind = session.Get
	case "PERSIST":
		op.TTL = session.Forever
	default:
		op.TTL = x.ttl(c)
	}
}

func parseSetNX(c *call, op *session.Op) {
	op.Key, op.Value, op.Flags = c.key(), c.value(), session.IfAbsent
}

func parseSetEX(unit time.Duration) func(*call, *session.Op) {
	return func(c *call, op *session.Op) { op.Key, op.TTL, op.Value = c.key(), c.ttl(unit), c.value() }
}

func parseIncrement(sign int64) func(*call, *session.Op) {
	return func(c *call, op *session.Op) {
		op.Key, op.Delta = c.key(), sign
		if c.more() {
			least := int64(math.MinInt64)
			if sign < 0 {
				least++ // which has an opposite
			}
			op.Delta *= c.integer("an increment", least, math.MaxInt64)
		}
	}
}

// parseExpire follows Redis, where a TTL that is not positive deletes.
func parseExpire(unit time.Duration) func(*call, *session.Op) {
	return func(c *call, op *session.Op) {
		op.Key = c.key()
		least := math.MinInt64 / unit.Milliseconds()
		op.TTL = time.Duration(max(0, c.integer("a TTL", least, int64(session.MaxTTL/unit)))) * unit
		for c.more() {
			switch op.Kind = session.ExpireIf; {
			case c.option("NX"):
				op.Flags |= session.IfPersistent
			case c.option("XX"):
				op.Flags |= session.IfVolatile
			case c.option("GT"):
				op.Flags |= session.IfLater
			case c.option("LT"):
				op.Flags |= session.IfSooner
			default:
				return
			}
		}
		const both = session.IfLater | session.IfSooner
		if op.Flags&both == both || op.Flags&session.IfPersistent != 0 && op.Flags != session.IfPersistent {
			c.misuse("NX goes with no other condition, and GT not with LT")
		}
	}
}

func parsePersist(c *call, op *session.Op) { op.Key, op.TTL = c.key(), session.Forever }

func parseScan(c *call, op *session.Op) {
	op.Cursor, op.Limit = c.cursor(), defaultPage
	otherType := false
	for {
		switch {
		case c.option("MATCH"):
			op.Value, op.Flags = c.bytes("a pattern", 0, maxPattern), session.WithValue
		case c.option("COUNT"):
			op.Limit = c.count()
		case c.option("TYPE"):
			otherType = string(c.upper(c.word())) != "STRING"
		default:
			if otherType { // every key is a string, so start past the last
				op.Cursor = session.MaxSessions
			}
			return
		}
	}
}

func replyValue(e encoder, res *session.Result, _ *progress) {
	if !e.absent(res) {
		e.bulk(res.Value)
	}
}

// replyOldValue replies to a read of a key and a write to it, with the value
// that was read, unless the write met an error.
func replyOldValue(e encoder, res *session.Result, p *progress) {
	if p.answered == 0 {
		replyValue(e, res, p)
	} else if res.Status != session.OK && !unmet(res) {
		*e.buf = (*e.buf)[:p.start]
		e.failed(res)
	}
}

func replyValues(e encoder, res *session.Result, p *progress) {
	if p.answered == 0 {
		e.array(p.of)
	}
	replyValue(e, res, p)
}

func replyFound(e encoder, _ *session.Result, p *progress) {
	if p.answered == p.of-1 {
		e.integer(p.found)
	}
}

func replyLength(e encoder, res *session.Result, _ *progress) { e.integer(int64(len(res.Value))) }

func replyType(e encoder, res *session.Result, _ *progress) {
	if res.Status == session.OK {
		e.simple("string")
	} else {
		e.simple("none")
	}
}

// replyTTL rounds the milliseconds that are left to the nearest unit, as Redis does.
func replyTTL(unit time.Duration) func(encoder, *session.Result, *progress) {
	return func(e encoder, res *session.Result, _ *progress) {
		switch {
		case res.Status != session.OK:
			e.integer(-2)
		case res.TTL == session.Forever:
			e.integer(-1)
		default:
			e.integer((milliseconds(res.TTL) + unit.Milliseconds()/2) / unit.Milliseconds())
		}
	}
}

// unmet reports a condition that failed, where Redis does not call that an error.
func unmet(res *session.Result) bool {
	return res.Status == session.Exists || res.Status == session.NotFound
}

func replySet(e encoder, res *session.Result, _ *progress) {
	if unmet(res) {
		e.null()
	} else if !e.failed(res) {
		e.ok()
	}
}

func replySucceeded(e encoder, res *session.Result, _ *progress) {
	if unmet(res) || !e.failed(res) {
		e.boolean(res.Status == session.OK)
	}
}

func replyInteger(e encoder, res *session.Result, _ *progress) {
	if !e.failed(res) {
		e.integer(res.N)
	}
}

func replyKeys(e encoder, res *session.Result, _ *progress) {
	e.array(2)
	e.cursor(res.Cursor)
	e.array(len(res.Page))
	for i := range res.Page {
		e.bulk(res.Page[i].Key)
	}
}
