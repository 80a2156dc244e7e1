package sim

import (
	"fmt"
	"math"
	"slices"
	"time"

	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
	"example.com/muster/internal/store/writeid"
)

const (
	owners  = 3
	keys    = 3
	timeout = 1500 * ms
)

// clients is the load. Partitions do not apply to it, so a client can always
// reach a leader that has been cut off.
type clients struct {
	// think is the longest that a client waits between calls.
	think time.Duration
	// ttls is the share of writes that set an expiry. While any session has
	// one, most reads ride on entries, so some runs need none.
	ttls float64
	// named is the share of writes with a fence that name an owner too.
	named float64
	// ballast is the size of the large values that addBallast has saved.
	ballast int64
	// idleUntil stops new calls.
	idleUntil time.Duration
	// leader is where clients that have just been served went.
	leader *Process

	calls [keys][]*Call
	// latest is the newest answer on each key, from which owners take fences.
	latest [keys]Call
	// open counts writes that have been neither answered nor refused for certain.
	open    int
	counter counter
	feed    feed
	lives   lives
	// carrier is the rival that is known to carry the alias, or whose heir is. releases counts its changes to nil.
	carrier     []byte
	releases    int
	passAliases bool
	// searched has the sessions of searches.go, if the run has searches.
	searched []*searchedSession
	// excused is set once some group may have lost writes, beyond the limits of the promises.
	excused bool
	// afterLoss is set once a plan has given up entries. The owners' histories and the counter are then judged without
	// those (descent.go). The other clients remember too much of what was lost.
	afterLoss bool
}

// clientsRequire checks a promise about what clients see.
func (w *World) clientsRequire(kept bool, check, format string, args ...any) {
	if !kept && !w.clients.excused && !w.clients.afterLoss {
		w.Fail(check, format, args...)
	}
}

// requireAcrossLosses is for a check of one key that allows for what plans have given up.
func (w *World) requireAcrossLosses(key []byte, kept bool, check, format string, args ...any) {
	if !kept && w.judges(key) {
		w.Fail(check, format, args...)
	}
}

// A Reply is a result or a refusal. A lost connection is a refusal of kind Unknown.
type Reply struct {
	session.Result
	Refusal *voter.Refusal
	origin
}

// An origin is the entry that a result reflects.
type origin struct {
	group *World
	at    witness.Position
}

// StartLoad starts the clients, and a watcher of every process's readiness.
func (w *World) StartLoad(think time.Duration) {
	w.clients.think, w.clients.ttls, w.clients.leader = think, pick(w.rng, 0, 0.3), w.processes[0]
	if w.fleet != nil {
		w.fleet.startListeners()
	} else {
		w.Do(session.Op{Kind: session.Subscribe, Key: consumer})
	}
	for range owners {
		w.own()
	}
	for _, key := range rivalKeys {
		w.rival(key)
	}
	w.sweep()
	if w.clients.passAliases {
		w.watchAlias()
	}
	if w.fleet == nil {
		w.consume()
	}
	w.startSearches()
	if w.clients.lives.wanted {
		w.startEvents()
	}
	w.repeat(w.read, 1)
	w.repeat(w.count, 6)
	for _, group := range w.groups() {
		group.watchReadiness()
	}
}

// groups returns the groups that this world's clients use.
func (w *World) groups() []*World {
	if w.fleet != nil {
		return w.fleet.Groups
	}
	return []*World{w}
}

// Idle stops new calls for a while.
func (w *World) Idle(d time.Duration) { w.clients.idleUntil = w.now + d }

// think calls next after a client's pause, of up to so many times the usual.
func (w *World) think(pauses time.Duration, next func()) {
	w.After(w.rng.upTo(pauses*w.clients.think), func() {
		if w.now < w.clients.idleUntil {
			w.think(pauses, next)
		} else {
			next()
		}
	})
}

func (w *World) repeat(call func(), pauses time.Duration) {
	w.think(pauses, func() {
		call()
		w.repeat(call, pauses)
	})
}

// Send submits one op to a process, and calls then once, within a time limit.
// The ops of a restore are sent as the operator's.
func (w *World) Send(p *Process, op *session.Op, limit time.Duration, then func(Reply)) {
	c := &connection{process: p, then: then, revokes: op.Kind == session.Revoke}
	if op.Kind.Writes() {
		c.id = op.ID
	}
	request := &voter.Request{Client: c, ForRestore: slices.Contains([]session.Kind{session.Load, session.Open, session.Stage, session.RaiseHorizon}, op.Kind)}
	request.BringsParcel = op.Kind == session.Stage
	request.Add(op)
	if w.fleet != nil && isKeyed(op) {
		request.Look, c.checkOwner = w.fleet.watchOwner(p, op)
	}
	if p.up() && w.fleet != nil && w.fleet.misrouted(p, op) {
		w.After(ms, func() { c.end(Reply{Refusal: notServed}) })
	} else if p.up() {
		p.input(func(now time.Duration) {
			c.arrived = p.world.referee.nextMoment()
			p.voter.Submit(now, request)
		})
		w.After(limit, func() { c.end(Reply{Refusal: &voter.Refusal{Kind: voter.Unknown, Reason: "timed out"}}) })
	} else {
		w.After(ms, func() { c.end(Reply{Refusal: &voter.Refusal{Kind: voter.Down, Reason: "connection refused"}}) })
	}
}

// connection is the voter.Client of one request.
type connection struct {
	process *Process
	id      []byte
	revokes bool
	arrived moment
	reply   Reply
	done    bool
	then    func(Reply)
	// checkOwner, if set, is called when the group answers for the op's key.
	checkOwner func()
}

var notServed = &voter.Refusal{Kind: voter.Moved, Reason: "the hash slot is not served here"}

func (c *connection) Answer(result *session.Result) {
	version := result.Version
	if c.revokes && c.process.world.fleet != nil {
		version = 0 // it echoes a token that another group may have given out
	}
	c.process.world.referee.answers(c.process, c.arrived, c.process.position(), version)
	if c.checkOwner != nil && result.Status != session.NotServed && !c.process.dead {
		c.checkOwner()
	}
	c.reply.Result, c.reply.Session, c.reply.Page = *result, cloneSession(result.Session), nil
	c.reply.Elements, c.reply.origin = nil, origin{c.process.world, c.process.position()}
	for _, element := range result.Elements {
		c.reply.Elements = append(c.reply.Elements, slices.Clone(element))
	}
	for _, s := range result.Page {
		c.reply.Page = append(c.reply.Page, cloneSession(s))
	}
}

func (c *connection) Done(_ *voter.Request, refusal *voter.Refusal) {
	p, w := c.process, c.process.world
	if p.dead {
		return
	}
	if c.done {
		w.Fail("answered-twice", "%v ended one request twice", p)
	}
	if c.reply.Status == session.NotServed {
		refusal = notServed
	}
	c.done, c.reply.Refusal = true, refusal
	p.recordReply(&c.reply)
	w.After(w.latency(), func() {
		if refusal == nil && len(c.id) > 0 {
			w.referee.require(w.referee.saved(c.id), "unsaved-answer", "%v answered write %s, which no committed entry holds", p, c.id)
		}
		c.end(c.reply)
	})
}

func (c *connection) end(reply Reply) {
	if then := c.then; then != nil {
		c.then = nil
		then(reply)
	}
}

func cloneSession(s session.Session) session.Session {
	s.Key, s.Value, s.Owner, s.Labels = slices.Clone(s.Key), slices.Clone(s.Value), slices.Clone(s.Owner), slices.Clone(s.Labels)
	return s
}

// sendUntilAnswered sends an op to one process after another until it has a result. A
// client that has been told "not applied" every time may also walk away, and
// then gets that refusal.
func (w *World) sendUntilAnswered(op *session.Op, mayGiveUp bool, then func(Reply)) {
	w.sendUntil(math.MaxInt64, op, mayGiveUp, then)
}

// sendUntil also gives up at a deadline. Its refusal is then Unknown, unless it may give up anyway.
func (w *World) sendUntil(deadline time.Duration, op *session.Op, mayGiveUp bool, then func(Reply)) {
	asked := w.clients.leader
	if w.fleet != nil {
		asked = w.fleet.route(op)
	}
	w.Send(asked, op, timeout, func(reply Reply) {
		if reply.Refusal == nil {
			w.clients.leader = asked
			then(reply)
			return
		}
		w.tally["client: "+refusalNames[reply.Refusal.Kind]]++
		mayGiveUp = mayGiveUp && reply.Refusal.Kind != voter.Unknown
		if mayGiveUp && (w.rng.chance(0.2) || w.now > deadline) {
			then(reply)
			return
		}
		if w.now > deadline {
			then(Reply{Refusal: &voter.Refusal{Kind: voter.Unknown}})
			return
		}
		if w.clients.leader == asked && len(w.processes) > 0 {
			if w.clients.leader = w.atClientAddr(reply.Refusal.Leader); w.clients.leader == nil {
				w.clients.leader = pick(w.rng, w.processes...)
			}
		}
		w.After(w.rng.span(20*ms, 500*ms), func() { w.sendUntil(deadline, op, mayGiveUp, then) })
	})
}

var refusalNames = [...]string{voter.Moved: "MOVED", voter.TryAgain: "TRYAGAIN", voter.Down: "CLUSTERDOWN", voter.Unknown: "UNKNOWN, or no reply"}

// Do performs an op outside the recorded history, and runs until it has the result.
func (w *World) Do(op session.Op) session.Result { return w.do(op).Result }

func (w *World) do(op session.Op) (result Reply) {
	answered := false
	w.sendUntilAnswered(&op, false, func(reply Reply) { result, answered = reply, true })
	w.Await(fmt.Sprintf("an op of kind %d on %q is answered", op.Kind, op.Key), func() bool { return answered })
	return result
}

// AwaitWrite runs until a write that begins now has been saved.
func (w *World) AwaitWrite() {
	w.Do(session.Op{Kind: session.Set, Key: []byte("beacon"), ID: w.newID()})
}

func (w *World) newID() []byte { return fmt.Appendf(nil, "%d-<%d>", w.birth(), w.newName()) }

// birth is that of an ID which is made now. The clients' clocks are right.
func (w *World) birth() writeid.Birth { return writeid.BirthAt(epoch.Add(w.now)) }

// drainClients waits for every write to have its answer, and then reads everything back.
func (w *World) drainClients() {
	w.Idle(time.Hour)
	w.Await("every write is answered", func() bool { return w.clients.open == 0 })
	for key := range keys {
		w.balance(key)
	}
	w.balanceLives()
	w.checkCount(w.clients.counter.seen, 0, new(w.do(session.Op{Kind: session.Get, Key: counterKey})))
}
