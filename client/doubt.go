package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"
)

// A write whose attempt got no answer is repeated, and its ID makes that safe. But a recover can lose an ID together with
// a write that others have read, and a restore may keep writes without their IDs. The repeat would then fail a condition
// as if it had never been applied, or be applied twice. So it is sent in another continuity only after the group has
// said that it knows of no such loss. The same goes for a later call with which the program repeats its own ID.

// errIDMayBeLost ends a write with ErrUnknown.
var errIDMayBeLost = errors.New("an attempt got no answer, and the group may since have been recovered or restored")

// An ownID names a write whose ID the program has chosen, and so may use in another call. It is zero for any other.
type ownID struct {
	key, id   string
	lacksDate bool
}

// errUndatedID is the client's own refusal. A voter would take such an ID, since the connection has a deadline, which covers only one call.
const errUndatedID = errorReply("ERR the ID must be dated: use a UUIDv7, or <unix ms>-<anything>, with the time at which the write was first made")

func (w *write) ownID(key, id string) ownID {
	if id == "" {
		return ownID{}
	}
	return ownID{key, id, w.lacksDate}
}

// noteDoubt follows an attempt that may have been applied. A later call inherits that doubt for as long as it may repeat the write.
func (c *Client) noteDoubt(call *call) {
	call.doubtedIn = call.via.continuity
	if id := call.ownID; id != (ownID{}) {
		c.hadDoubts.Store(true)
		if _, known := c.doubts.Swap(id, call.doubtedIn); !known {
			time.AfterFunc(call.began+call.via.idWindow-clock(), func() { c.doubts.Delete(id) })
		}
	}
}

// inheritDoubt makes a call go on where an earlier one with its ID has left off.
func (c *Client) inheritDoubt(call *call) {
	if c.hadDoubts.Load() && call.ownID != (ownID{}) {
		in, _ := c.doubts.Load(call.ownID)
		call.doubtedIn, _ = in.(continuity)
	}
}

// A doubt names the writes for which one answer holds.
type doubt struct {
	in       continuity
	hashSlot int // -1 for all
}

// doubtOf keeps hash slots apart if they have come from another group, which may have been recovered between their moves.
func (c *conn) doubtOf(call *call) doubt {
	former, _, _ := strings.Cut(call.doubtedIn.Value(), ":")
	if present, _, _ := strings.Cut(c.continuity.Value(), ":"); present == former {
		return doubt{call.doubtedIn, -1}
	}
	return doubt{call.doubtedIn, call.hashSlot}
}

// withholdWrite returns the reason why a write is not to be sent here, if it has to do with its ID. g.mu must be held.
func (c *conn) withholdWrite(call *call) error {
	if c.inNoEra && call.effect == lasting || call.isAgedElsewhere(c.group) {
		return errUnjudged
	}
	return c.withholdRepeat(call)
}

// withholdRepeat is the part of that which asks whether an earlier attempt's ID may have been lost. g.mu must be held.
func (c *conn) withholdRepeat(call *call) error {
	if call.doubtedIn == c.continuity || call.doubtedIn == (continuity{}) {
		return nil
	}
	switch lost, asked := c.lostSince[c.doubtOf(call)]; {
	case !asked:
		return errUnjudged
	case lost:
		return errIDMayBeLost
	}
	return nil
}

// readInstead sends a read in place of a write whose voter was in no era, and reports whether it had to. Such a voter
// refuses both alike. But it might apply the write in an era that the client cannot name, and then close the connection.
func (g *group) readInstead(ctx context.Context, c *call) (bool, error) {
	g.mu.Lock()
	inNoEra, inUse := c.via.inNoEra && c.effect == lasting, g.conn == c.via
	g.mu.Unlock()
	if !inNoEra || !inUse {
		return inNoEra, nil
	}
	read := newCall([]any{"EXISTS", string(c.key)})
	read.effect, read.began, read.expires = judging, c.began, c.expires
	_, sent, err := g.send(ctx, read)
	if verdict := judge(sent, err); verdict != answered && verdict != refused || read.via == nil {
		return true, err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	read.via.inNoEra = false // so the write gets its own answer
	return true, nil
}

// askAboutIDs finds out what withholdWrite needs to know.
func (g *group) askAboutIDs(ctx context.Context, c *call) error {
	if had, err := g.readInstead(ctx, c); had {
		return err
	}
	// This comes first, since a group that does not own the hash slot redirects it, and then need not age the write.
	if err := g.askAboutLostIDs(ctx, c); err != nil {
		return err
	}
	return g.takeOverAging(ctx, c)
}

// askAboutLostIDs asks once for all the writes that were left in doubt together.
func (g *group) askAboutLostIDs(ctx context.Context, c *call) error {
	mustAsk := func() bool {
		g.mu.Lock()
		defer g.mu.Unlock()
		return c.via.withholdRepeat(c) == errUnjudged
	}
	if !mustAsk() {
		return nil
	}
	select {
	case g.audit.turn <- struct{}{}:
		defer func() { <-g.audit.turn }()
	case <-ctx.Done():
		return errNoAnswer
	}
	if !mustAsk() {
		return nil
	}
	lost, err := g.mayHaveLostIDs(ctx, c)
	if err != nil {
		return err
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if c.via.lostSince == nil {
		c.via.lostSince = map[doubt]bool{}
	}
	c.via.lostSince[c.via.doubtOf(c)] = lost
	return nil
}

func (g *group) mayHaveLostIDs(ctx context.Context, c *call) (bool, error) {
	group, first, last := boundsOf(c.doubtedIn)
	verdict, _, err := g.askVerdict(ctx, c.hashSlot, c, last)
	if err != nil || verdict == "unknown" { // the hash slot has no record of that era
		return true, err
	}
	question := newCall([]any{"ALIAS.RECOVERED", string(c.key), group, first})
	question.effect, question.began, question.expires = judging, c.began, c.expires
	reply, _, err := g.send(ctx, question)
	return string(reply) != ":0\r\n", err
}

// boundsOf returns the group of a continuity, and positions before and after every entry of its era.
// A continuity and a position both begin with the group, the era and its founding.
func boundsOf(in continuity) (group, first, last string) {
	text := in.Value()
	group, _, _ = strings.Cut(text, ":")
	era := text[:strings.LastIndexByte(text, '-')+1]
	return group, era + "0-0", fmt.Sprintf("%s%d-%[2]d", era, uint64(1)<<62)
}
