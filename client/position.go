package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"unique"

	"example.com/muster/internal/store/keyspace"
)

// A recovery or a restore can lose writes that were acknowledged. So the client keeps, for each
// hash slot, the position of its latest write there. The group that serves the hash slot can judge
// that position, whichever group gave it.
//
// A voter gives each connection a continuity, which names a stretch of its group's life in which
// nothing is lost, and answers on that connection in no other. So the rule is: a call is sent only
// if its hash slot's write is known to be held in the connection's continuity. As a rule that is where
// the write was made. After a move or a new era the call is handed back, and its caller asks first.

// A written is the latest write to a hash slot. It never changes, and the writes of one entry share it.
type written struct {
	// position is empty after a loss, when the client cannot tell which of its writes have survived.
	position string
	// later is where the group's log was at the last verdict. While that is held, so is all that
	// was held then. It stands in for a position that is empty, or older than the group's record of its eras.
	later string
	// heldIn is the continuity in which it is known to be held, if any.
	heldIn continuity
	// conn numbers the connection that acknowledged or judged it, and newestConn the client's newest at that time.
	conn, newestConn uint64
	// also is another write that may be the later, because their replies raced on two connections.
	also *written
}

// written returns a write that this connection has just acknowledged or judged.
func (c *conn) written(position string, also *written) *written {
	newest := c.group.client.conns.Load()
	return &written{position: position, heldIn: c.continuity, conn: c.number, newestConn: newest, also: also}
}

// precedes reports whether w is certainly earlier in the log than a write whose reply came after its own.
// One connection acknowledges writes in the order of the log, and so does any that was opened after w was acknowledged.
func (w *written) precedes(next *written) bool {
	return w.heldIn == next.heldIn && (w.position == "" || next.conn == w.conn || next.conn > max(w.conn, w.newestConn))
}

// A continuity is opaque.
type continuity = unique.Handle[string]

// writes has a written for each hash slot, or nil if there has been none.
type writes [keyspace.HashSlots]atomic.Pointer[written]

// note records an acknowledged write.
func (ws *writes) note(hashSlot int, w *written) {
	for {
		old, next := ws[hashSlot].Load(), w
		if old != nil && !old.precedes(w) {
			next = &written{position: w.position, also: old}
		}
		if old != nil && old.position == w.position || ws[hashSlot].CompareAndSwap(old, next) {
			return
		}
	}
}

// noteWrite records an acknowledged write. A fence counts for every hash slot of its anchor, since each may move away
// with it. A repeat's position does not, as a hash slot may have been frozen since its first attempt: see coverAnchor. g.mu must be held.
func (g *group) noteWrite(a *arrival) {
	c := a.call
	g.client.writes.note(c.hashSlot, a.written)
	if !c.anchored || a.err != nil || !strings.HasPrefix(c.name(), "OWNER.") {
		return
	}
	c.uncovered = c.aging.inDoubt || string(c.key) != *g.anchor.Load()
	if !c.uncovered {
		for _, hashSlot := range g.audit.hashSlots {
			g.client.writes.note(hashSlot, a.written)
		}
	}
}

// coverAnchor gets a position that counts for all of an anchor's hash slots, by lifting a fence that does not exist.
// If some have begun to move it gets STALE, so the caller writes again under the new anchors.
func (c *Client) coverAnchor(ctx context.Context, anchor string) error {
	if anchor != *c.groupOf([]byte(anchor)).anchor.Load() {
		return errStale
	}
	_, err := c.doAnchored(ctx, lasting, "OWNER.UNFENCE", anchor, rand.Text(), "ID", rand.Text())
	return err
}

// unjudged returns the hash slot's write, unless that is known to be held in a continuity.
func (ws *writes) unjudged(hashSlot int, in continuity) *written {
	if w := ws[hashSlot].Load(); w != nil && w.heldIn != in {
		return w
	}
	return nil
}

// audit is a group's part in this. The group's mutex guards it, apart from turn.
type audit struct {
	// hashSlots are the group's in the map that gave its anchor.
	hashSlots []int
	// All of them were asked about in the continuity begunIn, so that the first call to
	// the group reports a loss in any. For completeFor, an anchor, all were also answered.
	begunIn     continuity
	completeFor string
	turn        chan struct{} // held while asking about all of them
}

// errUnjudged ends an attempt that may not be sent yet. It never reaches the caller.
var errUnjudged = errors.New("earlier writes have yet to be judged")

// mustAskAboutAll reports whether a call must wait for the verdicts on all the group's hash slots. g.mu must be held.
func (g *group) mustAskAboutAll(c *call) bool {
	return g.audit.begunIn != c.via.continuity ||
		c.anchored && g.audit.completeFor != string(c.key) && c.excusedIn != c.via.continuity
}

// withhold returns the reason why a call may not be sent on a connection, if there is one. g.mu must be held.
func (c *conn) withhold(call *call) error {
	g := c.group
	call.via = c
	if call.effect == judging {
		return nil
	}
	// A loss is listed before its write is forgotten, so reading them in this order cannot miss both.
	unjudged := g.client.writes.unjudged(call.hashSlot, c.continuity) != nil
	for _, loss := range g.client.losses.unreported() {
		if loss.has(call.hashSlot) || call.anchored && slices.ContainsFunc(g.audit.hashSlots, loss.has) {
			return loss
		}
	}
	if known := call.terms.losses; known != nil && g.client.losses.found.Load() > *known {
		return g.client.losses.latest.Load()
	}
	if !call.mayBeSentIn(c.continuity) {
		return errorReply("STALE the cursor may be of another group")
	}
	if unjudged || g.mustAskAboutAll(call) {
		return errUnjudged
	}
	return c.withholdWrite(call)
}

// attempt sends a call once, after having earlier writes judged if need be. A failure of that is the attempt's.
func (g *group) attempt(ctx context.Context, c *call) (reply []byte, sent bool, err error) {
	for {
		reply, sent, err = g.send(ctx, c)
		if err != errUnjudged {
			return reply, sent, err
		}
		err = g.judgeEarlierWrites(ctx, c)
		if err != nil {
			return nil, false, err
		}
	}
}

// judgeEarlierWrites gets the verdicts for which a call was withheld.
func (g *group) judgeEarlierWrites(ctx context.Context, c *call) error {
	if err := g.askAboutAll(ctx, c); err != nil {
		return err
	}
	if err := g.askAbout(ctx, c.hashSlot, c); err != nil {
		return err
	}
	return g.askAboutIDs(ctx, c)
}

// questionsAtOnce bounds the verdicts that a group is asked for at one time.
const questionsAtOnce = 256

// askAboutAll has the writes to all the group's hash slots judged, if the call needs that.
// It passes over those that have left. They are judged where they are next used.
func (g *group) askAboutAll(ctx context.Context, c *call) error {
	select {
	case g.audit.turn <- struct{}{}:
		defer func() { <-g.audit.turn }()
	case <-ctx.Done():
		return errNoAnswer
	}
	g.mu.Lock()
	needed, anchor, hashSlots := g.mustAskAboutAll(c), *g.anchor.Load(), g.audit.hashSlots
	replaced := g.conn != c.via
	g.mu.Unlock()
	if !needed {
		return nil
	}
	if replaced { // it could use none of the answers, and every other call waits for its turn
		return errReconnected
	}
	var passedOver atomic.Bool
	var failure atomic.Pointer[error]
	judged := func(hashSlot int) bool { return g.client.writes.unjudged(hashSlot, c.via.continuity) == nil }
	_ = each(slices.DeleteFunc(slices.Clone(hashSlots), judged), questionsAtOnce, func(hashSlot int) error {
		if failure.Load() != nil {
			return nil
		}
		err := g.askAbout(ctx, hashSlot, c)
		if _, _, moved := g.movedAway(err); moved || isMoving(err) || err == errRerouted {
			passedOver.Store(true)
		} else if err != nil {
			failure.Store(&err)
		}
		return nil
	})
	if err := failure.Load(); err != nil {
		return *err
	}

	g.mu.Lock()
	defer g.mu.Unlock()
	g.audit.begunIn, g.audit.completeFor = c.via.continuity, ""
	if !passedOver.Load() {
		g.audit.completeFor = anchor
	} else if c.skipsFrozen {
		c.excusedIn = c.via.continuity
	}
	if g.mustAskAboutAll(c) {
		return errorReply("STALE the group does not serve the hash slots of this anchor")
	}
	return nil
}

// errReconnected fails an attempt whose connection was replaced while it asked for verdicts.
var errReconnected = errors.New("the connection was replaced")

// askAbout has the write to a hash slot judged for a call, unless that has been done.
func (g *group) askAbout(ctx context.Context, hashSlot int, c *call) error {
	first := g.client.writes.unjudged(hashSlot, c.via.continuity)
	var later, present string
	for w := first; w != nil; w = w.also {
		later = cmp.Or(w.later, later)
		verdict, now, err := g.verdictOn(ctx, hashSlot, c, w.position, later)
		if err != nil {
			return err
		}
		present = now
		if verdict != "held" {
			g.lose(hashSlot, first, c.via.continuity, verdict, present)
			return nil
		}
	}
	if first != nil {
		held := c.via.written(first.position, first.also)
		held.later = cmp.Or(present, first.later)
		g.client.writes[hashSlot].CompareAndSwap(first, held)
	}
	return nil
}

// verdictOn judges a write, which is held if its own position is or a later one is. Only its own can show that it is lost.
// Any verdict but "held" takes a round, so once a group has forgotten one position, the later ones go first.
func (g *group) verdictOn(ctx context.Context, hashSlot int, c *call, own, later string) (verdict, present string, _ error) {
	positions := []string{own, later}
	if c.via.forgetful.Load() {
		positions = []string{later, own}
	}
	verdict = "unknown"
	for _, position := range positions {
		if position == "" {
			continue
		}
		said, now, err := g.askVerdict(ctx, hashSlot, c, position)
		present = now
		if err != nil || said == "held" || said == "lost" && position == own {
			return said, present, err
		}
		c.via.forgetful.Store(position == own)
	}
	return verdict, present, nil
}

// askVerdict also returns the group's present position.
func (g *group) askVerdict(ctx context.Context, hashSlot int, c *call, position string) (verdict, present string, _ error) {
	question := newCall([]any{"SESSION.POSITION", position, hashSlot, "WITHPOSITION"})
	question.hashSlot, question.effect, question.began, question.expires = hashSlot, judging, c.began, c.expires
	reply, _, err := g.send(ctx, question)
	f := fieldsOf(reply, &err)
	verdict, present = f.text(), f.text()
	switch {
	case err != nil: // it may still be in flight
		return "", "", err
	case question.via != c.via:
		return "", "", errReconnected
	}
	question.recycle()
	return verdict, present, nil
}

// lose records a loss. It speaks for the whole group, so the writes to its other hash slots need no verdict any more.
// Some writes may have survived, and may yet be lost. The group's present position stands for those.
func (g *group) lose(hashSlot int, w *written, in continuity, verdict, present string) {
	c := g.client
	g.mu.Lock()
	defer g.mu.Unlock()
	if c.writes[hashSlot].Load() != w {
		return // another call has found the loss, or this hash slot will be asked about again
	}
	loss := &LossError{Group: g.number, Certain: verdict == "lost"}
	covered := map[int]*written{}
	for other := range c.writes {
		if other == hashSlot || c.fleet.owners[other].Load() == g {
			loss.HashSlots = append(loss.HashSlots, other)
			covered[other] = c.writes.unjudged(other, in)
		}
	}
	c.addLoss(loss)
	var survivors *written
	if present != "" {
		survivors = &written{later: present, heldIn: in}
	}
	for other, w := range covered {
		if w != nil {
			c.writes[other].CompareAndSwap(w, survivors)
		}
	}
}

// learnContinuity takes the voter's answer to CLIENT POSITIONS.
func (c *conn) learnContinuity(reply []byte, err error) error {
	text, err := textOf(reply, err)
	c.continuity, c.inNoEra = unique.Make(text), strings.Contains(text, ":0-")
	return err
}

// positionPrefix begins a reply that is a position followed by the real reply.
var positionPrefix = []byte("*3\r\n+POSITION\r\n")

// cutPosition takes a whole reply apart. The position is nil if it has none.
func cutPosition(whole []byte) (position, reply []byte) {
	rest, found := bytes.CutPrefix(whole, positionPrefix)
	if !found {
		return nil, whole
	}
	var err error
	f := fields{rest, &err}
	position = f.bytes()
	if err != nil {
		return nil, whole
	}
	return position, f.rest
}
