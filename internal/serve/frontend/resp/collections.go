package resp

import (
	"fmt"
	"math"

	"example.com/muster/internal/store/session"
)

// An argument is one step in parsing a command on a hash or a list, after its key.
type argument = parser

// addCollectionCommands adds the commands on hashes and lists. session/verbs.go says what each verb takes.
func addCollectionCommands(byName map[string]*Command) {
	add := func(name string, arity int, usage string, verb session.Verb, reply replier, arguments ...argument) {
		parse := func(c *Call, op *session.Op) {
			op.Key, op.Fence = c.Key(), uint64(verb)
			for _, next := range arguments {
				next(c, op)
			}
		}
		byName[name] = &Command{Name: name, Arity: arity, Usage: usage, Kind: verb.Kind(), parse: parse, Reply: reply}
	}
	const pairs = "key field value [field value]..."
	ifAbsent, ifPresent := flag(session.IfAbsent), flag(session.IfPresent)

	add("HSET", -4, pairs, session.SetFields, replyInteger, many(field, element))
	add("HMSET", -4, pairs, session.SetFields, replySet, many(field, element))
	add("HSETNX", 4, "key field value", session.SetFields, replyInteger, field, element, ifAbsent)
	add("HDEL", -3, "key field...", session.DeleteFields, replyInteger, many(field))
	add("HINCRBY", 4, "key field n", session.IncrementField, replyInteger, field, number("an increment", math.MinInt64))
	add("HGET", 3, "key field", session.GetFields, replyElement, field)
	add("HMGET", -3, "key field...", session.GetFields, replyFields, countRepeats, many(field))
	add("HEXISTS", 3, "key field", session.GetFields, replyHasField, field)
	add("HSTRLEN", 3, "key field", session.GetFields, replyFieldLength, field)
	add("HGETALL", 2, "key", session.AllFields, replyHash)
	add("HKEYS", 2, "key", session.AllFields, replyEveryOther(0))
	add("HVALS", 2, "key", session.AllFields, replyEveryOther(1))
	add("HLEN", 2, "key", session.HashLength, replyInteger)
	add("HSCAN", -3, "key cursor [MATCH pattern] [COUNT n]", session.ScanFields, replyFieldPage, fieldPage)

	index := number("an index", math.MinInt64)
	add("LPUSH", -3, "key element...", session.PushLeft, replyInteger, many(element))
	add("RPUSH", -3, "key element...", session.PushRight, replyInteger, many(element))
	add("LPUSHX", -3, "key element...", session.PushLeft, replyInteger, many(element), ifPresent)
	add("RPUSHX", -3, "key element...", session.PushRight, replyInteger, many(element), ifPresent)
	add("LPOP", -2, "key [count]", session.PopLeft, replyPopped, popCount)
	add("RPOP", -2, "key [count]", session.PopRight, replyPopped, popCount)
	add("LSET", 4, "key index element", session.SetElement, replyElementSet, index, element)
	add("LTRIM", 4, "key start stop", session.Trim, replySet, index, lastIndex)
	add("LREM", 4, "key count element", session.RemoveElements, replyInteger, number("a count", -math.MaxInt64), element)
	add("LINSERT", 5, "key side pivot element", session.Insert, replyInteger, side, element, element)
	add("LRANGE", 4, "key start stop", session.Range, replyElements, index, lastIndex)
	add("LINDEX", 3, "key index", session.Range, replyElement, index, sameIndex)
	add("LLEN", 2, "key", session.ListLength, replyInteger)
}

func field(c *Call, op *session.Op) {
	op.Value = session.AppendElements(op.Value, c.Bytes("a field", 0, session.MaxKey))
}

func element(c *Call, op *session.Op) { op.Value = session.AppendElements(op.Value, c.value()) }

// many repeats some arguments until the command ends.
func many(arguments ...argument) argument {
	return func(c *Call, op *session.Op) {
		for c.More() {
			for _, next := range arguments {
				next(c, op)
			}
		}
	}
}

func flag(f session.Flags) argument { return func(_ *Call, op *session.Op) { op.Flags |= f } }

func number(what string, least int64) argument {
	return func(c *Call, op *session.Op) { op.Delta = c.Integer(what, least, math.MaxInt64) }
}

func lastIndex(c *Call, op *session.Op) {
	op.Cursor = uint64(c.Integer("an index", math.MinInt64, math.MaxInt64))
}

func sameIndex(_ *Call, op *session.Op) { op.Cursor = uint64(op.Delta) }

func side(c *Call, op *session.Op) {
	if c.Option("AFTER") {
		op.Delta = 1
	} else if !c.Option("BEFORE") {
		c.Misuse("the side must be BEFORE or AFTER")
	}
}

// withCount, as the Cursor of a pop and so of its result, means that the reply is an array.
const withCount = 1

func popCount(c *Call, op *session.Op) {
	op.Delta = 1
	if c.More() {
		op.Delta, op.Cursor = c.Integer("a count", 0, math.MaxInt64), withCount
	}
}

// countRepeats consumes nothing. Each repeat of a field may add a whole record to the reply, and so to its weight.
func countRepeats(c *Call, op *session.Op) {
	distinct := make(map[string]bool, len(c.Args))
	for _, word := range c.Args {
		distinct[string(word)] = true
	}
	op.Limit = len(c.Args) - len(distinct)
}

func fieldPage(c *Call, op *session.Op) {
	op.Cursor, op.Limit = c.cursor(), defaultPage
	for {
		switch {
		case c.Option("MATCH"):
			op.Value = session.AppendElements(nil, c.Bytes("a pattern", 0, MaxPattern))
		case c.Option("COUNT"):
			op.Limit = c.count()
		default:
			return
		}
	}
}

var collectionTooBig = Failure(fmt.Sprintf("ERR a hash or a list may have %d MiB, with 4 bytes added to each "+
	"field, value or element: divide it among several keys", session.MaxValue>>20))

// ReplyTooBig is the error for a read that names too many large values.
const ReplyTooBig = Failure("ERR the reply would be too big: ask for fewer keys or fields at once")

// elements appends each as a bulk string, or as a null if it is nil.
func (e Encoder) elements(each [][]byte) {
	for _, element := range each {
		if element == nil {
			e.Null()
		} else {
			e.Bulk(element)
		}
	}
}

func replyElement(e Encoder, res *session.Result, _ *Progress) {
	switch {
	case e.failed(res):
	case len(res.Elements) == 0:
		e.Null()
	default:
		e.elements(res.Elements)
	}
}

func replyElements(e Encoder, res *session.Result, _ *Progress) {
	if !e.failed(res) {
		e.Array(len(res.Elements))
		e.elements(res.Elements)
	}
}

func replyFields(e Encoder, res *session.Result, p *Progress) {
	if res.Status == session.TooBig {
		e.Fail(ReplyTooBig)
	} else {
		replyElements(e, res, p)
	}
}

func replyHasField(e Encoder, res *session.Result, _ *Progress) {
	if !e.failed(res) {
		e.boolean(res.Elements[0] != nil)
	}
}

func replyFieldLength(e Encoder, res *session.Result, _ *Progress) {
	if !e.failed(res) {
		e.Integer(int64(len(res.Elements[0])))
	}
}

func replyHash(e Encoder, res *session.Result, _ *Progress) {
	if !e.failed(res) {
		e.Pairs(len(res.Elements) / 2)
		e.elements(res.Elements)
	}
}

func replyEveryOther(first int) replier {
	return func(e Encoder, res *session.Result, _ *Progress) {
		if !e.failed(res) {
			e.Array(len(res.Elements) / 2)
			for i := first; i < len(res.Elements); i += 2 {
				e.Bulk(res.Elements[i])
			}
		}
	}
}

func replyFieldPage(e Encoder, res *session.Result, p *Progress) {
	if !e.failed(res) {
		e.Array(2)
		e.cursor(res.Cursor)
		replyElements(e, res, p)
	}
}

func replyPopped(e Encoder, res *session.Result, p *Progress) {
	switch {
	case res.Repeated && res.N > 0:
		e.Fail(ReplyNotKept)
	case res.Status == session.NotFound && res.Cursor == withCount:
		e.NullArray()
	case res.Status == session.NotFound:
		e.Null()
	case res.Cursor == withCount:
		replyElements(e, res, p)
	default:
		replyElement(e, res, p)
	}
}

func replyElementSet(e Encoder, res *session.Result, p *Progress) {
	if res.Status == session.NotFound {
		e.Fail("ERR no such key, or index out of range")
	} else {
		replySet(e, res, p)
	}
}
