package frontend

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unsafe"

	"example.com/muster/internal/serve/frontend/resp"
	"example.com/muster/internal/store/session"
)

// A transaction is the commands between MULTI and EXEC. The connection keeps them,
// and EXEC puts all their ops in one request. A request's writes are one log entry,
// and its ops run with nothing in between, so the voter needs to know no more.
// If keys are watched (watch.go), or IDs must be judged together (dating.go), a Guard goes first.
//
// As in Redis, a command that fails does not stop or undo the others. For that
// there is SESSION.ATOMIC (resp/atomic.go).
type transaction struct {
	badDate resp.Failure // judged as each command is queued, since its date becomes a TTL then
	queue   []queued
	bytes   int // the memory of queue
	// hashSlot is that of its keys, or NoHashSlot until it has one.
	hashSlot int
	// failure, if set, is the reply that EXEC will get. The queue is then dropped.
	failure resp.Failure
	// diverted, if set, takes the reply of a command that is being queued.
	diverted *[]byte
	// readsOnce means that it has a read with an ID, which must not be answered from a later state than its writes.
	readsOnce bool

	// Of the results so far: whether a write has succeeded, whether one was a repeat, and the status of the first such.
	applied, repeated bool
	firstRepeat       session.Status

	// From EXEC on: whether keys are watched, whether the first result is a Guard's, how many commands
	// have their replies, and how far the next has got.
	watched  bool
	guarded  bool
	replied  int
	progress resp.Progress
}

// A queued command is either for the voter, or has its reply already.
type queued struct {
	call    *resp.Call
	pending pending
	reply   []byte
}

// Bounds on one transaction, which holds up its group for as long as it runs.
const (
	maxTransactionWeight = 24 << 20
	// maxQueuedBytes bounds the memory of its commands before EXEC can weigh them.
	// Each counts for queuedOverhead more than its words, and each word for wordOverhead.
	maxQueuedBytes               = 4 << 20
	queuedOverhead, wordOverhead = 512, 32
)

const (
	// earlierError is in Redis's very words. ioredis follows a redirect of a queued command only if it finds them.
	earlierError = resp.Failure("EXECABORT Transaction discarded because of previous errors.")
	tooHeavy     = "the transaction would read or write too many bytes: divide it"
)

var tooMuchQueued = resp.Failure(fmt.Sprintf("ERR a transaction's commands may have %d MiB in all", maxQueuedBytes>>20))

func (c *Conn) multi(call *resp.Call) {
	if c.transaction != nil {
		call.Fail("ERR MULTI calls can not be nested")
		return
	}
	c.transaction = &transaction{hashSlot: resp.NoHashSlot}
	c.replyOK(call)
}

func (c *Conn) discard(call *resp.Call) {
	if c.transaction == nil {
		call.Fail("ERR DISCARD without MULTI")
		return
	}
	c.transaction = nil
	c.unwatch(call)
}

// abort makes EXEC fail, if there is a transaction. It is for a command that
// could not be queued: clients send EXEC without waiting to hear of that.
func (t *transaction) abort(why resp.Failure) {
	if t != nil && t.failure == "" {
		*t = transaction{failure: why}
	}
}

// enqueue adds a command to the transaction, or fails the call and aborts the transaction.
func (c *Conn) enqueue(cmd *command, call *resp.Call) {
	t, own := c.transaction, call.Clone() // the service reuses call for the next command
	q, size := queued{pending: pending{command: cmd, queued: true}}, queuedOverhead
	for _, word := range own.Args {
		size += len(word) + wordOverhead
	}
	hashSlot := resp.NoHashSlot
	if t.bytes+size > maxQueuedBytes {
		call.Fail(tooMuchQueued)
	} else {
		hashSlot = c.prepare(&q, call, own)
		c.weighAnchor(cmd, own, hashSlot) // a redirect comes before its failure
	}
	switch {
	case call.Failure != "":
		t.abort(earlierError)
		return
	case c.service.isElsewhere(hashSlot) && c.redirectsQueued():
		c.turnAway(hashSlot, true)
		t.abort(earlierError)
		return
	case own.Failure != "":
		c.encoder(&q.reply).Mistake(cmd.Command, own)
	case cmd.local == nil:
		q.call = own
		t.readsOnce = t.readsOnce || own.Once != nil && !own.Op.Kind.Writes()
	}
	t.add(q, size, hashSlot)
	c.reply().Simple("QUEUED")
}

// redirectsQueued reports whether a queued command may be redirected, and not just EXEC. Only that makes rueidis resend a whole transaction.
// But redis-cli, which gives no name, would run the command outside the transaction, and any client would leave out its WATCH.
func (c *Conn) redirectsQueued() bool {
	return c.library.named && len(c.watches.versions) == 0 && c.watches.missing == 0
}

// prepare parses a command that is being queued, or answers it if it needs no voter. A failure of
// call aborts the transaction. A failure of own alone is only this command's part of EXEC's reply.
func (c *Conn) prepare(q *queued, call, own *resp.Call) (hashSlot int) {
	cmd, hashSlot := q.pending.command, resp.NoHashSlot
	switch {
	case cmd.local == nil:
		hashSlot = own.ParseForOneHashSlot(cmd.Command)
		c.transaction.badDate = cmp.Or(c.transaction.badDate, c.service.judgeDate(own))
		if !c.confine(cmd, own) {
			call.Fail(own.Failure)
		} else if own.Failure == "" && c.service.needsRangeCheck(&own.Op) {
			call.Fail("ERR a pool of addresses cannot be created in a transaction")
		}
	case cmd.rules&stateless != 0:
		c.transaction.diverted = &q.reply
		cmd.local(c, own)
		c.transaction.diverted = nil
	case cmd.Name == "UNWATCH": // EXEC will do that
		c.encoder(&q.reply).OK()
	case cmd.rules&wraps != 0:
		cmd.local(c, call)
	default:
		call.Fail("ERR " + resp.Failure(cmd.Name) + " is not allowed in a transaction")
	}
	// Redis finds a bad argument only when the command runs, and runs the others all the
	// same. Muster's own commands, whose names have a dot, abort the transaction instead.
	if own.Failure == resp.CrossHashSlot || own.Failure != "" && strings.Contains(cmd.Name, ".") {
		call.Failure, call.Misused = own.Failure, own.Misused
	}
	return hashSlot
}

// add queues a command, unless the transaction has failed or the command's keys are in another hash slot.
func (t *transaction) add(q queued, size, hashSlot int) {
	if t.hashSlot == resp.NoHashSlot {
		t.hashSlot = hashSlot
	} else if hashSlot != resp.NoHashSlot && hashSlot != t.hashSlot {
		t.abort(resp.CrossHashSlot)
	}
	if t.failure == "" {
		t.queue, t.bytes = append(t.queue, q), t.bytes+size+len(q.reply)
	}
}

func (c *Conn) exec(cmd *command, call *resp.Call) outcome {
	result := answered
	switch t := c.transaction; {
	case t == nil:
		call.Fail("ERR EXEC without MULTI")
		return answered
	case call.More():
		call.Fail("EXECABORT the transaction was discarded, because EXEC takes no arguments")
	case t.failure != "":
		call.Fail(t.failure)
	case c.watches.missing > 0 && len(c.watches.versions) == 0 && c.library.poolsRefusedWatch(): // a caller that watches expects a null
		call.Fail("EXECABORT the transaction was discarded, because an earlier WATCH on this connection was refused")
	case c.watches.missing > 0:
		c.reply().NullArray()
	case c.mustRedirect(t.hashSlot):
		c.redirectTransaction(call)
	default:
		result = c.submitTransaction(cmd, call)
	}
	if result != postponed {
		c.transaction, c.watches = nil, watches{}
	}
	return result
}

// redirectTransaction answers an EXEC that must be redirected. After a redirect, a client would resend it without its WATCH.
func (c *Conn) redirectTransaction(call *resp.Call) {
	switch {
	case len(c.watches.versions) == 0:
		c.turnAway(c.transaction.hashSlot, true)
	case c.order.spent || c.watches.anyHasLeft(c.service):
		c.reply().NullArray()
	default: // starting over would not help
		call.Fail(resp.CrossHashSlot)
	}
}

func (c *Conn) submitTransaction(exec *command, call *resp.Call) outcome {
	s, t, guard := c.service, c.transaction, c.watches.guard()
	t.watched = len(guard.Keys) > 0
	weight := t.weigh(s, &guard, afterAll)
	if s.isTooRough(weight) {
		s.visit()
		weight = t.weigh(s, &guard, afterAll)
	}
	switch {
	case weight == 0:
		e := c.reply()
		e.Array(len(t.queue))
		t.sendReady(e)
		return answered
	case weight > maxTransactionWeight && t.weigh(s, &guard, afterNone) <= maxTransactionWeight:
		return c.awaitGrowth()
	case weight > maxTransactionWeight:
		call.Fail("EXECABORT " + tooHeavy)
		return answered
	}
	if slices.ContainsFunc(t.queue, func(q queued) bool { return q.call != nil && q.call.Op.Kind == session.Acknowledge }) {
		if result, held := c.holdAcknowledgement(); held {
			return result
		}
	}
	admission := c.admit(exec, weight)
	if s.sampling.Load() > 0 {
		c.sampleTransaction(admission)
	}
	if admission != forwarded {
		return admission
	}

	// If one write has no room, none is performed: each gets OOM, or its ID's first reply.
	// So it is with a bad ID or token, whose refusal each then gets.
	refusal := cmp.Or(c.judgeIDs(t), s.judgeTickets(t), c.judgePlaces(t), s.guardIDs(t, &guard), t.badDate, s.addDates(t))
	perform, writes, recalls := refusal == "", 0, 0
	for _, q := range t.queue {
		if q.call != nil && q.call.Op.Kind.Writes() {
			perform, writes = perform && c.mayPerform(&q.call.Op), writes+1
			q.call.Unproven = cmp.Or(refusal, q.call.Unproven)
			if q.call.Unproven != "" {
				recalls++
			}
		}
	}
	b := c.fillFor(false)
	c.charge(b, weight)
	before := b.request.Len()
	t.guarded = t.watched || guard.HasIDs()
	if t.guarded {
		if perform {
			guard.Limit = writes - recalls
		}
		b.request.Add(&guard)
	}
	for i := range t.queue {
		if q := &t.queue[i]; q.call != nil {
			b.add(&q.pending, q.call, perform)
			q.call = nil
		}
	}
	b.keep(t.bytesAfterExec())
	a := b.await(exec, t.hashSlot)
	a.transaction, a.ops, a.writes = t, int32(b.request.Len()-before), writes > 0
	a.takenForWrite = a.writes || t.readsOnce
	return forwarded
}

// bytesAfterExec is the memory that the transaction holds once its commands are in a request.
func (t *transaction) bytesAfterExec() int {
	bytes := cap(t.queue) * int(unsafe.Sizeof(queued{}))
	for i := range t.queue {
		bytes += cap(t.queue[i].reply)
	}
	return bytes
}

// weigh returns zero if the transaction has nothing for the voter. A record
// counts at the size that the commands before may have given it.
func (t *transaction) weigh(s *Service, guard *session.Op, o outlook) (weight int) {
	before := s.storedBytes
	if o == afterAll {
		before = s.recordBytes
	}
	if t.watched {
		weight = guard.Weight(before)
	}
	grown := map[string]int{}
	recordBytes := func(key []byte) int { return min(before(key)+grown[string(key)], session.MaxRecord) }
	for _, q := range t.queue {
		if q.call != nil && weight <= maxTransactionWeight {
			weight += s.weigh(q.call, recordBytes, o)
			q.call.Op.Growth(func(name []byte, bytes int, _ bool) { grown[string(name)] += bytes })
		}
	}
	return weight
}

// answer adds the result of the transaction's next op to EXEC's reply, whose progress is p.
func (t *transaction) answer(s *Service, e resp.Encoder, res *session.Result, p *resp.Progress) {
	if p.Answered == 0 {
		if t.guarded && res.Status != session.OK {
			e.NullArray()
			p.GivenUp = true
			return
		}
		e.Array(len(t.queue))
		t.sendReady(e)
		if t.guarded {
			return
		}
	}
	next := &t.queue[t.replied].pending
	next.begin(e, &t.progress)
	if next.answer(s, e, res, &t.progress) {
		if next.writes {
			t.noteWrite(res)
		}
		t.replied++
		t.sendReady(e)
	}
	if t.replied == len(t.queue) && t.readsOnce && t.repeated {
		withdrawReply(e, p)
		if t.applied {
			e.Fail(resp.ReplyNotKept)
		} else {
			e.Fail(resp.RefusedBefore(t.firstRepeat))
		}
	}
}

func (t *transaction) noteWrite(res *session.Result) {
	t.applied = t.applied || res.Status == session.OK
	if res.Repeated && !t.repeated {
		t.repeated, t.firstRepeat = true, res.Status
	}
}

// sendReady passes on replies up to the next command that awaits the voter.
func (t *transaction) sendReady(e resp.Encoder) {
	for ; t.replied < len(t.queue) && t.queue[t.replied].reply != nil; t.replied++ {
		e.Raw(t.queue[t.replied].reply)
	}
}
