package proxy

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/serve/audit"
	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

// forward starts a command that has keys.
func (c *conn) forward(cmd *command, words [][]byte) {
	words, resp3 := c.own(cmd, words), c.resp3
	reach := c.server.reachOf(cmd, words)
	keys := reach.routes[:reach.keys]
	if slices.ContainsFunc(keys, func(key []byte) bool { return len(key) > session.MaxKey }) { // or a DEL could fail for only some
		c.refuse(fmt.Sprintf("ERR a key may have %d bytes, with its database's prefix", session.MaxKey))
		return
	}
	r := request{command: cmd, writes: cmd.writes(), bytes: sizeOf(words), routes: reach.routes, keys: reach.keys, hashSlots: hashSlotsOf(reach.routes)}
	r.print = cmd.fingerprint(words)
	if cmd.Kind == session.Atomic {
		r.parts = [][][]byte{words}
	}

	send := (*conn).send
	switch v := reach.reserving; {
	case cmd.Name == "SESSION.LOOKUP":
		send, r.mayStray = lookUpIn(c.prefix()), true
	case cmd.Name == "POOL.CREATE":
		send, r.mayStray = (*conn).createPool, true
	case cmd.Name == "LOOKUP.RESERVE": // it can have no link, since its ID is not kept under its first word
	case v != nil:
		v.oneHashSlot, send, r.mayStray = len(r.hashSlots) == 1, v.send, len(v.aliases) > 0
	case len(r.hashSlots) == 1 && r.writes:
		r.link = c.linkFor(&r, words)
	case len(r.hashSlots) == 1:
		r.words, r.resp3 = words, resp3
	case cmd.Traits&resp.AllKeys != 0:
		turns, atOneInstant := map[int]*turn{}, !r.writes && !c.sequence.unordered
		r.turns = turns
		send = func(c *conn, ctx context.Context, cmd *command, words [][]byte) ([]byte, error) {
			if atOneInstant {
				return c.readSnapshot(ctx, cmd, words[1:], turns)
			}
			return c.sendApart(ctx, cmd, words, turns)
		}
	default:
		c.refuse(string(resp.CrossHashSlot))
		return
	}
	conclude := func(reply []byte, err error) []byte { return inProtocol(resp3, cmd, c.conclude(reply, err)) }
	r.perform = func(ctx context.Context) []byte { return conclude(send(c, ctx, cmd, words)) }
	if r.link != nil {
		r.link.conclude = conclude
	}
	c.start(r)
}

// own returns a copy of a command's words, with the database's prefix before each key.
func (c *conn) own(cmd *command, words [][]byte) [][]byte {
	_, copies := cmd.appendOwn(nil, nil, c.prefix(), words)
	return copies
}

// appendOwn is own for any prefix, with room for the bytes and for the words. Both must be empty.
func (cmd *command) appendOwn(buf []byte, copies [][]byte, prefix string, words [][]byte) ([]byte, [][]byte) {
	size := 0
	for i, word := range words {
		size += len(word)
		if cmd.takesPrefix(i) {
			size += len(prefix)
		}
	}
	buf, copies = slices.Grow(buf, size), slices.Grow(copies, len(words))[:len(words)]
	for i, word := range words {
		start := len(buf)
		if cmd.takesPrefix(i) {
			buf = append(buf, prefix...)
		}
		buf = append(buf, word...)
		copies[i] = buf[start:]
	}
	if cmd.Name == "SESSION.ATOMIC" {
		prefixParts(prefix, copies)
	}
	return buf, copies
}

func (c *conn) send(ctx context.Context, cmd *command, words [][]byte) ([]byte, error) {
	return c.sendBy(ctx, cmd, words, func(ctx context.Context) ([]byte, error) { return c.server.call(ctx, cmd, words) })
}

func (s *Server) call(ctx context.Context, cmd *command, words [][]byte) ([]byte, error) {
	if cmd.writes() {
		return s.cfg.Fleet.Write(ctx, words)
	}
	return s.cfg.Fleet.Read(ctx, words)
}

// sendBy makes as many calls as a command needs.
func (c *conn) sendBy(ctx context.Context, cmd *command, words [][]byte, call func(context.Context) ([]byte, error)) ([]byte, error) {
	if !cmd.writes() {
		return c.sendRead(ctx, func() ([]byte, error) { return call(ctx) })
	}
	reply, err := c.sendWrite(ctx, call)
	if resp.IsNotKept(reply) {
		return nil, errReplyLost
	}
	return c.server.unlessLost(ctx, cmd, words, reply, err)
}

// sendWrite makes a write anew for as long as an overload has kept it from being applied. The Go client holds one back
// for only half of its time, after which the connection's later writes would be applied without it.
func (c *conn) sendWrite(ctx context.Context, write func(context.Context) ([]byte, error)) ([]byte, error) {
	began := time.Now()
	reply, err := write(ctx)
	if !wasHeldBack(err) {
		return reply, err
	}
	ctx, cancel := context.WithDeadline(ctx, began.Add(longestWrite))
	defer cancel()
	for wasHeldBack(err) && ctx.Err() == nil {
		time.Sleep(overloadPause)
		if !c.maySend() {
			break
		}
		reply, err = write(ctx)
	}
	return reply, err
}

// wasHeldBack reports whether a write may be made anew. One that has several steps may have met an overload after some of them.
func wasHeldBack(err error) bool {
	return errors.Is(err, client.ErrOverloaded) && !errors.Is(err, client.ErrUnknown) && !errors.Is(err, client.ErrLost)
}

// Like client.ErrUnknown, these leave nothing true to say to the program.
var (
	errReplyLost = errors.New("the write was applied, and the values in its reply were lost in a failover")
	errHalfDone  = errors.New("only some of its keys were written")
)

// conclude returns the reply to a command. If none would be true, it returns nil, which ends the replies.
func (c *conn) conclude(reply []byte, err error) []byte {
	s := c.server
	switch {
	case errors.Is(err, client.ErrLost):
		s.reportLoss(err)
		return nil
	case s.cfg.Fleet.Losses() != c.losses: // another call is about to report one, and this may be the older state
		c.abort()
		return nil
	case errors.Is(err, errAbandoned):
		return nil
	case err == nil:
		if isError(reply) {
			word := firstWord(reply)
			s.metrics.errors.WithLabelValues(word).Inc()
			if word == "NOPERM" {
				c.audit(audit.Refused, "a command beyond the proxy's user")
			}
		}
		return reply
	case (err == errReplyLost || errors.Is(err, client.ErrCountLost)) && c.hasDeparted() && !c.stopped.Load():
		return nil // the write is known to be applied, and its program has hung up, so the later writes go on
	case errors.Is(err, client.ErrUnknown), errors.Is(err, errReplyLost), errors.Is(err, errHalfDone):
		s.closing(c.socket, unknownOutcome, err)
		c.giveUp()
		return nil
	}
	why := c.withoutPrefixes(err.Error())
	switch {
	case !errors.Is(err, client.ErrRejected):
	case !strings.Contains(why, "WRONGPASS") && !strings.Contains(why, "NOAUTH"): // a mistake, which stops no later command
		return c.conclude(failure("ERR "+strings.TrimPrefix(why, client.ErrRejected.Error()+": ")), nil)
	case s.cfg.LoginRefused != nil && strings.Contains(why, "WRONGPASS"):
		s.cfg.LoginRefused()
	}
	// The first word is not TRYAGAIN or CLUSTERDOWN. On those a library may resend
	// its whole pipeline, in which other commands have been applied.
	c.noteFailure(err)
	s.metrics.unavailable.Inc()
	s.warn("a command was not applied", "client", c.socket.RemoteAddr(), "error", err)
	return failure("ERR not applied: " + why)
}

// withoutPrefixes takes the databases' prefixes off the keys that an error quotes.
func (c *conn) withoutPrefixes(text string) string {
	for _, prefix := range c.server.cfg.Databases {
		text = strings.ReplaceAll(text, strings.TrimSuffix(strconv.Quote(prefix), `"`), `"`)
	}
	return text
}
