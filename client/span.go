package client

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"
)

// A cursor shows a restore only to the group that gave it. But a restore replaces every group, so a listing
// of several has spanned one only if the group that answered first has been through one since. It is asked at the end.

var errSpannedRestore = fmt.Errorf("%w: a restore, or a recovery that lost writes, has come during the listing: start again", ErrRejected)

// A span is what a listing remembers of its first answer.
type span struct {
	first  sync.Once
	via    *conn
	anchor string
	at     time.Duration
}

type spanKey struct{}

// noteAnswer tells the span in a context, if it has one, of a page that has come.
func noteAnswer(ctx context.Context, page *call) {
	if s, ok := ctx.Value(spanKey{}).(*span); ok {
		s.first.Do(func() { s.via, s.anchor, s.at = page.via, string(page.key), page.began })
	}
}

// checkSpan asks the question that a write in doubt does (doubt.go), unless the listing was too quick for a restore.
func (c *Client) checkSpan(ctx context.Context, s *span) error {
	if s.via == nil || len(*c.fleet.groups.Load()) == 1 || clock()-s.at < silentAfter && s.via.ctx.Err() == nil {
		return nil
	}
	_, first, _ := boundsOf(s.via.continuity)
	question := callFor([]byte(s.anchor))
	question.add("SESSION.POSITION", first, question.hashSlot) // any call would do
	question.doubtedIn = s.via.continuity
	_, err := c.repeat(ctx, harmless, question)
	if errors.Is(err, ErrUnknown) {
		return errSpannedRestore
	}
	return err
}
