package frontend

import (
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

// A voter copies the results that wait for a witness's receipt. These copies have the same bounds as replies.

// trimming is how far Trim has come through a burst's results.
type trimming struct {
	command int // in pending
	// ops counts that command's results so far, and values the bytes of their values.
	ops, values int
	copied      int // bytes, which are part of Conn.copied
}

// Trim implements voter.Trimmer.
func (b *burst) Trim(res *session.Result) {
	c, t := b.conn, &b.trimming
	a := &b.pending[t.command]
	if a.command.Traits&resp.OpPerKey != 0 && a.command.Kind == session.Get {
		res.Owner, res.Labels = nil, nil
		if t.values > maxReply || res.Type != session.String {
			res.Value = nil // MGET's reply has been given up or has a null here, and EXISTS shows no value
		}
	}
	t.ops, t.values = t.ops+1, t.values+len(res.Value)
	if t.ops == int(a.ops) {
		t.command, t.ops, t.values = t.command+1, 0, 0
	}
	if c.copied >= maxOverrun && !c.closed {
		c.service.evict(c, heldMostMemory)
	}
	if c.closed || b.request.Withdrawn {
		*res = session.Result{}
	}
	size := res.Size()
	t.copied, c.copied = t.copied+size, c.copied+size
}
