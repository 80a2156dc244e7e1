package resp

import (
	"bytes"
	"fmt"
	"time"

	"example.com/muster/internal/store/session"
)

func parseFenceOwner(c *Call, op *session.Op) {
	c.anchor()
	op.Key = c.Name("an owner")
	for c.More() {
		switch {
		case c.prefixOrID(op):
		case op.TTL == 0 && c.Option("TTL"):
			op.TTL = session.Forever
			if !c.Option("-1") {
				op.TTL = c.milliseconds("a fence's TTL", time.Second, session.MaxTTL) // it must last from one step to the next
			}
		case op.Cursor == 0 && c.Option("CURSOR"):
			op.Cursor = c.cursor()
		case op.IfOwner == nil && c.Option("BY"):
			op.IfOwner = c.Name("the sender")
		case c.Option("HEIR"):
			heir := c.Name("an heir")
			if bytes.Equal(heir, op.Key) || c.labels == session.MaxHeirs {
				c.Fail(Failure(fmt.Sprintf("ERR an owner may have %d heirs, and cannot be its own", session.MaxHeirs)))
			}
			c.label(session.Label{Name: heir})
		default:
			return
		}
	}
}

func parseUnfenceOwner(c *Call, op *session.Op) {
	c.anchor()
	op.Key = c.Name("an owner")
	for c.prefixOrID(op) {
	}
}

func parseListFences(c *Call, op *session.Op) {
	c.anchor()
	if c.Option("AFTER") {
		op.Key = c.Key()
	}
}

var fenceFailures = map[session.Status]Failure{
	session.Fenced:   "FENCED an heir has itself been fenced, or the sender has: name only owners that are alive",
	session.Conflict: OldCursor,
	session.TooMany: Failure(fmt.Sprintf("ERR a group may have %d fenced owners: "+
		"send OWNER.UNFENCE for those that are gone for good, and give new fences a TTL", session.MaxFencedOwners)),
}

// replyFenced appends [cursor, handed over].
func replyFenced(e Encoder, res *session.Result, _ *Progress) {
	if failure, special := fenceFailures[res.Status]; special {
		e.Fail(failure)
	} else if !e.failed(res) {
		e.Array(2)
		e.cursor(res.Version)
		e.Integer(res.N)
	}
}

// replyFences appends [[owner, prefix, ttl_ms], ...].
func replyFences(e Encoder, res *session.Result, _ *Progress) {
	e.Array(len(res.Page))
	for _, fence := range res.Page {
		e.Array(3)
		e.Bulk(fence.Owner)
		e.Bulk(fence.Key)
		e.Integer(milliseconds(fence.TTL))
	}
}
