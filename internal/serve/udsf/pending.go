package udsf

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/serve/replies"
	"example.com/muster/internal/serve/udsf/outbox"
	"example.com/muster/internal/serve/udsf/sbi"
	"example.com/muster/internal/store/session"
)

// A change of a record becomes notices some time after it was confirmed, by the subscriptions that are stored then. So a request that
// changes what a subscription covers first waits for the pending changes which the old and the new filter would treat differently.
// A change that comes later than that is concurrent with the request, and either filter may have it.
// A gateway may still hold a page that another has acknowledged, so it checks that its page is pending after it has read the subscriptions.

const (
	// pendingRecheck is how often such a request asks whether the feed has gone on.
	pendingRecheck = 25 * time.Millisecond
	// A group ends a page early only after session.MaxPage events, or after about twice so many bytes.
	surelyWholePage = 128 << 10
)

// mayDifferOnThePast is false if a subscription at most names more records. It hears of those only from their present versions on.
func mayDifferOnThePast(former *subscription, s subscription) bool {
	if former == nil {
		return len(s.since) == 0
	}
	for key := range former.since {
		if s.since[key] == 0 {
			return true
		}
	}
	return len(former.since) == 0 && len(s.since) > 0 || !slices.Equal(former.Filter.Operations, s.Filter.Operations)
}

// awaitPending returns once no change that was confirmed before the call is still to be judged differently. The former may be nil.
func (q *request) awaitPending(former *subscription, s subscription) error {
	if !mayDifferOnThePast(former, s) {
		return nil
	}
	return q.awaitJudged(func(e event) bool { return s.wants(e) != (former != nil && former.wants(e)) })
}

// awaitJudged returns once the feed has passed those of the changes before the call that a function chooses.
func (q *request) awaitJudged(differs func(event) bool) error {
	for raw := q.Fleet.Raw(); ; {
		stored, err := q.settings(q.ctx)
		if err != nil {
			return err
		}
		anchors, feed := raw.Anchors(), q.changeFeed(stored.Value.Feed)
		err = cmp.Or(forEach(anchors, func(anchor string) error { return q.awaitPendingIn(feed, anchor, differs) })...)
		if err == nil { // the changes of a hash slot that is moving are in no group's page, and a search waits for that move
			_, err = q.hasAny(q.ctx, subscriptions.path, client.Equal(q.prefix+watchesTag, "-"))
		}
		if !errors.Is(err, client.ErrStaleAnchor) && (err != nil || slices.Equal(anchors, raw.Anchors())) {
			return err
		}
	}
}

func (q *request) awaitPendingIn(f feed, anchor string, differs func(event) bool) error {
	for {
		page, err := f.peek(q.ctx, anchor, session.MaxPage)
		if err != nil || page.isLast && !slices.ContainsFunc(page.events, differs) {
			return err
		}
		for first := page; len(first.events) > 0 && first.cursor <= page.cursor; {
			if !sbi.Sleep(q.ctx, pendingRecheck) {
				return fmt.Errorf("%w: earlier changes have yet to be notified: %w", client.ErrUnavailable, q.ctx.Err())
			}
			first, err = f.peek(q.ctx, anchor, 1)
			if err != nil {
				return err
			}
		}
		if page.isLast {
			return nil
		}
	}
}

// A pendingPage is the oldest events of one group that no gateway has acknowledged. They have only their kinds, serials, keys and versions.
type pendingPage struct {
	events []event
	cursor uint64 // which follows them
	isLast bool
	missed int64
}

var errPageIsPast = errors.New("the page that this gateway held has been handled by another, or has moved")

// checkPending returns an error unless a page that begins with this event has yet to be acknowledged. A feed that overflows
// loses its oldest events all the time, so there every page passes, or else none would ever be sent.
func (f feed) checkPending(ctx context.Context, first event) error {
	for {
		anchors := f.Fleet.Raw().Anchors()
		at := slices.IndexFunc(anchors, func(anchor string) bool { return f.Fleet.GroupOf(anchor) == f.Fleet.GroupOf(first.Key) })
		if at < 0 {
			return errPageIsPast
		}
		now, err := outbox.Call(ctx, func() (pendingPage, error) { return f.peek(ctx, anchors[at], 1) })
		if errors.Is(err, client.ErrStaleAnchor) {
			continue
		} else if err != nil || now.missed > 0 || len(now.events) > 0 && now.events[0].Key == first.Key && now.events[0].Serial == first.Serial {
			return err
		}
		return errPageIsPast
	}
}

// peek acknowledges nothing. A group that lacks the feed has nothing pending.
func (f feed) peek(ctx context.Context, anchor string, count int) (page pendingPage, _ error) {
	reply, err := f.Fleet.Raw().ReadGroup(ctx, [][]byte{
		[]byte("EVENTS.READ"), []byte(anchor), []byte(f.name), []byte("COUNT"), strconv.AppendInt(nil, int64(count), 10),
	})
	if err != nil || bytes.HasPrefix(reply, []byte("-NOTFOUND")) {
		return pendingPage{isLast: true}, err
	} else if reply[0] != '*' {
		return page, fmt.Errorf("%w: %s", client.ErrUnavailable, bytes.TrimSpace(reply))
	}
	fields := slices.Collect(replies.Elements(reply))
	for each := range replies.Elements(fields[2]) {
		fields := slices.Collect(replies.Elements(each))
		description := slices.Collect(replies.Elements(fields[len(fields)-1]))
		e := event{Kind: client.EventKind(textOf(fields[0]))}
		e.Key = textOf(description[0])
		_, e.Serial, _ = replies.Header(fields[1])
		_, e.Version, _ = replies.Header(description[2])
		page.events = append(page.events, e)
	}
	_, page.missed, _ = replies.Header(fields[1])
	page.isLast = len(page.events) < count && len(reply) < surelyWholePage
	page.cursor, err = strconv.ParseUint(textOf(fields[0]), 10, 64)
	return page, err
}

// textOf takes a bulk string, or a simple one.
func textOf(reply []byte) string {
	if reply[0] == '+' {
		return string(reply[1 : len(reply)-2])
	}
	_, n, start := replies.Header(reply)
	return string(reply[start:][:n])
}
