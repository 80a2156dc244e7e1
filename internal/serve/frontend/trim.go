package frontend

import (
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

// A burst's results are copied, since they wait for a witness's receipt. These copies have the same bounds as replies.

// trimming is how far trim has come through a burst's results.
type trimming struct {
	command int // in pending
	// ops counts that command's results so far, and values the bytes of their values.
	ops, values int
}

// trim returns the next result without the fields that its reply will not need. That is valid until the next call.
func (b *burst) trim(whole session.Result) *session.Result {
	t, res := &b.trimming, &b.line.service.home.trimmed
	*res = whole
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
	return res
}
