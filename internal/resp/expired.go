package resp

import (
	"fmt"

	"example.com/muster/internal/session"
)

// feedFailures has the errors for statuses that mean something else for a feed.
var feedFailures = map[session.Status]failure{
	session.NotFound: "NOTFOUND this group has no such consumer: send EXPIRED.SUBSCRIBE first",
	session.Conflict: "CONFLICT the cursor is past the end of the feed: take one from EXPIRED.READ in this group",
	session.TooMany: failure(fmt.Sprintf("ERR a group may have %d consumers: "+
		"send EXPIRED.UNSUBSCRIBE for one that is gone", session.MaxConsumers)),
}

func parseConsumer(c *call, op *session.Op) {
	c.key() // the anchor only routes
	op.Key = c.name("a consumer's name")
}

func parseFeedRead(c *call, op *session.Op) {
	parseConsumer(c, op)
	op.Limit = defaultPage
	if c.option("COUNT") {
		op.Limit = c.count()
	}
}

func parseAcknowledge(c *call, op *session.Op) {
	parseConsumer(c, op)
	op.Cursor = c.cursor()
}

func replyFeedOK(e encoder, res *session.Result, _ *progress) {
	if res.Status != session.OK {
		e.fail(feedFailures[res.Status])
		return
	}
	e.ok()
}

// replyFeed appends [cursor, missed, [description, ...]].
func replyFeed(e encoder, res *session.Result, _ *progress) {
	if res.Status != session.OK {
		e.fail(feedFailures[res.Status])
		return
	}
	e.array(3)
	e.cursor(res.Cursor)
	e.integer(res.N)
	e.array(len(res.Page))
	for i := range res.Page {
		e.description(&res.Page[i], true)
	}
}
