package resp

import "example.com/muster/internal/store/session"

func parsePut(c *Call, op *session.Op) {
	op.Key, op.Value = c.Key(), c.value()
	c.writeOptions(op, withIfVersion|withPresence|withTTL|withLabels|withUnlabels|withDigest)
}

func parseErase(c *Call, op *session.Op) {
	op.Key = c.Key()
	c.writeOptions(op, withIfVersion|withDigest)
}

func parsePatch(c *Call, op *session.Op) {
	op.Key, op.Fence = c.Key(), c.fence()
	c.writeOptions(op, withSplices|withIfOwner|withIfVersion|withTTL|withLabels|withUnlabels|withDigest)
}

func (c *Call) splice(op *session.Op) {
	offset := session.AtEnd
	if !c.Option("END") {
		offset = int(c.Integer("an offset", 0, session.MaxValue))
	}
	length := int(c.Integer("a length", 0, session.MaxValue))
	c.encoded = session.AppendSplice(c.encoded, offset, length, c.value())
	op.Value = c.encoded
	if len(op.Value) > session.MaxValue {
		c.Fail("ERR the splices take more than 1 MiB: write the whole value")
	}
}

const needsTokens = Failure("NEEDS an alias or a lookup has no token, or one that is too old: reserve them, and repeat the write with the same ID")

func replyPut(e Encoder, res *session.Result, _ *Progress) {
	if res.Status == session.Needs {
		e.Fail(needsTokens)
	} else if !e.failed(res) {
		e.Array(2)
		e.Integer(int64(res.Version))
		e.Integer(res.N)
	}
}

func replyVersion(e Encoder, res *session.Result, _ *Progress) {
	if !e.failed(res) {
		e.Integer(int64(res.Version))
	}
}
