package resp

import (
	"fmt"
	"slices"
)

// Conn is the state of one client's connection.
type Conn struct {
	service *Service
	wire    Wire
	framer  framer
	flood   flood

	id               int64
	name             string
	resp3            bool
	authenticated    bool
	strangerCommands int  // received before authentication, even empty ones
	inMulti          bool // between a MULTI, which was refused, and its end

	// bursts are those whose replies are not all on the wire, oldest first.
	// The last may be filling: not yet submitted, and only during Received.
	bursts  []*burst
	filling *burst

	awaitedOps, awaitedBytes int // in bursts that the voter has
	held                     int // bytes of replies in bursts, awaiting their turn
	unparsed                 int // bytes that Received last left with the wire
	buffered                 int // this connection's share of Service.buffered

	paused bool
	warned bool // the log has said that this client does not read
	ending bool // no more input counts; close after the last reply
	closed bool
}

// Received takes the whole commands at the start of data, as far as the
// connection's bounds allow, and returns their length. It does not keep data.
func (c *Conn) Received(data []byte) (consumed int) {
	c.flood.watch(c.service.cfg.Backend.Now(), c.wire)
	for consumed < len(data) && !c.ending && !c.pauseIfFull() {
		n, more := c.take(data[consumed:])
		consumed += n
		if !more {
			break
		}
		if c.filling != nil && c.filling.full() {
			c.submit()
		}
	}
	c.unparsed = len(data) - consumed
	c.submit()
	c.settle()
	if c.flood.on() {
		c.wire.ReadOn()
	}
	return consumed
}

// Drained tells c that the wire has sent all its output.
func (c *Conn) Drained() { c.settle() }

// Ended tells c that the client will send no more. It still gets its replies.
func (c *Conn) Ended() {
	c.ending = true
	c.settle()
}

// Closed tells c that the wire is gone. What the voter has already been given
// runs its course.
func (c *Conn) Closed(error) {
	c.closed, c.ending = true, true
	c.service.recount(c)
	delete(c.service.conns, c)
}

var tooBig = failure(fmt.Sprintf("ERR the command is too big: a value may have 1 MiB, and a command %d words", maxWords))

// take handles the first command in data, and reports whether to go on.
func (c *Conn) take(data []byte) (n int, more bool) {
	s, limit := c.service, maxFrame
	if !c.authenticated {
		limit = maxStrangerFrame
	}
	words, n, err := c.framer.next(s.words[:0], data, limit)
	if !c.authenticated && err == nil {
		c.strangerCommands++
	}
	switch {
	case err == errIncomplete:
	case !c.authenticated && c.strangerCommands > maxStrangerCommands:
		c.hangUp(needPassword)
	case err == errTooBig && c.authenticated:
		c.reply().fail(tooBig)
	case err == errTooBig:
		c.hangUp(needPassword)
	case err != nil:
		c.hangUp("ERR Protocol error: " + failure(err.Error()))
	case len(words) > 0:
		c.dispatch(words)
	}
	clear(words) // or they would keep the wire's buffer alive
	s.words = words
	return n, err != errIncomplete
}

func (c *Conn) hangUp(why failure) {
	c.reply().fail(why)
	c.ending = true
}

func (c *Conn) encoder(buf *[]byte) encoder { return encoder{buf, c.resp3, &c.service.stats} }

// reply returns where to put the reply to a command that needs no voter.
func (c *Conn) reply() encoder {
	if len(c.bursts) == 0 {
		return c.encoder(c.wire.Output())
	}
	return c.encoder(&c.fill().ready)
}

// fill returns the burst that is filling, which it starts if there is none.
func (c *Conn) fill() *burst {
	if c.filling == nil {
		c.filling = newBurst(c)
		c.bursts = append(c.bursts, c.filling)
	}
	return c.filling
}

func (c *Conn) submit() {
	b := c.filling
	if b == nil {
		return
	}
	c.filling = nil
	c.held += len(b.ready)
	if b.request.Len() == 0 {
		b.finish()
		return
	}
	c.awaitedOps += b.request.Cost()
	c.awaitedBytes += b.request.Size()
	b.submitted = c.service.cfg.Backend.Now()
	c.service.cfg.Backend.Submit(&b.request)
}

// release moves to the wire the replies whose turn has come.
func (c *Conn) release() {
	n := 0
	for _, b := range c.bursts {
		if len(b.out) > 0 && !c.closed {
			c.encoder(c.wire.Output()).raw(b.out)
		}
		c.held -= len(b.out)
		b.out = b.out[:0]
		if !b.finished {
			break
		}
		b.recycle()
		n++
	}
	c.bursts = slices.Delete(c.bursts, 0, n)
}

func (c *Conn) unread() int { return c.wire.Unsent() + c.held }

func (c *Conn) full() bool {
	return c.awaitedOps >= maxAwaitedOps || c.awaitedBytes >= maxAwaitedBytes || c.unread() >= maxUnread
}

func (c *Conn) pauseIfFull() bool {
	if !c.full() {
		return false
	}
	if c.wire.Unsent() >= maxUnread && !c.warned {
		c.warned = true
		c.service.cfg.Log.Warn("a client is not reading its replies, so its commands will wait: "+
			"make it read while it writes, or send shorter pipelines",
			"client", c.wire.RemoteAddr(), "name", c.name, "unread_bytes", c.wire.Unsent())
	}
	c.paused = true
	c.wire.Pause()
	return true
}

// settle acts on any change in what the connection holds.
func (c *Conn) settle() {
	c.service.account(c)
	switch {
	case c.closed:
	case c.ending && len(c.bursts) == 0:
		c.wire.Close()
	case c.ending:
		c.wire.Pause()
	case c.paused && !c.full():
		c.paused = false
		c.wire.Resume()
	}
}
