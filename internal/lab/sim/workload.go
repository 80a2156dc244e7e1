package sim

import (
	"cmp"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/session"
)

func keyName(key int) []byte { return []byte{'k', byte('0' + key)} }

// noise returns a value that takes as much room on disks and links as it does in memory.
func (w *World) noise(size int) []byte {
	w.noises++
	value, seed := make([]byte, size), [32]byte{}
	binary.LittleEndian.PutUint64(seed[:], w.noises)
	_, _ = rand.NewChaCha8(seed).Read(value)
	return value
}

// addBallast gives snapshots more chunks than a transfer sends at once. It makes a run many times slower.
func (w *World) addBallast() {
	for range 6 {
		w.Do(session.Op{Kind: session.Set, Key: w.newID(), Value: w.noise(256 << 10)})
		w.clients.ballast += 256 << 10
	}
	w.tally["run: seeds with large snapshots"]++
}

// own is a network function: it writes one session after another, repeating each
// write under its ID. A write that was refused for certain leaves the history,
// so if it takes effect all the same, nothing explains what is read.
func (w *World) own() {
	w.think(2, func() { w.write(w.rng.IntN(keys), true) })
}

// write is one step of own. Like a real client, it stops repeating a write before the ID can be forgotten.
// It then makes another to that key, which must be answered, so that giving up hides no outage.
func (w *World) write(key int, mayBeRefused bool) {
	c := &w.clients
	call := &Call{Op: w.nextWrite(key), began: w.now}
	c.calls[key] = append(c.calls[key], call)
	c.open++
	deadline := w.now + cmp.Or(w.IDWindow, session.DefaultIDWindow)*9/10
	w.sendUntil(deadline, &call.Op, mayBeRefused, func(reply Reply) {
		c.open--
		if reply.Refusal != nil && reply.Refusal.Kind == voter.Unknown {
			call.ended = w.now
			w.write(key, false)
			return
		}
		if reply.Refusal != nil {
			c.calls[key] = slices.DeleteFunc(c.calls[key], func(other *Call) bool { return other == call })
		} else {
			w.answer(key, call, &reply)
			w.tally["client: writes answered"]++
			if w.rng.chance(0.05) {
				w.After(w.rng.upTo(5*second), func() { w.resend(call) })
			}
		}
		w.own()
	})
}

func (w *World) nextWrite(key int) session.Op {
	id, latest := w.newID(), &w.clients.latest[key]
	op := session.Op{Kind: session.Create, Key: keyName(key), ID: id, Value: id, Owner: id}
	if w.rng.chance(w.clients.ttls) {
		op.TTL = ms + w.rng.span(100*ms, second, 5*second)
	}
	if latest.Fence == 0 || w.rng.chance(0.1) {
		return op
	}
	op.Kind, op.Fence = pick(w.rng, session.Update, session.Update, session.Update, session.Handover, session.Touch, session.Delete), latest.Fence
	if op.Kind == session.Touch && op.TTL == 0 {
		op.Kind = session.Update
	} else if op.Kind != session.Touch && w.rng.chance(0.3) {
		op.IfVersion = latest.Version
	}
	if w.clients.named > 0 && w.rng.chance(w.clients.named) {
		op.IfOwner = w.recentOwner(key)
	}
	return op
}

// recentOwner returns one of the last two owners that writes have tried to give a key.
func (w *World) recentOwner(key int) []byte {
	var names [][]byte
	for _, call := range slices.Backward(w.clients.calls[key]) {
		if len(names) < 2 && (call.Op.Kind == session.Handover || call.Op.Kind == session.Create && call.Status != session.Exists) {
			names = append(names, call.Op.Owner)
		}
	}
	if len(names) == 0 {
		return nil
	}
	return pick(w.rng, names...)
}

// resend repeats a write long after it was answered, and expects the same answer.
func (w *World) resend(call *Call) {
	p := w.clients.leader
	if w.fleet != nil {
		p = w.fleet.route(&call.Op)
	}
	w.Send(p, &call.Op, timeout, func(again Reply) {
		if again.Refusal == nil {
			w.tally["client: answered writes repeated"]++
			same := again.Status == call.Status && again.Version == call.Version && again.Fence == call.Fence
			w.clientsRequire(same, "repeated-id", "%v, and when repeated, status %d version %d", call, again.Status, again.Version)
		}
	})
}

// read asks anyone who has ever led, above all one that is paused or cut off,
// and waits for as long as it takes.
func (w *World) read() {
	p := w.clients.leader
	for _, group := range w.groups() {
		for _, q := range group.processes {
			if q != p && q.leads() && len(q.inbox) < 50 && w.rng.chance(0.5) {
				p = q
				w.tally["client: reads sent to another who believes it leads"]++
			}
		}
	}
	key := w.rng.IntN(keys)
	call := &Call{Op: session.Op{Kind: session.Get, Key: keyName(key)}, began: w.now}
	w.Send(p, &call.Op, time.Minute, func(reply Reply) {
		if reply.Refusal == nil {
			w.clients.calls[key] = append(w.clients.calls[key], call)
			w.answer(key, call, &reply)
			w.tally["client: reads answered"]++
		}
	})
}

func (w *World) readBack(key int) session.Status {
	call := &Call{Op: session.Op{Kind: session.Get, Key: keyName(key)}, began: w.now}
	result := w.do(call.Op)
	w.clients.calls[key] = append(w.clients.calls[key], call)
	w.answer(key, call, &result)
	return result.Status
}

func (w *World) answer(key int, call *Call, r *Reply) {
	call.origin = r.origin
	// If the last attempt was slow to arrive, its failed condition may be that of a repeat, and says nothing of the first.
	outlived := call.Op.Kind.Writes() && w.now-call.began > cmp.Or(w.IDWindow, session.DefaultIDWindow)
	w.clientsRequire(r.Status != session.TooLate || outlived, "too-late", "%v is too late, though its ID is within the window", call)
	call.Answered, call.ended = !outlived && r.Status != session.TooLate || r.Status == session.OK, w.now
	call.Status, call.Value, call.Owner, call.Version, call.Fence, call.TTL = r.Status, string(r.Value), string(r.Owner), r.Version, r.Fence, r.TTL
	if latest := &w.clients.latest[key]; r.Status == session.NotFound {
		latest.Fence = 0
	} else if r.Version > latest.Version || r.Status == session.OK && latest.Fence == 0 {
		*latest = *call
	}
}

// checkHistory judges everything that the owners and readers saw.
func (w *World) checkHistory() {
	for key, calls := range w.clients.calls {
		if !w.judges(keyName(key)) {
			continue
		}
		for _, group := range w.groups() {
			calls = group.referee.keptCalls(calls)
		}
		if w.clients.afterLoss {
			w.tally["client: histories judged after a loss"]++
		}
		if !linearizable(calls) {
			w.Fail("not-linearizable", "no order explains the calls on %s:%s", keyName(key), describe(calls))
		}
	}
}

// counter is a plain key that clients increment with no ID, so each increment
// counts exactly as its reply says: once, never, or for UNKNOWN at most once.
type counter struct {
	seen []sighting
	// ceiling is the increments not refused for certain.
	ceiling int64
}

type sighting struct {
	n int64
	origin
}

var counterKey = []byte("counter")

// count sends a pipeline of increments and reads, spread over a few rounds,
// which must take effect in the order sent.
func (w *World) count() {
	c, p := &w.clients.counter, w.clients.leader
	if w.fleet != nil {
		p = w.fleet.route(&session.Op{Key: counterKey})
	}
	// before and after are the values that each op found and left; -1 until it is answered.
	before, after := []int64{-1, -1, -1, -1}, []int64{-1, -1, -1, -1}
	for i := range before {
		w.After(time.Duration(i)*ms+w.rng.upTo(ms), func() {
			op := session.Op{Kind: session.Get, Key: counterKey}
			if w.rng.chance(0.5) {
				op.Kind, op.Delta = session.Increment, 1
			}
			seen := c.seen
			c.ceiling += op.Delta
			w.Send(p, &op, time.Minute, func(reply Reply) {
				if reply.Refusal == nil {
					after[i] = w.checkCount(seen, op.Delta, &reply)
					before[i] = after[i] - op.Delta
					w.checkPipeline(before, after)
				} else if reply.Refusal.Kind != voter.Unknown {
					c.ceiling -= op.Delta
				}
			})
		})
	}
}

func (w *World) checkCount(before []sighting, delta int64, r *Reply) int64 {
	floor := delta
	for _, s := range before {
		era := r.at.Founding
		if s.group != r.group {
			era = s.group.referee.roster.Founding().Name()
		}
		if !s.group.referee.gaveUp(era, s.at) {
			floor = max(floor, s.n+delta)
		}
	}
	c, n := &w.clients.counter, r.N
	if len(r.Value) > 0 {
		n, _ = strconv.ParseInt(string(r.Value), 10, 64)
	}
	w.requireAcrossLosses(counterKey, floor <= n && n <= c.ceiling, "miscounted", "the counter is %d, and not from %d to %d", n, floor, c.ceiling)
	c.seen = append(c.seen, sighting{n, r.origin})
	w.tally["client: pipelined ops answered"]++
	return n
}

func (w *World) checkPipeline(before, after []int64) {
	for i := range after {
		for _, later := range before[i+1:] {
			if later >= 0 && later < after[i] {
				w.requireAcrossLosses(counterKey, false, "out-of-order", "a pipeline saw the counter go %v", after)
			}
		}
	}
}
