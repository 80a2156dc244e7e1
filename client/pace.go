package client

import (
	"time"

	"example.com/muster/internal/tuning/pace"
)

// A leader holds requests for a few milliseconds, so that one round serves many. If most of a
// group's calls are this client's, the leader lets it do that waiting, and begins a round as soon
// as each batch arrives. A call then waits only once, and far fewer packets are sent.
//
// The first step of a look-up leaves early and alone, and begins no round. The leader's guess
// is then back in time for the second step to go in the next batch.

// A connection asks about that once it has carried askAfterCalls, and at most each askEvery.
const askAfterCalls, askEvery = 32, 200 * time.Millisecond

// pacing spaces a connection's batches. The group's mutex guards it.
type pacing struct {
	interval time.Duration // the leader's last answer; 0 sends each call at once
	pacer    pace.Pacer
	early    bool // the queue may hold an early call

	// question stands for CLIENT PACE among the calls in flight. Nobody waits for it.
	question call
	askedAt  time.Duration
	calls    int // sent since then
}

// noteArrival tells the pacer of a new call, by which it tells whether callers wait for each other's replies.
func (c *conn) noteArrival(now time.Duration) {
	if c.inFlight.len > 0 {
		c.pacing.pacer.Overlap()
	} else {
		c.pacing.pacer.Arrived(now)
	}
}

// awaitBatch returns when the next batch is due, or the group has stopped using c, or there are early calls.
func (c *conn) awaitBatch(timer *time.Timer) (onlyEarly bool) {
	for g := c.group; ; {
		g.mu.Lock()
		wait := c.pacing.pacer.Next(g.queue.len) - clock()
		due, early := wait <= 0 || g.conn != c, c.pacing.early
		c.pacing.early = false
		g.mu.Unlock()
		if due || early {
			return !due
		}
		timer.Reset(wait)
		select {
		case <-timer.C:
		case <-g.wake:
		}
	}
}

// endBatch records that a batch of so many calls is leaving, and adds the question to it if that is due.
// The question comes last, so that its reply travels with the others.
func (c *conn) endBatch(batch []byte, calls int, now time.Duration) []byte {
	p := &c.pacing
	if calls == 0 || c.group.client.options.Unpaced {
		return batch
	}
	p.sent(now)
	p.calls += calls
	if p.calls < askAfterCalls || now-p.askedAt < askEvery || p.question.list != nil || c.inFlight.len == maxInFlight {
		return batch
	}
	p.calls, p.askedAt = 0, now
	p.question = call{expires: now + c.patience, done: make(chan struct{}, 1)}
	p.question.add("CLIENT", "PACE")
	c.inFlight.push(&p.question)
	return p.question.appendTo(batch)
}

// sent starts the wait for the next batch. Go's timers fire up to a millisecond late, which
// would lengthen every interval. So a batch that is only a little late counts as on time.
func (p *pacing) sent(now time.Duration) {
	if due := p.pacer.Next(0); due < now && now < due+p.interval/3 {
		now = due
	}
	p.pacer.Began(now, p.interval)
}

// learn takes the reply to the question. An older voter refuses it, which counts as 0.
func (p *pacing) learn(a *arrival) {
	microseconds, _ := numberOf(a.reply, a.err)
	p.interval, a.call = time.Duration(max(microseconds, 0))*time.Microsecond, nil
}
