package frontend

import (
	"hash/maphash"
	"slices"
	"time"

	"example.com/muster/internal/session"
)

// The voter serves requests in the order in which they arrive, so fairness is
// decided here, by when a connection's next command is read. Each command is
// weighed first (session/weight.go), and a connection may have in flight one
// quarter of the budget that is still free. Switches share their buffers by this
// rule, where it is called a dynamic threshold. One connection can fill a fifth
// of the budget, n equal ones 1/(n+4) each, and some is always left for a
// newcomer. A connection that has used its share is not read until it has room.
//
// Commands that need no voter, such as PING or one with a mistake in it, draw on
// a second budget by the same rule. That one is refilled in each turn of the loop.
const (
	// inFlightBudget bounds the weight of all that the voter has. A fifth of it is
	// about 3,000 commands on sessions of 1 KiB, 2 MiB of writes, or 16 MiB of replies.
	inFlightBudget = 80 << 20
	// turnBudget lets one connection run for about 1 ms of a turn, at weightPerNanosecond. A round
	// takes two turns. If that came to Timing.Slow, the leader would seem slow, and hand over.
	turnBudget          = 20 << 20
	weightPerNanosecond = 4
	shareOfFree         = 4
	// heavyWeight is well above a burst of ordinary commands. See voter.Request.Heavy.
	heavyWeight = 2 * burstWeight
)

// localWeight is for a command that was answered without the voter. It has run by
// now, so its time can be measured. The estimate covers what is still to come, such
// as sending the reply.
func localWeight(took time.Duration, inputBytes, replyBytes int) int {
	return max(weightPerNanosecond*int(took.Nanoseconds()), 128+2*inputBytes+4*replyBytes)
}

// shedWeight is for a command that got a constant reply without being parsed.
func shedWeight(inputBytes int) int { return 128 + inputBytes/4 }

// share returns how much weight a connection may have in flight, if more is added to the total.
func (s *Service) share(more int) int {
	budget := min(inFlightBudget, s.cfg.MaxBuffered/4*3) // so that a small voter has room for the replies
	return (budget - s.inFlight - more) / shareOfFree
}

func (c *Conn) fits(weight int) bool { return c.inFlight+weight <= c.service.share(weight) }

// An exception lets one connection send one command that does not fit in its share,
// as a command that is heavier than any share never would. Connections take turns at
// it. The weight counts against that connection alone, so it cannot shut others out.
type exception struct {
	offered *Conn  // until the end of the next turn
	used    *burst // until the voter has finished it
}

// affords reports whether c may pass on a command of this weight now.
func (c *Conn) affords(weight int) bool {
	return c.fits(weight) || c.service.exception.offered == c && c.inFlight == 0
}

// charge accounts for a command that is being added to b. It must be affordable.
func (c *Conn) charge(b *burst, weight int) {
	s := c.service
	if c.fits(weight) {
		s.inFlight, b.shared = s.inFlight+weight, b.shared+weight
	} else {
		s.exception = exception{used: b}
	}
	c.inFlight, b.weight, c.starved = c.inFlight+weight, b.weight+weight, false
}

// uncharge undoes every charge to b.
func (c *Conn) uncharge(b *burst) {
	s := c.service
	c.inFlight -= b.weight
	s.inFlight -= b.shared
	s.growth.remove(b.grows)
	if s.exception.used == b {
		s.exception.used = nil
	}
}

// spend accounts for a command that was answered without the voter.
func (c *Conn) spend(weight int) {
	s := c.service
	if c.spentIn != s.turn {
		c.spent, c.spentIn = 0, s.turn
	}
	c.spent += weight
	s.spent += weight
}

// full reports whether c must wait before its next command, whatever that is.
// Its first command in a turn never waits for the turn's budget.
func (c *Conn) full() bool {
	s := c.service
	spentEnough := c.spentIn == s.turn && c.spent > 0 && c.spent >= (turnBudget-s.spent)/shareOfFree
	return spentEnough || c.unread() >= maxUnread || c.watches.awaited != nil || c.awaitsVerdict
}

// pause stops c's input until resumePaused finds that it has room.
func (c *Conn) pause() {
	s := c.service
	c.paused = true
	c.wire.Pause()
	if !c.queued {
		c.queued, c.starved = true, true
		s.paused = append(s.paused, c)
	}
}

// resumePaused resumes the connections that have room, in the order in which they
// began to wait. Others may take that room before a resumed connection is read. So it
// goes to the back of the queue only once the voter has been given one of its commands.
func (s *Service) resumePaused() {
	s.exception.offered = nil
	var served []*Conn
	s.paused = slices.DeleteFunc(s.paused, func(c *Conn) bool {
		c.queued = c.paused && !c.ending
		if c.queued && !c.starved {
			c.starved, served = true, append(served, c)
			return true
		}
		return !c.queued
	})
	s.paused = append(s.paused, served...)

	for _, c := range s.paused {
		if c.full() {
			c.warnIfNotReading()
			continue
		}
		if s.exception == (exception{}) && c.inFlight == 0 && c.wanted > 0 {
			s.exception.offered = c
		}
		if c.wanted == 0 || c.affords(c.wanted) {
			c.paused = false
			c.wire.Resume()
		}
	}
}

func (c *Conn) warnIfNotReading() {
	if c.wire.Unsent() >= maxUnread && !c.warned {
		c.warned = true
		c.service.cfg.Log.Warn("a client is not reading its replies, so its commands will wait: "+
			"make it read while it writes, or send shorter pipelines",
			"client", c.wire.RemoteAddr(), "name", c.name, "unread_bytes", c.wire.Unsent())
	}
}

// recordBytes returns how large a key's record may be once the voter has applied
// all that it has been given. That is when the command being read will run.
func (s *Service) recordBytes(key []byte) int {
	return min(s.cfg.Backend.RecordBytes(key)+s.growth.of(key), session.MaxRecord)
}

// growth has, by the hash of a key, how much the writes in flight may add to its record.
type growth map[uint64]int

type keyGrowth struct {
	hash  uint64
	bytes int
}

var growthSeed = maphash.MakeSeed()

func (g growth) of(key []byte) int {
	if len(g) == 0 {
		return 0
	}
	return g[maphash.Bytes(growthSeed, key)]
}

// add appends to undo what remove will need.
func (g growth) add(undo []keyGrowth, key []byte, bytes int) []keyGrowth {
	hash := maphash.Bytes(growthSeed, key)
	g[hash] += bytes
	return append(undo, keyGrowth{hash, bytes})
}

func (g growth) remove(undo []keyGrowth) {
	for _, k := range undo {
		if g[k.hash] -= k.bytes; g[k.hash] == 0 {
			delete(g, k.hash)
		}
	}
}
