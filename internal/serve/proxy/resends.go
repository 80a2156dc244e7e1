package proxy

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sort"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"
)

// A library that gets no reply in time hangs up, and sends the write again on another connection. So it does if the proxy closes
// the connection. Nothing tells that from a second, honest write, so it can be neither dropped nor given the first one's reply.
// But it can be refused, which is true of both. So for each write that a program has given up on, and that would count twice,
// the next that is just like it gets an error. If the proxy cannot remember them all, every such write does.
// See journal/bugs/a-librarys-resend-counted-twice.md.

const (
	// shortestPatience is how long a program must stay after its last input to count as waiting for a reply.
	// One that hangs up sooner has given up on nothing, and is refused nothing.
	shortestPatience = 100 * time.Millisecond
	// resendTime is more than any library waits before it resends.
	resendTime = 5 * time.Second
	// mostGivenUp bounds the writes that are remembered.
	mostGivenUp = 1 << 16
)

var mayBeResent = failure("ERR RESENT this write was refused, because it may repeat an earlier one that lost its connection before its reply, " +
	"and may be applied: read the key before you repeat it")

// idempotent are the writes that say what a key is to become, so that a repeat leaves it as the first did.
// Any other write that is forwarded counts twice.
var idempotent = strings.Fields("SET SETNX SETEX PSETEX MSET DEL UNLINK EXPIRE PEXPIRE PERSIST GETEX HSET HMSET HSETNX HDEL LSET " +
	"SESSION.CREATE SESSION.UPDATE SESSION.PUT SESSION.HANDOVER SESSION.TOUCH SESSION.SCHEDULE SESSION.DELETE SESSION.REMOVE " +
	"LOOKUP.RESERVE POOL.CREATE")

// A fingerprint stands for such a write, or a transaction that has one. It is 0 for any other.
type fingerprint uint64

func (cmd *command) fingerprint(words [][]byte) fingerprint {
	if !cmd.countsTwice || cmd.hasID(words) {
		return 0
	}
	return cmd.printOf(words[1:])
}

func (cmd *command) printOf(args [][]byte) fingerprint {
	hash := xxh3.HashString(cmd.Name)
	for _, word := range args {
		hash = xxh3.HashSeed(word, hash)
	}
	return fingerprint(hash | 1)
}

// A digest stands for all the commands of a transaction so far, since any of them can tell it from another.
type digest struct {
	hash        uint64
	countsTwice bool
}

func (d *digest) add(cmd *command, words [][]byte) {
	d.hash = xxh3.HashSeed(binary.LittleEndian.AppendUint64(make([]byte, 0, 8), uint64(cmd.printOf(words[1:]))), d.hash)
	d.countsTwice = d.countsTwice || cmd.countsTwice && !cmd.hasID(words)
}

func (d digest) fingerprint() fingerprint {
	if !d.countsTwice {
		return 0
	}
	return fingerprint(d.hash | 1)
}

// A printer finds the fingerprints of commands that have not started, supposing one database.
type printer struct {
	inTransaction bool
	transaction   digest
}

// take returns the fingerprint of what a command would start.
func (p *printer) take(cmd *command, words [][]byte) (print fingerprint) {
	switch {
	case cmd.Name == "MULTI":
		p.inTransaction = true
	case cmd.Name == "EXEC":
		print, *p = p.transaction.fingerprint(), printer{}
	case cmd.Name == "DISCARD":
		*p = printer{}
	case p.inTransaction && cmd.rules&neverQueued == 0:
		p.transaction.add(cmd, words)
	default:
		print = cmd.fingerprint(words)
	}
	return print
}

// givenUp are the writes whose resends have yet to come.
type givenUp struct {
	mu sync.Mutex
	// count is that of the writes in by, under any fingerprint.
	count atomic.Int64
	by    map[fingerprint][]*lapse // from the oldest
}

// anyWrite stands for the writes of a lapse that there was no room to read or to remember. No refusal uses it up.
const anyWrite fingerprint = 2 // those of real writes are odd

// A lapse is a program's giving up on one pipeline. A resend of that begins to arrive before the deadline.
type lapse struct {
	ticket   uint64 // of its connection's departure
	deadline time.Time
}

// noteGivenUp is part of the survey, so it comes before any resend is handled.
// A library resends a whole pipeline, so while any of that is unanswered, all its writes count.
func (c *conn) noteGivenUp(unstarted []fingerprint) {
	d := &c.departure
	prints, answered := c.jobs.pipelinePrints()
	if d.wasBusy.Load() || !c.jobs.isEmpty() || d.survey.unstarted.bits != nil || d.survey.unstarted.unseen {
		prints = append(prints, answered...)
	}
	switch {
	case c.broken(): // the others will never start
	case c.stopped.Load():
		return
	case d.survey.unstarted.unseen: // nor can it tell how long the program has waited
		prints = append(prints, anyWrite)
	case c.in.silentFor() < shortestPatience:
		return
	default:
		prints = append(prints, unstarted...)
	}
	if len(prints) > 0 {
		ticket := cmp.Or(d.ticket.Load(), c.server.departures.last.Load()+1) // it may be about to get one
		// The end of a resend that began in time may wait for the first pipeline, and so be handled much later.
		c.server.givenUp.add(prints, ticket, resendTime+c.server.cfg.Timeout)
	}
}

func (g *givenUp) add(prints []fingerprint, ticket uint64, keepFor time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	l := &lapse{ticket, time.Now().Add(resendTime)}
	if len(prints) >= mostGivenUp-int(g.count.Load()) {
		prints = []fingerprint{anyWrite}
	}
	for _, print := range prints {
		g.by[print] = append(g.by[print], l)
	}
	g.count.Add(int64(len(prints)))
	time.AfterFunc(keepFor, func() {
		for _, print := range prints {
			g.mu.Lock()
			g.remove(print, slices.Index(g.by[print], l))
			g.mu.Unlock()
		}
	})
}

// remove needs g.mu. It does nothing if at is negative.
func (g *givenUp) remove(print fingerprint, at int) {
	if at < 0 {
		return
	}
	g.count.Add(-1)
	g.by[print] = slices.Delete(g.by[print], at, at+1)
	if len(g.by[print]) == 0 {
		delete(g.by, print)
	}
}

// An onset is when a pipeline began to arrive, and the last ticket of the departures that it can be resending.
type onset struct {
	at   time.Time
	upTo uint64
}

// onset is stricter for a program that has gone, since that would not see a wrong refusal.
func (c *conn) onset() onset {
	o := c.pipeline.began
	if own := c.departure.ticket.Load(); own != 0 {
		return onset{o.at, min(o.upTo, own-1)}
	}
	return onset{o.at, math.MaxUint64}
}

// find needs g.mu. It returns the place of the oldest such write that a pipeline may be resending, or -1.
func (g *givenUp) find(print fingerprint, began onset) int {
	all := g.by[print]
	at := sort.Search(len(all), func(i int) bool { return began.at.Before(all[i].deadline) })
	if at == len(all) || all[at].ticket > began.upTo {
		return -1
	}
	return at
}

// has reports whether a write may be a resend, given when its pipeline began.
func (g *givenUp) has(print fingerprint, began onset) bool {
	if print == 0 || g.count.Load() == 0 {
		return false
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.find(print, began) >= 0 || g.find(anyWrite, began) >= 0
}

// take is has, and forgets the write that it has found.
func (g *givenUp) take(print fingerprint, began onset) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	at := g.find(print, began)
	g.remove(print, at)
	return at >= 0 || g.find(anyWrite, began) >= 0
}

// refuseIfResent answers a write that may be a resend, and reports whether it has. A program that
// hangs up at once is no library that resends, and would not see the error, so its write goes on.
// One that has waited is refused even if it has given up again since, or each of its attempts would be applied.
func (c *conn) refuseIfResent(print fingerprint) (refused bool) {
	s := c.server
	if print == 0 {
		return false
	}
	if surveys := c.precedenceIn(nil); s.departures.holdUp(surveys) {
		c.holdUpReader(func() { _ = c.awaitDeparted(c.whole, surveys, true) })
	}
	if !s.givenUp.has(print, c.onset()) {
		return false
	}
	if !c.hasStayed {
		c.holdUpReader(func() {
			select {
			case <-c.departure.begun.Done():
			case <-time.After(shortestPatience):
			}
		})
		c.hasStayed = true
	}
	waitsForReply := !c.hasDeparted() || c.in.silentFor() >= shortestPatience
	refused = waitsForReply && s.givenUp.take(print, c.onset())
	if refused {
		c.jobs.noteRefused(print)
		s.metrics.resent.Inc()
		s.warn("refused a write that a library may have sent again: set the program's timeout above --timeout", "client", c.socket.RemoteAddr())
		c.reply(mayBeResent)
	}
	return refused
}
