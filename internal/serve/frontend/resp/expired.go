package resp

import (
	"fmt"
	"time"

	"example.com/muster/internal/store/session"
)

// feedFailures has the errors for statuses that mean something else for a feed.
var feedFailures = map[session.Status]Failure{
	session.NotFound: "NOTFOUND this group has no such consumer: subscribe first",
	session.Conflict: "CONFLICT the cursor is past the end of the feed: take one from a read in this group",
	session.TooMany: Failure(fmt.Sprintf("ERR a group may have %d consumers: "+
		"unsubscribe one that is gone", session.MaxConsumers)),
}

func parseConsumer(c *Call, op *session.Op) {
	c.anchor()
	op.Key = c.Name("a consumer's name")
}

func parseSubscribe(c *Call, op *session.Op) {
	parseConsumer(c, op)
	op.Flags = session.Versioned
	c.writeOptions(op, withID)
}

func parseUnsubscribe(c *Call, op *session.Op) {
	parseConsumer(c, op)
	if c.Option("IFVERSION") {
		op.IfVersion = c.positive("a version")
	}
}

func parseFeedRead(c *Call, op *session.Op) {
	parseConsumer(c, op)
	op.Limit = defaultPage
	if c.Option("COUNT") {
		op.Limit = c.count()
	}
}

func parseAcknowledge(c *Call, op *session.Op) {
	parseConsumer(c, op)
	op.Cursor, op.TTL = c.cursor(), ActiveFor
}

func replyFeedOK(e Encoder, res *session.Result, _ *Progress) {
	if failure, special := feedFailures[res.Status]; special {
		e.Fail(failure)
	} else if !e.failed(res) {
		e.OK()
	}
}

func replyConsumerVersion(e Encoder, res *session.Result, _ *Progress) {
	if !e.absent(res) {
		e.Integer(int64(res.Version))
	}
}

func replyUnsubscribed(e Encoder, res *session.Result, _ *Progress) {
	if res.Status == session.Conflict {
		e.Fail("CONFLICT the consumer has subscribed again since it had that version")
	} else if !e.failed(res) {
		e.Integer(res.N)
	}
}

func replyNotify(e Encoder, res *session.Result, _ *Progress) {
	if res.Status != session.OK {
		e.Fail(feedFailures[res.Status])
		return
	}
	e.Integer(res.N)
}

// The notices, one of which may follow an EXPIRED.NOTIFY or an EVENTS.NOTIFY.
const ReadNow, ReadEventsNow, AskAgain = "EXPIRED", "EVENTS", "RENOTIFY"

// Notice appends [+notice, consumer], which is a push in RESP3.
func (e Encoder) Notice(notice string, consumer []byte) {
	kind := "*"
	if e.resp3 {
		kind = ">"
	}
	e.Raw([]byte(kind + "2\r\n+" + notice + "\r\n"))
	e.Bulk(consumer)
}

// replyFeed appends [cursor, missed, [description, ...]], or events in place of the descriptions.
func replyFeed(e Encoder, res *session.Result, _ *Progress) {
	if res.Status != session.OK {
		e.Fail(feedFailures[res.Status])
		return
	}
	e.Array(3)
	e.cursor(res.Cursor)
	e.Integer(res.N)
	e.Array(len(res.Page))
	for i := range res.Page {
		if len(res.Elements) > 0 {
			e.beginEvent(res.Elements[i])
		}
		e.description(&res.Page[i], true)
	}
}

// A consumer that has read or acknowledged within the last minute is active, and the
// group keeps its events even in a mass expiry. All voters must agree on who is active,
// and they do not see reads. So the leader logs one read in every renewAfter.
const (
	// ActiveFor is how long an acknowledgement keeps its consumer active.
	ActiveFor  = time.Minute + logTimeLag + renewAfter
	renewAfter = 20 * time.Second
	// logTimeLag is how old the log time by which a read is judged may be, in an idle group.
	logTimeLag = 10 * time.Second
)

// NeedsRenewal reports whether a read of the feed found that its consumer's activity is due to be logged.
// A consumer whose anchor is out of date is at work too, and may have to wait long for another.
func NeedsRenewal(res *session.Result) bool {
	return (res.Status == session.OK || res.Status == session.Stale) && res.TTL < ActiveFor-renewAfter
}
