package client

import (
	"context"
	"time"
)

// A call's age is measured by clock, which stands still while the machine is suspended. So a write is also aged by
// what two other clocks have gained on that one. The wall clock counts a suspend. A virtual machine that is paused
// may stop that too, but not the group's log time, by which IDs are forgotten. If either errs, a write only ends early.

// Smaller gains are ignored. Log time is learned up to ten seconds late, and an ID outlasts a call by far more than this.
const wallJitter, logTimeJitter = time.Second, 20 * time.Second

// A voter's log time does not keep step with its clock. It jumps as the voter catches up, and
// stands still while its group is stalled. So it is asked for again after logTimeFreshness.
const (
	logTimeFreshness = 5 * time.Second
	askLogTime       = "*2\r\n$6\r\nCLIENT\r\n$7\r\nLOGTIME\r\n"
)

// An aging is what a call remembers of the other clocks.
type aging struct {
	wallBegan int64 // in Unix nanoseconds; zero unless it is a write
	// inDoubt is set once an attempt may have been applied. The rest then stays as it was when that was sent.
	inDoubt bool
	group   *group
	logLead logLead
}

// A logLead is how far a group's log time is ahead of clock.
type logLead struct {
	known bool
	by    time.Duration
}

// learnLogTime takes the voter's answer to CLIENT LOGTIME, which follows that to CLIENT DEADLINE.
func (d *deadline) learnLogTime(reply []byte, err error) error {
	milliseconds, err := numberOf(reply, err)
	d.givesLogTime = d.givesLogTime || err == nil
	if err == nil && milliseconds > 0 && d.known {
		d.logAhead = logLead{true, time.Duration(milliseconds)*time.Millisecond - d.voterTime}
	}
	return err
}

// noteLogTime updates the group's logLead. Each new deadline brings the voter's clock, and then its log time.
// A voter that has fallen behind knows too early a time, so only one that has just served a call may lower it.
func (c *conn) noteLogTime(served bool) {
	d, g := &c.deadline, c.group
	lead := logLead{true, d.logAhead.by + d.voterTime - d.heardAt}
	if !d.logAhead.known || lead == g.logLead || !served && g.logLead.known && lead.by < g.logLead.by {
		return
	}
	if !g.logLead.known || lead.by-g.logLead.by > logTimeJitter {
		g.steadySince = clock()
	}
	g.logLead = lead
	// The voter gave its answer before it read the calls that are still in flight, so they are aged from that.
	for call := range c.inFlight.all() {
		if call.abandonedIn == nil && !call.aging.inDoubt {
			call.aging.logLead = lead
		}
	}
}

// uncounted returns how much older than clock says a call is that is about to be sent. g.mu must be held.
func (g *group) uncounted(c *call, wall int64, now time.Duration) time.Duration {
	var gain time.Duration
	a := &c.aging
	if a.wallBegan == 0 {
		return 0
	}
	if gained := time.Duration(wall-a.wallBegan) - (now - c.began); gained > wallJitter {
		gain = gained
	}
	if c.isAgedElsewhere(g) {
		return gain
	}
	if !a.inDoubt || a.group != g || !a.logLead.known {
		a.group, a.logLead = g, g.logLead
	}
	if gained := g.logLead.by - a.logLead.by; gained > logTimeJitter {
		gain = max(gain, gained)
	}
	return gain
}

// isAgedElsewhere reports whether a write is in doubt, and only another group's log time shows its age.
func (c *call) isAgedElsewhere(g *group) bool {
	a := &c.aging
	return a.inDoubt && c.effect == lasting && a.logLead.known && a.group != g
}

// formerGroupPatience outlasts a failover.
const formerGroupPatience = 5 * time.Second

// takeOverAging has such a write aged by this group from now on, with no stretch of time that neither group covers.
// If this one has been watched for all the write's life it covers that alone. Otherwise the former is asked once more.
func (g *group) takeOverAging(ctx context.Context, c *call) error {
	a := &c.aging
	if !c.isAgedElsewhere(g) {
		return nil
	}
	g.mu.Lock()
	lead, steady := g.logLead, g.logLead.known && g.steadySince <= c.began
	g.mu.Unlock()
	if !steady {
		question := newCall([]any{"CLIENT", "LOGTIME"})
		question.hashSlot, question.effect, question.began, question.expires = anyHashSlot, judging, c.began, c.expires
		ctx, cancel := context.WithTimeout(ctx, formerGroupPatience)
		defer cancel()
		g.client.admission.transfer(&g.share, &a.group.share) // the watchdog tends only groups that have calls
		reply, _, err := a.group.send(ctx, question)
		g.client.admission.transfer(&a.group.share, &g.share)
		milliseconds, err := numberOf(reply, err)
		if err != nil || milliseconds == 0 {
			return errIDMayBeLost
		}
		if gained := time.Duration(milliseconds)*time.Millisecond - clock() - a.logLead.by; gained > logTimeJitter {
			c.expires -= gained
		}
	}
	a.group, a.logLead = g, lead
	return nil
}

// clocks returns clock, and the wall clock in Unix nanoseconds.
func clocks() (now time.Duration, wall int64) {
	t := time.Now()
	return t.Sub(epoch), t.UnixNano()
}
