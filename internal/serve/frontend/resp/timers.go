package resp

import (
	"time"

	"example.com/muster/internal/store/session"
)

const timerEdits = "[TIMER name when]... [UNTIMER name]..."

func (c *Call) timerName() []byte { return c.Bytes("a timer's name", 1, session.MaxTimerName) }

func (c *Call) milliseconds(what string, least, greatest time.Duration) time.Duration {
	return time.Duration(c.Integer(what, least.Milliseconds(), greatest.Milliseconds())) * time.Millisecond
}

// timer parses what follows TIMER.
func (c *Call) timer() {
	name := c.timerName()
	var sc session.Schedule
	switch {
	case c.Option("AFTER"):
		sc.Due = max(c.milliseconds("AFTER", 0, session.MaxTTL), 1)
	case c.Option("AT"):
		sc.Absolute, sc.Due = true, max(c.milliseconds("AT", 0, session.MaxDate), 1)
		sc.Expires = c.Option("EXPIRE")
	default:
		c.Misuse("a timer's name must be followed by AFTER ms, or by AT unix-ms")
	}
	if !sc.Expires && c.Option("EVERY") {
		sc.Every = c.milliseconds("EVERY", session.ShortestPeriod, session.MaxTTL)
		if c.Option("TIMES") {
			sc.Times = c.positive("TIMES")
		}
	}
	c.label(sc.Label(name))
}

func parseSchedule(c *Call, op *session.Op) {
	op.Key, op.Fence = c.Key(), c.fence()
	c.writeOptions(op, withIfOwner|withIfVersion|withTimers)
}

// replyTimers appends [[name, clock, ms, every, times], ...].
func replyTimers(e Encoder, res *session.Result, _ *Progress) {
	if e.noString(res) {
		return
	}
	e.Array(res.Labels.NamedTimers())
	for l := range res.Labels.All() {
		if l.Kind != session.Timer || l.IsDateOfTTL() {
			continue
		}
		sc, _ := l.Schedule()
		clock := "after"
		if sc.Expires {
			clock = "expire"
		} else if sc.Absolute {
			clock = "at"
		}
		e.Array(5)
		e.Bulk(l.Name)
		e.Bulk([]byte(clock))
		e.Integer(milliseconds(sc.Due))
		e.Integer(sc.Every.Milliseconds())
		e.Integer(int64(sc.Times))
	}
}
