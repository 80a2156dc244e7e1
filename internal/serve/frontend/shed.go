package frontend

import (
	"time"

	"example.com/muster/internal/store/session"
)

// A client that sends more than its share is slowed down, and its commands queue in its socket.
// That suits a bulk loader. But if the client's callers arrive at their own pace, the queue only
// grows, and soon every answer comes too late to be of use.
//
// So a connection on which we have not once caught up for a while counts as flooded. If it has
// sent CLIENT UNORDERED, we then read it dry in each turn, and refuse unparsed what does not fit in
// its share. Any other connection is only ever slowed down: see order.go.
const (
	// floodAfter is longer than the stalls that are better waited out.
	floodAfter = 250 * time.Millisecond
	// floodLasts is how long after the last excess command a flood is over.
	floodLasts = 100 * time.Millisecond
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

// watch is called after each offer of input, and is told whether any is still waiting.
func (f *flood) watch(behind bool) {
	switch {
	case !behind:
		f.behind = false
	case !f.behind:
		f.behind, f.behindSince = true, f.now
	case f.now-f.behindSince >= floodAfter:
		f.until = f.now + floodLasts
	}
}

// shed refuses a command if the connection is flooded and has nearly used its share. The rest of
// the share lets in a command of any usual weight, which would otherwise pause the connection.
// Creates have half the share. With none, their own retries could keep a flood going for ever.
func (c *Conn) shed(cmd *command) bool {
	if !c.order.unordered || !c.flood.on() || c.used[inFlight] == 0 {
		return false
	}
	used := c.used[inFlight]
	switch share := used + c.weightSlack()/4; {
	case used >= share-share/32:
		c.flood.until = c.flood.now + floodLasts
	case used >= share/2 && (cmd.Kind == session.Create || cmd.Kind == session.Reserve):
	default:
		return false
	}
	c.reply().Raw(shedReply)
	c.service.shed++
	return true
}
