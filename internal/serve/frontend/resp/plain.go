package resp

import (
	"bytes"
	"math"
	"strings"
	"time"

	"example.com/muster/internal/store/session"
)

func parseKeys(c *Call, op *session.Op) {
	for c.More() {
		op.Keys = append(op.Keys, c.Key())
	}
}

// An expiry is the option by which SET or GETEX gives one. As in Redis, an
// option may be repeated, and only the last counts, but two kinds cannot be mixed.
type expiry struct {
	option string
	number []byte
}

// take consumes an option that gives a time, or the command's one that does not.
func (x *expiry) take(c *Call, timeless string) bool {
	for _, name := range [...]string{"EX", "PX", "EXAT", "PXAT", timeless} {
		if (x.option == "" || x.option == name) && c.Option(name) {
			x.option = name
			if name != timeless {
				x.number = c.Word()
			}
			return true
		}
	}
	return false
}

// ttl returns the time that is left, which is zero if a date has passed.
// The op has the date too: see session/instants.go.
func (x *expiry) ttl(c *Call) time.Duration {
	unit := time.Second
	if x.option[0] == 'P' {
		unit = time.Millisecond
	}
	if !strings.HasSuffix(x.option, "AT") {
		return time.Duration(c.integerOf(x.number, x.option, 1, int64(session.MaxTTL/unit))) * unit
	}
	now := time.Duration(c.date().UnixNano())
	date := time.Duration(c.integerOf(x.number, x.option, 1, int64((now+session.MaxTTL)/unit))) * unit
	c.ByDate, c.Op.Cursor = true, uint64(date)
	return max(0, date-now)
}

func parseSet(c *Call, op *session.Op) {
	op.Key, op.Value = c.Key(), c.value()
	var x expiry
	for more := c.More(); more; {
		switch {
		case op.Flags != session.IfPresent && c.Option("NX"):
			op.Flags = session.IfAbsent
		case op.Flags != session.IfAbsent && c.Option("XX"):
			op.Flags = session.IfPresent
		case c.Option("GET"):
			c.ReadsFirst = true
		default:
			more = x.take(c, "KEEPTTL")
		}
	}
	switch x.option {
	case "":
		op.TTL = session.Forever
	case "KEEPTTL":
	default:
		op.TTL = x.ttl(c)
		if op.TTL == 0 {
			op.Kind = session.SetExpired
		}
	}
}

func parseMSet(c *Call, op *session.Op) {
	for c.More() {
		op.Keys = append(op.Keys, c.Key(), c.value())
	}
}

func parseGetDel(c *Call, op *session.Op) {
	op.Key, c.ReadsFirst = c.Key(), true
	op.Keys = append(op.Keys, op.Key)
}

func parseGetEx(c *Call, op *session.Op) {
	op.Key = c.Key()
	var x expiry
	for x.take(c, "PERSIST") {
		c.ReadsFirst = true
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

func parseSetNX(c *Call, op *session.Op) {
	op.Key, op.Value, op.Flags = c.Key(), c.value(), session.IfAbsent
}

func parseSetEX(unit time.Duration) func(*Call, *session.Op) {
	return func(c *Call, op *session.Op) { op.Key, op.TTL, op.Value = c.Key(), c.ttl(unit), c.value() }
}

func parseIncrement(sign int64) func(*Call, *session.Op) {
	return func(c *Call, op *session.Op) {
		op.Key, op.Delta = c.Key(), sign
		if c.More() {
			least := int64(math.MinInt64)
			if sign < 0 {
				least++ // which has an opposite
			}
			op.Delta *= c.Integer("an increment", least, math.MaxInt64)
		}
	}
}

// parseExpire follows Redis, where a TTL that is not positive deletes.
func parseExpire(unit time.Duration) func(*Call, *session.Op) {
	return func(c *Call, op *session.Op) {
		op.Key = c.Key()
		least := math.MinInt64 / unit.Milliseconds()
		op.TTL = time.Duration(max(0, c.Integer("a TTL", least, int64(session.MaxTTL/unit)))) * unit
		for c.More() {
			op.Kind = session.ExpireIf
			switch {
			case c.Option("NX"):
				op.Flags |= session.IfPersistent
			case c.Option("XX"):
				op.Flags |= session.IfVolatile
			case c.Option("GT"):
				op.Flags |= session.IfLater
			case c.Option("LT"):
				op.Flags |= session.IfSooner
			default:
				return
			}
		}
		const both = session.IfLater | session.IfSooner
		if op.Flags&both == both || op.Flags&session.IfPersistent != 0 && op.Flags != session.IfPersistent {
			c.Misuse("NX goes with no other condition, and GT not with LT")
		}
	}
}

func parsePersist(c *Call, op *session.Op) { op.Key, op.TTL = c.Key(), session.Forever }

func parseScan(c *Call, op *session.Op) {
	op.Cursor, op.Limit, op.Fence = c.cursor(), defaultPage, session.AnyAnchor
	for {
		switch {
		case c.Option("MATCH"):
			op.Value, op.Flags = c.Bytes("a pattern", 0, MaxPattern), op.Flags|session.WithValue
		case c.Option("COUNT"):
			op.Limit = c.count()
		case c.Option("TYPE"):
			op.Delta, op.Flags = int64(typeNamed(c.Word())), op.Flags|session.OfType
		default:
			return
		}
	}
}

// typeNamed returns a type that no key has, if Muster has none of this name.
func typeNamed(name []byte) (t session.Type) {
	for t <= session.Pool && !strings.EqualFold(t.String(), string(name)) {
		t++
	}
	return t
}

func replyValue(e Encoder, res *session.Result, _ *Progress) {
	if !e.noString(res) {
		e.Bulk(res.Value)
	}
}

// stringOrNull replies to one of several reads, for which another type is no error.
func (e Encoder) stringOrNull(res *session.Result) {
	if res.Status == session.OK && res.Type == session.String {
		e.Bulk(res.Value)
	} else {
		e.Null()
	}
}

// ReplyNotKept is the error for a repeat of a write whose first reply held values.
const ReplyNotKept = Failure("APPLIED an earlier attempt with this ID was performed, " +
	"and its reply was not kept: do not send it again")

// RefusedBefore takes the place of ReplyNotKept if the first attempt wrote nothing.
func RefusedBefore(why session.Status) Failure {
	return failures[why] + wroteNothing
}

const wroteNothing = " (an earlier attempt with this ID wrote nothing, and the values that it read are not kept)"

// IsNotKept reports whether an encoded reply stands in for a first one that held values.
func IsNotKept(reply []byte) bool {
	return bytes.HasPrefix(reply, []byte("-APPLIED")) || bytes.HasPrefix(reply, []byte("-")) && bytes.Contains(reply, []byte(wroteNothing))
}

// ReplyOldValue replies to a read of a key and a write to it, with the value
// that was read, unless the write met an error.
func ReplyOldValue(e Encoder, write session.Kind, res *session.Result, p *Progress) {
	switch {
	case p.Answered == 0:
		e.stringOrNull(res)
	case res.Status != session.OK && !unmet(res):
		*e.Buf = (*e.Buf)[:p.Start]
		e.failed(res)
	case res.Repeated: // what has just been read is not what the first attempt read
		*e.Buf = (*e.Buf)[:p.Start]
		switch {
		case res.Status == session.Exists:
			e.Fail(RefusedBefore(res.Status))
		case res.Status == session.NotFound, write == session.Remove && res.N == 0:
			e.Null()
		default:
			e.Fail(ReplyNotKept)
		}
	}
}

func replyValues(e Encoder, res *session.Result, p *Progress) {
	if p.Answered == 0 {
		e.Array(p.Of)
	}
	e.stringOrNull(res)
}

func replyFound(e Encoder, _ *session.Result, p *Progress) {
	if p.Answered == p.Of-1 {
		e.Integer(p.Found)
	}
}

func replyLength(e Encoder, res *session.Result, _ *Progress) {
	if res.Status != session.OK || !e.noString(res) {
		e.Integer(int64(len(res.Value)))
	}
}

func replyType(e Encoder, res *session.Result, _ *Progress) {
	if res.Status == session.OK {
		e.Simple(res.Type.String())
	} else {
		e.Simple("none")
	}
}

// replyTTL rounds the milliseconds that are left to the nearest unit, as Redis does.
func replyTTL(unit time.Duration) func(Encoder, *session.Result, *Progress) {
	return func(e Encoder, res *session.Result, _ *Progress) {
		switch left := e.timeLeft(&res.Session); {
		case res.Status != session.OK:
			e.Integer(-2)
		case left < 0:
			e.Integer(-1)
		default:
			e.Integer((left + unit.Milliseconds()/2) / unit.Milliseconds())
		}
	}
}

// unmet reports a condition that failed, where Redis does not call that an error.
func unmet(res *session.Result) bool {
	return res.Status == session.Exists || res.Status == session.NotFound
}

func replySet(e Encoder, res *session.Result, _ *Progress) {
	if unmet(res) {
		e.Null()
	} else if !e.failed(res) {
		e.OK()
	}
}

func replySucceeded(e Encoder, res *session.Result, _ *Progress) {
	if unmet(res) || !e.failed(res) {
		e.boolean(res.Status == session.OK)
	}
}

func replyInteger(e Encoder, res *session.Result, _ *Progress) {
	if !e.failed(res) {
		e.Integer(res.N)
	}
}

func replyKeys(e Encoder, res *session.Result, _ *Progress) {
	e.beginPage(res)
	for i := range res.Page {
		e.Bulk(res.Page[i].Key)
	}
}

func replyWatched(e Encoder, _ *session.Result, p *Progress) {
	if p.Answered == p.Of-1 {
		e.OK()
	}
}
