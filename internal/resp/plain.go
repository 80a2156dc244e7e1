package resp

import (
	"math"
	"time"

	"example.com/muster/internal/session"
)

func parseKeys(c *call, op *session.Op) {
	for c.more() {
		op.Keys = append(op.Keys, c.key())
	}
}

func parseSet(c *call, op *session.Op) {
	op.Key, op.Value, op.TTL = c.key(), c.value(), session.Forever
	for {
		switch noTTL := op.TTL == session.Forever; {
		case op.Flags == 0 && c.option("NX"):
			op.Flags = session.IfAbsent
		case op.Flags == 0 && c.option("XX"):
			op.Flags = session.IfPresent
		case noTTL && c.option("EX"):
			op.TTL = c.ttl(time.Second)
		case noTTL && c.option("PX"):
			op.TTL = c.ttl(time.Millisecond)
		case noTTL && c.option("KEEPTTL"):
			op.TTL = 0
		default:
			return
		}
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
			op.Delta *= c.integer("an increment", -math.MaxInt64, math.MaxInt64)
		}
	}
}

// parseExpire follows Redis, where a TTL that is not positive deletes.
func parseExpire(unit time.Duration) func(*call, *session.Op) {
	return func(c *call, op *session.Op) {
		op.Key = c.key()
		op.TTL = time.Duration(max(0, c.integer("a TTL", math.MinInt64, int64(session.MaxTTL/unit)))) * unit
	}
}

func parsePersist(c *call, op *session.Op) { op.Key, op.TTL = c.key(), session.Forever }

func parseScan(c *call, op *session.Op) {
	op.Cursor, op.Limit = c.cursor(), defaultPage
	for {
		switch {
		case c.option("MATCH"):
			op.Value, op.Flags = c.bytes("a pattern", 0, maxPattern), session.WithValue
		case c.option("COUNT"):
			op.Limit = c.count()
		case c.option("TYPE"):
			if !c.option("STRING") {
				c.misuse("every key is a string")
			}
		default:
			return
		}
	}
}

func replyValue(e encoder, res *session.Result, _ *progress) {
	if !e.absent(res) {
		e.bulk(res.Value)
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

func replyTTL(unit time.Duration) func(encoder, *session.Result, *progress) {
	return func(e encoder, res *session.Result, _ *progress) {
		if res.Status == session.OK {
			e.ttl(res.TTL, unit)
		} else {
			e.integer(-2)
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
