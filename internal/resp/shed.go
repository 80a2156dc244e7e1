package resp

import (
	"time"

	"example.com/muster/internal/session"
)

// When the voter itself is the bottleneck, the queue forms in the kernel's socket buffers, where
// [Backend.Pressure] cannot see it, and every answer comes seconds late. So a connection whose
// socket has not once been empty for a while counts as flooded. From then on we read it dry in each
// turn, keep a bounded queue for the voter, and refuse the rest unparsed.
//
// Only session commands are refused. Bulk loaders such as redis-cli --pipe keep a socket full on
// purpose and repeat nothing, so plain commands go on being slowed down instead.
const (
	// floodAfter is longer than the stalls that are better waited out.
	floodAfter = 250 * time.Millisecond
	// floodLasts is how long after the last excess command a flood is over.
	floodLasts = 100 * time.Millisecond
	// A flooded connection's queue is nearly as long as any. With a short one it would get less
	// done than before, and its client's retries could keep the flood going.
	floodedOps, floodedBytes = maxAwaitedOps * 3 / 4, maxAwaitedBytes * 3 / 4
)

// shedReply is short and ready made, since a flood needs a million a second.
var shedReply = []byte("-TRYAGAIN overloaded: back off\r\n")

// flood follows whether a connection sends more than the voter can do.
type flood struct {
	behind      bool
	behindSince time.Duration
	until       time.Duration
	now         time.Duration // when the input being handled was offered
}

func (f *flood) on() bool { return f.now < f.until }

// watch is called with each offer of input.
func (f *flood) watch(now time.Duration, wire Wire) {
	f.now = now
	switch {
	case !wire.Behind():
		f.behind = false
	case !f.behind:
		f.behind, f.behindSince = true, now
	case now-f.behindSince >= floodAfter:
		f.until = now + floodLasts
	}
}

// shed refuses a command if the connection is flooded and has no room for it. Creates have half
// the room. With none, their own retries could keep a flood going for ever.
func (c *Conn) shed(cmd *command) bool {
	if !c.flood.on() || cmd.traits&sheddable == 0 {
		return false
	}
	switch {
	case c.awaitedOps >= floodedOps || c.awaitedBytes >= floodedBytes:
		c.flood.until = c.flood.now + floodLasts
		c.reply().raw(shedReply)
		c.service.shed++
	case cmd.kind == session.Create && (c.awaitedOps >= floodedOps/2 || c.awaitedBytes >= floodedBytes/2):
		c.reply().fail(noCreates)
	default:
		return false
	}
	return true
}
