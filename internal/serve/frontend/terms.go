package frontend

import (
	"cmp"
	"math"
	"time"

	"example.com/muster/internal/config/priority"
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

// terms are what a client has said about the urgency of the commands that follow.
type terms struct {
	claimed priority.Class
	// current is the class of the command that is being admitted, or waits to be.
	current priority.Class
	// wantedUntil is when their callers will have given up, or zero.
	wantedUntil time.Duration
}

// eighths is how much of an overloaded voter's budget each class may count on. One that fills its room leaves the lower ones little or none.
var eighths = [...]int{priority.Auto: 8, priority.New: 6, priority.Existing: 8, priority.Emergency: 11}

// priorityOf lowers a claim to what the user may have now, which can change while it is connected.
func (c *Conn) priorityOf(cmd *command) priority.Class {
	class := c.terms.claimed
	switch {
	case class != priority.Auto:
	case cmd.Kind == session.Create, cmd.Kind == session.Reserve, cmd.Kind == session.TakeFromPool:
		return priority.New
	default:
		class = priority.Existing
	}
	return min(class, c.user.HighestPriority())
}

func parsePriority(call *resp.Call) (class priority.Class) {
	if err := class.UnmarshalText(call.Word()); err != nil {
		call.Misuse(resp.Failure(err.Error()))
	}
	return class
}

// setPriority answers CLIENT PRIORITY. With no class, it tells the highest that the user may claim.
func (c *Conn) setPriority(call *resp.Call) {
	highest := c.user.HighestPriority()
	if !call.More() {
		c.reply().Text(highest.String())
		return
	}
	switch class := parsePriority(call); {
	case !call.Ended():
	case class > highest:
		call.Fail(resp.Failure("NOPERM the user " + c.user.Name + " may claim no priority above " + highest.String() +
			": raise that with `muster user set --max-priority`"))
	default:
		c.terms.claimed = class
	}
	c.replyOK(call)
}

// setTerms takes CLIENT TERMS. A client may send one before each call, so it has no reply unless it is wrong.
func (c *Conn) setTerms(call *resp.Call) {
	class := parsePriority(call)
	until := time.Duration(call.Integer("the deadline", 0, math.MaxInt64/int64(time.Millisecond))) * time.Millisecond
	switch {
	case !call.Ended():
	case !c.order.unordered:
		call.Fail("ERR send CLIENT UNORDERED before CLIENT TERMS")
	default:
		c.terms.claimed, c.terms.wantedUntil = class, until
	}
}

// deadlines gathers those of a burst's commands, which the voter serves or refuses together.
type deadlines struct {
	allowedUntil time.Duration // the earliest CLIENT DEADLINE, or zero
	wantedUntil  time.Duration // by the most patient caller
}

// add takes a command of c, and returns voter.Request.NotAfter.
func (d *deadlines) add(c *Conn) time.Duration {
	const never = math.MaxInt64
	d.allowedUntil = min(cmp.Or(d.allowedUntil, never), cmp.Or(c.deadline, never))
	d.wantedUntil = max(d.wantedUntil, cmp.Or(c.terms.wantedUntil, never))
	if until := min(d.allowedUntil, d.wantedUntil); until != never {
		return until
	}
	return 0
}
