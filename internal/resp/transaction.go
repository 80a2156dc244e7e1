package resp

import (
	"bytes"
	"fmt"
	"strings"

	"example.com/muster/internal/keyspace"
	"example.com/muster/internal/session"
)

// A transaction is the commands between MULTI and EXEC. The connection keeps them,
// and EXEC puts all their ops in one request. A request's writes are one log entry,
// and its ops run with nothing in between, so the voter needs to know no more.
// If keys are watched (watch.go), a Guard goes first.
//
// As in Redis, a command that fails does not stop or undo the others. For that
// there is SESSION.ATOMIC (atomic.go).
type transaction struct {
	queue []queued
	bytes int // the memory of queue
	// hashSlot is that of its keys, or noHashSlot until it has one.
	hashSlot int
	// failure, if set, is the reply that EXEC will get. The queue is then dropped.
	failure failure

	// From EXEC on: whether a Guard's result is still to come, how many commands
	// have their replies, and how far the next has got.
	guarded  bool
	replied  int
	progress progress
}

// A queued command is either for the voter, or has its reply already.
type queued struct {
	call  *call
	asked asked
	reply []byte
}

const noHashSlot = -1

// Bounds on one transaction, which holds up its group for as long as it runs.
const (
	maxTransactionWeight = 24 << 20
	// maxQueuedBytes bounds the memory of its commands before EXEC can weigh them.
	// Each counts for queuedOverhead more than its words, and each word for wordOverhead.
	maxQueuedBytes               = 4 << 20
	queuedOverhead, wordOverhead = 512, 32
)

const (
	doomed        = failure("EXECABORT the transaction was discarded, because of an earlier error")
	crossHashSlot = failure("CROSSSLOT a transaction's keys must share one hash slot: give them one {hash tag}")
	tooHeavy      = "the transaction would read or write too many bytes: divide it"
)

func (c *Conn) multi(call *call) {
	if c.transaction != nil {
		call.fail("ERR MULTI calls can not be nested")
		return
	}
	c.transaction = &transaction{hashSlot: noHashSlot}
	c.agree(call)
}

func (c *Conn) discard(call *call) {
	if c.transaction == nil {
		call.fail("ERR DISCARD without MULTI")
		return
	}
	c.transaction = nil
	c.unwatch(call)
}

// doom makes EXEC fail, if there is a transaction. It is for a command that
// could not be queued: clients send EXEC without waiting to hear of that.
func (t *transaction) doom(why failure) {
	if t != nil && t.failure == "" {
		*t = transaction{failure: why}
	}
}

// enqueue adds a command to the transaction.
func (c *Conn) enqueue(cmd *command, shared *call) {
	t := c.transaction
	q, size := queued{asked: asked{command: cmd}}, queuedOverhead
	own := &call{tickets: shared.tickets}
	for _, word := range shared.rest {
		own.rest, size = append(own.rest, bytes.Clone(word)), size+len(word)+wordOverhead
	}

	hashSlot := noHashSlot
	switch {
	case t.bytes+size > maxQueuedBytes:
		shared.fail(failure(fmt.Sprintf("ERR a transaction's commands may have %d MiB in all", maxQueuedBytes>>20)))
	case cmd.local == nil:
		hashSlot = own.parseForOneHashSlot(cmd)
	case cmd.traits&stateless != 0:
		c.diverted = &q.reply
		cmd.local(c, own)
		c.diverted = nil
	case cmd.name == "UNWATCH": // EXEC will do that
		c.encoder(&q.reply).ok()
	default:
		shared.fail("ERR " + failure(cmd.name) + " is not allowed in a transaction")
	}

	// Redis finds a bad argument only when the command runs, and the others run
	// all the same. With Muster's own commands we need not copy that.
	if own.failure == crossHashSlot || own.failure != "" && strings.Contains(cmd.name, ".") {
		shared.failure, shared.misused = own.failure, own.misused
	}
	switch elsewhere := c.service.elsewhere(hashSlot); {
	case shared.failure != "":
		t.doom(doomed)
		return
	case elsewhere != nil:
		c.reply().moved(hashSlot, elsewhere.LeaderAddr())
		t.doom(doomed)
		return
	case own.failure != "":
		c.encoder(&q.reply).mistake(cmd, own)
	case cmd.local == nil:
		q.call = own
	}

	if hashSlot != noHashSlot && t.failure == "" {
		if t.hashSlot == noHashSlot {
			t.hashSlot = hashSlot
		} else if t.hashSlot != hashSlot {
			t.doom(crossHashSlot)
		}
	}
	if t.failure == "" {
		t.queue, t.bytes = append(t.queue, q), t.bytes+size+len(q.reply)
	}
	c.reply().simple("QUEUED")
}

// parseForOneHashSlot parses a command whose keys must all have the hash slot that it returns.
func (c *call) parseForOneHashSlot(cmd *command) int {
	args := c.rest
	c.parse(cmd)
	if cmd.traits&keyless != 0 {
		return noHashSlot
	}
	hashSlot := keyspace.HashSlot(args[0])
	for i := 0; i < len(c.op.Keys); i += cmd.keyStep() {
		if keyspace.HashSlot(c.op.Keys[i]) != hashSlot {
			c.fail(crossHashSlot)
		}
	}
	return hashSlot
}

func (c *Conn) exec(cmd *command, call *call) outcome {
	result := answered
	switch t := c.transaction; {
	case t == nil:
		call.fail("ERR EXEC without MULTI")
		return answered
	case call.more():
		call.fail("EXECABORT the transaction was discarded, because EXEC takes no arguments")
	case t.failure != "":
		call.fail(t.failure)
	case c.watches.missing > 0:
		c.reply().nullArray()
	default:
		result = c.submitTransaction(cmd, call)
	}
	if result != postponed {
		c.transaction, c.watches = nil, watches{}
	}
	return result
}

func (c *Conn) submitTransaction(exec *command, call *call) outcome {
	s, t, guard := c.service, c.transaction, c.watches.guard()
	t.guarded = len(guard.Keys) > 0
	weight := t.weigh(s, &guard)
	switch {
	case weight == 0:
		e := c.reply()
		e.array(len(t.queue))
		t.sendReady(e)
		return answered
	case weight > maxTransactionWeight:
		call.fail("EXECABORT " + tooHeavy)
		return answered
	case !c.affords(weight):
		c.wanted = weight
		return postponed
	}

	// If one write has no room, none is performed: each gets OOM, or its ID's first reply.
	perform, writes := true, 0
	for _, q := range t.queue {
		if q.call != nil && q.call.op.Kind.Writes() {
			perform, writes = perform && s.mayPerform(&q.call.op), writes+1
		}
	}
	b := c.fill()
	c.charge(b, weight)
	before := b.request.Len()
	if t.guarded {
		if perform {
			guard.Limit = writes
		}
		b.request.Add(&guard)
	}
	for i := range t.queue {
		if q := &t.queue[i]; q.call != nil {
			q.asked, q.call = b.add(q.asked.command, q.call, perform), nil
		}
	}
	if t.hashSlot == noHashSlot {
		t.hashSlot = s.ownHashSlot()
	}
	b.await(asked{command: exec, transaction: t, ops: int32(b.request.Len() - before), writes: writes > 0}, t.hashSlot)
	return passedOn
}

// weigh returns zero if the transaction has nothing for the voter. A record
// counts at the size that the commands before may have given it.
func (t *transaction) weigh(s *Service, guard *session.Op) (weight int) {
	if t.guarded {
		weight = guard.Weight(s.recordBytes)
	}
	grown := map[string]int{}
	recordBytes := func(key []byte) int { return min(s.recordBytes(key)+grown[string(key)], session.MaxRecord) }
	for _, q := range t.queue {
		if q.call != nil && weight <= maxTransactionWeight {
			weight += q.call.weight(recordBytes)
			q.call.op.Growth(func(key []byte, bytes int) { grown[string(key)] += bytes })
		}
	}
	return weight
}

// answer adds the result of the transaction's next op to EXEC's reply, whose progress is p.
func (t *transaction) answer(e encoder, res *session.Result, p *progress) {
	if p.answered == 0 {
		if t.guarded && res.Status != session.OK {
			e.nullArray()
			p.givenUp = true
			return
		}
		e.array(len(t.queue))
		if t.sendReady(e); t.guarded {
			return
		}
	}
	if t.queue[t.replied].asked.answer(e, res, &t.progress) {
		t.replied++
		t.sendReady(e)
	}
}

// sendReady passes on replies up to the next command that awaits the voter.
func (t *transaction) sendReady(e encoder) {
	for ; t.replied < len(t.queue) && t.queue[t.replied].reply != nil; t.replied++ {
		e.raw(t.queue[t.replied].reply)
	}
}
