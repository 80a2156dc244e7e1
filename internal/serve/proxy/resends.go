package proxy

import (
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
	// shortestPatience is how long a program must stay to count as waiting for a reply: see hasWaited.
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
	doomed        bool // by a command that will be refused, so that its EXEC starts nothing
	transaction   digest
}

// take returns the fingerprint of what a command would start.
func (p *printer) take(cmd *command, words [][]byte) (print fingerprint) {
	switch {
	case cmd.Name == "MULTI":
		p.inTransaction = true
	case cmd.Name == "EXEC" && !p.doomed:
		print, *p = p.transaction.fingerprint(), printer{}
	case cmd.Name == "EXEC", cmd.Name == "DISCARD":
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
	by    map[fingerprint]twins
}

// twins are the writes that have one fingerprint. Each has a lapse and the ticket of that departure, but nothing says which
// of them a resend repeats. So it takes what the other resends can best spare: the earliest deadline, and the latest ticket.
// A library's attempts may reach the write in any order, and an earlier attempt can take only an earlier ticket.
type twins struct {
	lapses  []*lapse // from the oldest
	tickets []uint64 // as many, in order
}

// ticketsUpTo counts those that are no later than one.
func (t twins) ticketsUpTo(ticket uint64) int {
	return sort.Search(len(t.tickets), func(i int) bool { return t.tickets[i] > ticket })
}

// anyWrite stands for the writes of a lapse that there was no room to read or to remember. No refusal uses it up.
const anyWrite fingerprint = 2 // those of real writes are odd

// A lapse is a program's giving up on one pipeline. A resend of that begins to arrive before the deadline.
type lapse struct{ deadline time.Time }

// A parting is what a connection was owed when its end was first known.
type parting struct {
	once    sync.Once
	owed    bool // a command had no reply yet
	stalled bool // and none had been sent for shortestPatience, nor was it waiting in a queue that moved
}

// parting must not be called before that end.
func (c *conn) parting() *parting {
	p := &c.departure.parting
	p.once.Do(func() {
		heldUp := c.heldUp.Load()
		p.owed = heldUp || c.pipeline.owed.Load() > 0
		p.stalled = c.out.stalledFor(heldUp) >= shortestPatience && !c.departure.progress.isMoving(map[*conn]bool{})
	})
	return p
}

// hasWaited reports whether a program that has gone was waiting for replies: it had sent nothing, or been sent nothing, for
// shortestPatience. A connection that many callers share is never silent. The age of its oldest command would not do for
// that: a loader that reads no reply has old commands too, and the same loader's next run would be refused, unseen.
func (c *conn) hasWaited() bool {
	return c.parting().stalled || c.in.silentFor() >= shortestPatience
}

// stayForReplies holds a QUIT while there is a write that could be resent. Only what follows shows whether its program gives up.
func (c *conn) stayForReplies() {
	if unanswered, answered := c.jobs.pipelinePrints(); len(unanswered)+len(answered) > 0 && !c.jobs.isEmpty() {
		c.holdUpReader(func() { c.jobs.awaitAll(c.whole) })
	}
}

// noteGivenUp is part of the survey, so it comes before any resend is handled.
// A library resends a whole pipeline, so while any of that is unanswered, all its writes count.
func (c *conn) noteGivenUp(unstarted []fingerprint) {
	d := &c.departure
	prints, answered := c.jobs.pipelinePrints()
	if c.parting().owed || c.heldUp.Load() || c.pipeline.owed.Load() > 0 || d.survey.unstarted.bits != nil || d.survey.unstarted.unseen {
		prints = append(prints, answered...)
	} else {
		prints = nil // they have their replies, and their jobs are about to end
	}
	switch {
	case c.broken(): // the others will never start
	case c.stopped.Load():
		return
	case d.survey.unstarted.unseen: // nor can it tell how long the program has waited
		prints = append(prints, anyWrite)
	case !c.hasWaited():
		return
	default:
		prints = append(prints, unstarted...)
	}
	if len(prints) > 0 {
		if !c.hasDeparted() {
			c.departInTurn() // even with no write in progress, since only a ticket says which pipelines began after this
		}
		// The end of a resend that began in time may wait for the first pipeline, and so be handled much later.
		c.server.givenUp.add(prints, d.ticket.Load(), resendTime+c.server.cfg.Timeout)
	}
}

func (g *givenUp) add(prints []fingerprint, ticket uint64, keepFor time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	l := &lapse{time.Now().Add(resendTime)}
	if len(prints) >= mostGivenUp-int(g.count.Load()) {
		prints = []fingerprint{anyWrite}
	}
	for _, print := range prints {
		t := g.by[print]
		g.by[print] = twins{append(t.lapses, l), slices.Insert(t.tickets, t.ticketsUpTo(ticket), ticket)}
	}
	g.count.Add(int64(len(prints)))
	time.AfterFunc(keepFor, func() {
		for _, print := range prints {
			g.mu.Lock()
			if at := slices.Index(g.by[print].lapses, l); at >= 0 {
				g.remove(print, at, at)
			}
			g.mu.Unlock()
		}
	})
}

// remove needs g.mu.
func (g *givenUp) remove(print fingerprint, lapseAt, ticketAt int) {
	g.count.Add(-1)
	t := g.by[print]
	g.by[print] = twins{slices.Delete(t.lapses, lapseAt, lapseAt+1), slices.Delete(t.tickets, ticketAt, ticketAt+1)}
	if len(t.lapses) == 1 {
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
	t := g.by[print]
	at := sort.Search(len(t.lapses), func(i int) bool { return began.at.Before(t.lapses[i].deadline) })
	if at == len(t.lapses) || t.tickets[at] > began.upTo {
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
	if at >= 0 {
		g.remove(print, at, g.by[print].ticketsUpTo(began.upTo)-1)
	}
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
		surveys.isNext = c.jobs.isEmpty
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
	gone := c.hasDeparted()
	if made := c.departure.survey.made; gone && !isClosed(made) {
		c.holdUpReader(func() { <-made }) // by when the end of its input has been read
	}
	waitsForReply := !gone || c.hasWaited()
	refused = waitsForReply && s.givenUp.take(print, c.onset())
	if refused {
		c.jobs.noteRefused(c.inPipeline(print))
		s.metrics.resent.Inc()
		s.warn("refused a write that a library may have sent again: set the program's timeout above --timeout", "client", c.socket.RemoteAddr())
		c.reply(mayBeResent)
	}
	return refused
}
