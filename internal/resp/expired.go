package resp

import (
	"fmt"
	"time"

	"example.com/muster/internal/session"
	"example.com/muster/internal/voter"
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

func parseSubscribe(c *call, op *session.Op) {
	parseConsumer(c, op)
	op.Flags = session.Versioned
	c.writeOptions(op, withID)
}

func parseUnsubscribe(c *call, op *session.Op) {
	parseConsumer(c, op)
	if c.option("IFVERSION") {
		op.IfVersion = c.positive("a version")
	}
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
	op.Cursor, op.TTL = c.cursor(), activeFor
}

func replyFeedOK(e encoder, res *session.Result, _ *progress) {
	if failure, special := feedFailures[res.Status]; special {
		e.fail(failure)
	} else if !e.failed(res) {
		e.ok()
	}
}

func replyConsumerVersion(e encoder, res *session.Result, _ *progress) {
	if !e.absent(res) {
		e.integer(int64(res.Version))
	}
}

func replyUnsubscribed(e encoder, res *session.Result, _ *progress) {
	if res.Status == session.Conflict {
		e.fail("CONFLICT the consumer has subscribed again since it had that version")
		return
	}
	e.integer(res.N)
}

// replyFeed appends [cursor, missed, [description, ...]].
func replyFeed(e encoder, res *session.Result, _ *progress) {
	if res.Status != session.OK {
		e.fail(feedFailures[res.Status])
		return
	}
	if res.TTL < activeFor-renewAfter {
		e.service.keepActive(res.Key)
	}
	e.array(3)
	e.cursor(res.Cursor)
	e.integer(res.N)
	e.array(len(res.Page))
	for i := range res.Page {
		e.description(&res.Page[i], true)
	}
}

// A consumer that has read or acknowledged within the last minute is active, and the
// group keeps its events even in a mass expiry. All voters must agree on who is active,
// and they do not see reads. So the leader logs one read in every renewAfter.
const (
	activeFor  = time.Minute + renewAfter
	renewAfter = 20 * time.Second
)

// keepActive logs an acknowledgement of no events. If it is lost, the next read repeats it.
func (s *Service) keepActive(consumer []byte) {
	request := &voter.Request{Client: noClient{}}
	request.Add(&session.Op{Kind: session.Acknowledge, Key: consumer, TTL: activeFor})
	s.cfg.Backend.Submit(request)
}

// noClient ignores the outcome of a request.
type noClient struct{}

func (noClient) Answer(*session.Result)              {}
func (noClient) Done(*voter.Request, *voter.Refusal) {}
