package resp

import (
	"fmt"

	"example.com/muster/internal/keyspace"
	"example.com/muster/internal/session"
)

// SESSION.ATOMIC is several session writes that all succeed or none does. It is one
// command, with one ID, so any cluster client can route it and safely resend it.

func parseAtomic(commands map[string]*command) func(*call, *session.Op) {
	return func(c *call, op *session.Op) {
		op.Key = c.key()
		for hashSlot := keyspace.HashSlot(op.Key); c.more(); {
			if len(op.Keys) > 0 && c.option("ID") {
				op.ID = c.bytes("an ID", 1, session.MaxID)
				return
			}
			count := c.integer("a write's count of words", 1, int64(max(1, len(c.rest)-1)))
			name := c.word()
			if c.failure != "" {
				return
			}
			part := call{tickets: c.tickets, rest: c.rest[:count-1]}
			c.rest = c.rest[count-1:]
			switch cmd := commands[string(c.upper(name))]; {
			case cmd == nil || cmd.kind < session.Create || cmd.kind > session.Delete:
				part.fail("ERR expected SESSION.CREATE, UPDATE, HANDOVER, TOUCH or DELETE, not " + quote(name))
			case !part.more():
				part.fail("ERR its key is missing")
			case part.parseForOneHashSlot(cmd) != hashSlot:
				part.fail(crossHashSlot)
			case len(part.op.ID) > 0:
				part.fail("ERR the ID goes at the end, outside the count of any write's words")
			}
			if part.failure != "" {
				c.fail(part.failure + inWrite(len(op.Keys)))
				return
			}
			op.AddPart(&part.op)
		}
	}
}

// inWrite ends an error about one of the writes. They are counted from one.
func inWrite(position int) failure { return failure(fmt.Sprintf(" (in write %d)", position+1)) }

func replyAtomic(e encoder, res *session.Result, _ *progress) {
	switch res.Status {
	case session.OK:
		e.array(len(res.Page))
		for _, written := range res.Page {
			replyWritten(e, &session.Result{Session: written}, nil)
		}
	case session.ReusedID:
		e.failed(res)
	default:
		e.fail(failures[res.Status] + inWrite(int(res.N)))
	}
}
