package resp

import (
	"fmt"
	"time"

	"example.com/muster/internal/store/session"
)

// options is a set of the options of SESSION writes. All of them take ID.
type options uint16

const (
	withID options = 1 << iota
	withTTL
	withIfVersion
	withIfOwner
	withValue
	withPresence // IFABSENT and IFPRESENT, in place of IFVERSION
	withDigest
	withSplices
	withLabels   // TAG, ADDTAG, LOOKUP and ALIAS
	withUnlabels // UNTAG and UNALIAS
	withTimers   // TIMER and UNTIMER, which the last two allow as well
)

// writeOptions parses options in any order. It stops at one that is not
// allowed or has come before, which the caller then reports.
func (c *Call) writeOptions(op *session.Op, allowed options) {
	allowed |= withID
	once := func(o options, name string) bool {
		found := allowed&o != 0 && c.Option(name)
		if found {
			allowed &^= o
		}
		return found
	}
	for c.More() {
		switch {
		case once(withID, "ID"):
			op.ID = c.Bytes("an ID", 1, session.MaxID)
		case once(withTTL, "TTL"):
			op.TTL = c.sessionTTL()
		case once(withIfVersion, "IFVERSION"):
			op.IfVersion = c.positive("a version")
		case once(withIfOwner, "IFOWNER"):
			op.IfOwner = c.Name("an owner")
		case once(withValue, "VALUE"):
			op.Value, op.Flags = c.value(), session.WithValue
		case allowed&withPresence != 0 && once(withIfVersion, "IFABSENT"):
			op.Flags |= session.IfAbsent
		case allowed&withPresence != 0 && once(withIfVersion, "IFPRESENT"):
			op.Flags |= session.IfPresent
		case !c.isPart && once(withDigest, "DIGEST"):
			op.SetDigest(c.Bytes("a digest", 1, session.MaxID))
		case allowed&withSplices != 0 && c.Option("SPLICE"):
			c.splice(op)
		case allowed&withLabels != 0 && (c.Option("ADDTAG") || op.Kind == session.Put && c.Option("TAG")):
			c.tag(session.AddTag)
		case allowed&withLabels != 0 && c.Option("LOOKUP"):
			c.reservedLookup(op.Key)
		case allowed&withLabels != 0 && c.Option("TAG"):
			c.tag(session.Tag)
		case allowed&withLabels != 0 && c.Option("ALIAS"):
			c.reservedAlias(op.Key)
		case allowed&withUnlabels != 0 && c.Option("UNTAG"):
			c.label(session.Label{Kind: session.Untag, Name: c.Name("a tag's name")})
		case allowed&withUnlabels != 0 && c.Option("UNALIAS"):
			c.label(session.Label{Kind: session.Unalias, Name: c.Name("an alias")})
		case allowed&(withLabels|withTimers) != 0 && c.Option("TIMER"):
			c.timer()
		case allowed&(withUnlabels|withTimers) != 0 && c.Option("UNTIMER"):
			c.label(session.Label{Kind: session.Untimer, Name: c.timerName()})
		default:
			return
		}
	}
}

func parseKey(c *Call, op *session.Op) { op.Key = c.Key() }

func parseCreate(c *Call, op *session.Op) {
	op.Key, op.Owner, op.Value = c.Key(), c.Name("an owner"), c.value()
	c.writeOptions(op, withTTL|withLabels)
}

func parseUpdate(c *Call, op *session.Op) {
	op.Key, op.Fence, op.Value = c.Key(), c.fence(), c.value()
	c.writeOptions(op, withIfOwner|withIfVersion|withTTL|withLabels|withUnlabels)
}

func parseHandover(c *Call, op *session.Op) {
	op.Key, op.Fence, op.Owner = c.Key(), c.fence(), c.Name("an owner")
	c.writeOptions(op, withIfOwner|withIfVersion|withValue|withTTL|withLabels|withUnlabels)
}

func parseTouch(c *Call, op *session.Op) {
	op.Key, op.Fence, op.TTL = c.Key(), c.fence(), c.sessionTTL()
	c.writeOptions(op, withIfOwner)
}

func parseDelete(c *Call, op *session.Op) {
	op.Key, op.Fence = c.Key(), c.fence()
	c.writeOptions(op, withIfOwner|withIfVersion)
}

func parseDescribe(c *Call, op *session.Op) {
	op.Flags |= session.ListsAliases
	op.Key = c.Key()
	if c.Option("ALIAS") {
		c.label(session.Label{Kind: session.Alias, Name: c.Name("an alias")})
	}
}

// defaultPage is the COUNT of a command that gives none.
const defaultPage = 100

// parseGroupScan is for a SCAN that is routed, and that is refused if its group has gained or lost hash slots.
func parseGroupScan(c *Call, op *session.Op) {
	c.anchor()
	digest := op.Fence
	parseScan(c, op)
	op.Fence = digest
}

func parseList(c *Call, op *session.Op) {
	op.Flags |= session.ListsAliases
	c.anchor()
	op.Cursor, op.Limit = c.cursor(), defaultPage
	for {
		switch {
		case c.Option("OWNER"):
			op.Owner = c.Name("an owner")
		case c.Option("TAG"):
			c.tag(session.Tag)
		case c.Option("COUNT"):
			op.Limit = c.count()
		default:
			return
		}
	}
}

// TooManyLabels is the error for a session with more than session.MaxLabels.
var TooManyLabels = Failure(fmt.Sprintf("ERR a session may have %d tags and aliases in all, with %d values and lookups in 64 KiB, and %d timers",
	session.MaxLabels, session.MaxValues, session.MaxTimers))

// failures has the error for each status, where a command has none of its own.
var failures = map[session.Status]Failure{
	session.Exists:   "EXISTS a session has this key already",
	session.NotFound: "NOTFOUND no session has this key",
	session.Fenced: "FENCED the write does not have the session's owner and fence, or the whole owner has been fenced: " +
		"stop acting for it, or read it and hand it over. If it has come from a fenced owner, its heir must give IFOWNER",
	session.Conflict: "CONFLICT the session has another version: read it again",
	session.Revoked: "REVOKED an alias's token is too old or cannot be verified, or no other write gives up an alias to inherit: " +
		"reserve the alias again, and write with a new ID",
	session.Taken:       "ERR TAKEN another session carries an alias: a look-up finds it",
	session.OutOfRange:  "ERR the splices must be in order and within the value, which may have 1 MiB",
	session.ReusedID:    "ERR this ID was used with other arguments: give each write an ID of its own",
	session.NotInteger:  "ERR value is not an integer or out of range",
	session.RepeatedKey: "ERR each write must be to a key of its own",
	session.WrongType:   "WRONGTYPE Operation against a key holding the wrong kind of value",
	session.TooBig:      collectionTooBig,
	session.TooMany:     TooManyLabels,
	session.Full:        NoMoreKeys,
}

// NoMoreKeys is the only OOM that comes from performing a write, and so is remembered under its ID.
const NoMoreKeys = Failure("OOM this group holds as many keys as it can: delete some, or use a fleet with more groups")

// failed replies with the error for res, if it has one.
func (e Encoder) failed(res *session.Result) bool {
	if res.Status != session.OK {
		e.Fail(failures[res.Status])
	}
	return res.Status != session.OK
}

// absent replies with null, if a read found nothing.
func (e Encoder) absent(res *session.Result) bool {
	if res.Status != session.OK {
		e.Null()
	}
	return res.Status != session.OK
}

// noString is absent for a read of a string, which also replies with an error if it found a hash or a list.
func (e Encoder) noString(res *session.Result) bool {
	if res.Type != session.String {
		e.Fail(failures[session.WrongType])
		return true
	}
	return e.absent(res)
}

func replyWritten(e Encoder, res *session.Result, _ *Progress) {
	if !e.failed(res) {
		e.Array(2)
		e.Integer(int64(res.Version))
		e.Integer(int64(res.Fence))
	}
}

func replySession(e Encoder, res *session.Result, _ *Progress) {
	if !e.noString(res) {
		e.Array(5)
		e.Bulk(res.Value)
		e.state(&res.Session)
	}
}

func replyDescription(e Encoder, res *session.Result, _ *Progress) {
	if res.Status == session.Hidden {
		e.Fail("NOPERM the alias was inherited by a key that is outside this user's prefixes")
	} else if !e.noString(res) {
		e.description(&res.Session, true)
	}
}

// beginPage begins [cursor, [item, ...]]. The caller appends the items.
func (e Encoder) beginPage(res *session.Result) {
	e.Array(2)
	e.cursor(res.Cursor)
	e.Array(len(res.Page))
}

// replyList leaves the values out, which keeps a page small.
func replyList(e Encoder, res *session.Result, _ *Progress) {
	e.beginPage(res)
	for i := range res.Page {
		e.description(&res.Page[i], false)
	}
}

// state appends version, owner, fence and ttl_ms.
func (e Encoder) state(s *session.Session) {
	buf := appendLine(*e.Buf, ':', int64(s.Version))
	buf = appendBulk(buf, s.Owner)
	buf = appendLine(buf, ':', int64(s.Fence))
	*e.Buf = appendLine(buf, ':', e.timeLeft(s))
}

// timeLeft returns the milliseconds until a session ends, by its TTL or by a timer, or -1.
func (e Encoder) timeLeft(s *session.Session) int64 {
	return milliseconds(s.TimeLeft(func() time.Duration { return time.Duration(e.codec.Date().UnixNano()) }))
}

// milliseconds rounds a TTL up, so that a session that exists never shows zero.
func milliseconds(left time.Duration) int64 {
	if left == session.Forever {
		return -1
	}
	return (left + time.Millisecond - 1).Milliseconds()
}

// description appends [key, value, version, owner, fence, ttl_ms, [name, value, ...], [alias, ...]].
func (e Encoder) description(s *session.Session, withValue bool) {
	e.Array(8)
	e.Bulk(s.Key)
	if withValue {
		e.Bulk(s.Value)
	} else {
		e.Null()
	}
	e.state(s)
	var tagRoom, aliasRoom [8][]byte // so that the usual labels are decoded once, and take no allocation
	tags, aliases := tagRoom[:0], aliasRoom[:0]
	for l := range s.Labels.All() {
		switch l.Kind {
		case session.Tag:
			tags = append(tags, l.Name, l.Value)
		case session.Alias:
			aliases = append(aliases, l.Name)
		}
	}
	e.bulks(tags)
	e.bulks(aliases)
}

func (e Encoder) bulks(each [][]byte) {
	buf := appendLine(*e.Buf, '*', int64(len(each)))
	for _, b := range each {
		buf = appendBulk(buf, b)
	}
	*e.Buf = buf
}
