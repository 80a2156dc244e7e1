package resp

import (
	"fmt"
	"time"

	"example.com/muster/internal/session"
)

// options is a set of the options of SESSION writes. All of them take ID.
type options uint8

const (
	withID options = 1 << iota
	withTTL
	withIfVersion
	withValue
	withLabels   // TAG and ALIAS
	withUnlabels // UNTAG and UNALIAS
)

// writeOptions parses options in any order. It stops at one that is not
// allowed or has come before, which the caller then reports.
func (c *call) writeOptions(op *session.Op, allowed options) {
	allowed |= withID
	once := func(o options, name string) bool {
		found := allowed&o != 0 && c.option(name)
		if found {
			allowed &^= o
		}
		return found
	}
	for c.more() {
		switch {
		case once(withID, "ID"):
			op.ID = c.bytes("an ID", 1, session.MaxID)
		case once(withTTL, "TTL"):
			op.TTL = c.sessionTTL()
		case once(withIfVersion, "IFVERSION"):
			op.IfVersion = c.positive("a version")
		case once(withValue, "VALUE"):
			op.Value, op.Flags = c.value(), session.WithValue
		case allowed&withLabels != 0 && c.option("TAG"):
			c.tag()
		case allowed&withLabels != 0 && c.option("ALIAS"):
			c.reservedAlias(op.Key)
		case allowed&withUnlabels != 0 && c.option("UNTAG"):
			c.label(session.Label{Kind: session.Untag, Name: c.name("a tag's name")})
		case allowed&withUnlabels != 0 && c.option("UNALIAS"):
			c.label(session.Label{Kind: session.Unalias, Name: c.name("an alias")})
		default:
			return
		}
	}
}

func parseKey(c *call, op *session.Op) { op.Key = c.key() }

func parseCreate(c *call, op *session.Op) {
	op.Key, op.Owner, op.Value = c.key(), c.name("an owner"), c.value()
	c.writeOptions(op, withTTL|withLabels)
}

func parseUpdate(c *call, op *session.Op) {
	op.Key, op.Fence, op.Value = c.key(), c.fence(), c.value()
	c.writeOptions(op, withIfVersion|withTTL|withLabels|withUnlabels)
}

func parseHandover(c *call, op *session.Op) {
	op.Key, op.Fence, op.Owner = c.key(), c.fence(), c.name("an owner")
	c.writeOptions(op, withIfVersion|withValue|withTTL|withLabels|withUnlabels)
}

func parseTouch(c *call, op *session.Op) {
	op.Key, op.Fence, op.TTL = c.key(), c.fence(), c.sessionTTL()
	c.writeOptions(op, 0)
}

func parseDelete(c *call, op *session.Op) {
	op.Key, op.Fence = c.key(), c.fence()
	c.writeOptions(op, withIfVersion)
}

func parseDescribe(c *call, op *session.Op) {
	op.Key = c.key()
	if c.option("ALIAS") {
		c.label(session.Label{Kind: session.Alias, Name: c.name("an alias")})
	}
}

// defaultPage is the COUNT of a command that gives none.
const defaultPage = 100

func parseList(c *call, op *session.Op) {
	c.key() // the anchor only routes
	op.Cursor, op.Limit = c.cursor(), defaultPage
	for {
		switch {
		case c.option("OWNER"):
			op.Owner = c.name("an owner")
		case c.option("TAG"):
			c.tag()
		case c.option("COUNT"):
			op.Limit = c.count()
		default:
			return
		}
	}
}

var tooMany = failure(fmt.Sprintf("ERR a session may have %d tags and aliases in all", session.MaxLabels))

// failures has the error for each status, where a command has none of its own.
var failures = map[session.Status]failure{
	session.Exists:   "EXISTS a session has this key already",
	session.NotFound: "NOTFOUND no session has this key",
	session.Fenced: "FENCED the session has an owner and a fence that this write does not hold: " +
		"stop acting for it, or read it and hand it over",
	session.Conflict:    "CONFLICT the session has another version: read it again",
	session.Revoked:     "REVOKED an alias's token is too old: reserve the alias again, and write with a new ID",
	session.ReusedID:    "ERR this ID was used with other arguments: give each write an ID of its own",
	session.NotInteger:  "ERR value is not an integer or out of range",
	session.RepeatedKey: "ERR each write must be to a key of its own",
	session.TooMany:     tooMany,
	session.Full:        "OOM this group holds as many keys as it can: delete some, or use a fleet with more groups",
}

// failed replies with the error for res, if it has one.
func (e encoder) failed(res *session.Result) bool {
	if res.Status != session.OK {
		e.fail(failures[res.Status])
	}
	return res.Status != session.OK
}

// absent replies with null, if a read found nothing.
func (e encoder) absent(res *session.Result) bool {
	if res.Status != session.OK {
		e.null()
	}
	return res.Status != session.OK
}

func replyWritten(e encoder, res *session.Result, _ *progress) {
	if !e.failed(res) {
		e.array(2)
		e.integer(int64(res.Version))
		e.integer(int64(res.Fence))
	}
}

func replySession(e encoder, res *session.Result, _ *progress) {
	if !e.absent(res) {
		e.array(5)
		e.bulk(res.Value)
		e.state(&res.Session)
	}
}

func replyDescription(e encoder, res *session.Result, _ *progress) {
	if !e.absent(res) {
		e.description(&res.Session, true)
	}
}

// replyList leaves the values out, which keeps a page small.
func replyList(e encoder, res *session.Result, _ *progress) {
	e.array(2)
	e.cursor(res.Cursor)
	e.array(len(res.Page))
	for i := range res.Page {
		e.description(&res.Page[i], false)
	}
}

// state appends version, owner, fence and ttl_ms.
func (e encoder) state(s *session.Session) {
	e.integer(int64(s.Version))
	e.bulk(s.Owner)
	e.integer(int64(s.Fence))
	e.integer(milliseconds(s.TTL))
}

// milliseconds rounds a TTL up, so that a session that exists never shows zero.
func milliseconds(left time.Duration) int64 {
	if left == session.Forever {
		return -1
	}
	return (left + time.Millisecond - 1).Milliseconds()
}

// description appends [key, value, version, owner, fence, ttl_ms, [name, value, ...], [alias, ...]].
func (e encoder) description(s *session.Session, withValue bool) {
	e.array(8)
	e.bulk(s.Key)
	if withValue {
		e.bulk(s.Value)
	} else {
		e.null()
	}
	e.state(s)
	e.array(2 * s.Labels.Count(session.Tag))
	for l := range s.Labels.All() {
		if l.Kind == session.Tag {
			e.bulk(l.Name)
			e.bulk(l.Value)
		}
	}
	e.array(s.Labels.Count(session.Alias))
	for l := range s.Labels.All() {
		if l.Kind == session.Alias {
			e.bulk(l.Name)
		}
	}
}
