package resp

import (
	"fmt"

	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// SESSION.ATOMIC is several session writes that all succeed or none does. It is one
// command, with one ID, so any cluster client can route it and safely resend it.

func parseAtomic(commands map[string]*Command) func(*Call, *session.Op) {
	return func(c *Call, op *session.Op) {
		op.Key = c.Key()
		for hashSlot := keyspace.HashSlot(op.Key); c.More(); {
			if len(op.Keys) > 0 && c.Option("ID") {
				op.ID = c.Bytes("an ID", 1, session.MaxID)
				return
			}
			count := c.Integer("a write's count of words", 1, int64(max(1, len(c.Args)-1)))
			name := c.Word()
			if c.Failure != "" {
				return
			}
			part := Call{tickets: c.tickets, wall: c.wall, Args: c.Args[:count-1], isPart: true}
			c.Args = c.Args[count-1:]
			switch cmd := commands[string(c.Upper(name))]; {
			case cmd == nil || !cmd.Kind.MayBePart() && cmd.Kind != session.Increment && cmd.Name != "HINCRBY":
				part.Fail("ERR expected SESSION.CREATE, UPDATE, PATCH, HANDOVER, TOUCH or DELETE, or INCRBY or HINCRBY, not " + Quote(name))
			case !part.More():
				part.Fail("ERR its key is missing")
			case part.ParseForOneHashSlot(cmd) != hashSlot:
				part.Fail(CrossHashSlot)
			case len(part.Op.ID) > 0:
				part.Fail("ERR the ID goes at the end, outside the count of any write's words")
			}
			if part.Failure != "" {
				c.Fail(part.Failure + inWrite(len(op.Keys)))
				return
			}
			if part.Unproven != "" {
				c.Unproven = part.Unproven + inWrite(len(op.Keys))
			}
			if part.BadTicket != "" && c.BadTicket == "" {
				c.BadTicket = part.BadTicket + inWrite(len(op.Keys))
				c.Unverified, c.badPart = part.Unverified, len(op.Keys)
			}
			op.AddPart(&part.Op)
		}
	}
}

// inWrite ends an error about one of the writes. They are counted from one.
func inWrite(position int) Failure { return Failure(fmt.Sprintf(" (in write %d)", position+1)) }

func replyAtomic(e Encoder, res *session.Result, _ *Progress) {
	switch res.Status {
	case session.OK:
		e.Array(len(res.Page))
		for _, written := range res.Page {
			if written.Version == 0 {
				e.Integer(int64(written.Fence)) // a counter's sum
			} else {
				replyWritten(e, &session.Result{Session: written}, nil)
			}
		}
	case session.ReusedID:
		e.failed(res)
	default:
		e.Fail(failures[res.Status] + inWrite(int(res.N)))
	}
}
