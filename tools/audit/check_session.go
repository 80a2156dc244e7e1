package main

import (
	"cmp"
	"slices"
	"sort"
	"time"
)

// The checker needs little search. Nearly every write is resent until its outcome is known (check_doubts.go has the
// rest), and a success has a version, so a session's writes can only have happened in one order. That gives the states
// that it went through, and for each a window in which it began. A read names its state, and
// narrows the windows on either side. A window that closes is a breach of linearizability.
//
// A null or a failed condition names no state. Each must fit one that could have been current at
// the time, and check_order.go then requires one order in which they all fit together.

// A state is what a session was between two changes.
type state struct {
	began   span // at some instant of which it began
	cause   *op  // the write that made it; nil for the start, and for an expiry
	present bool
	stamp
	value, owner int32
	ttl          int32
	deadline     time.Duration // the soonest that it may expire
	lastRead     time.Duration // when the last read that found it was sent
}

// shows reports whether a read found just this state.
func (s *state) shows(o *op) bool {
	ttlFits := s.ttl == 0 && o.ttl == -1 || s.ttl > 0 && 0 <= o.ttl && o.ttl <= s.ttl
	return s.present && s.stamp == o.got && s.value == o.value && s.owner == o.owner && ttlFits
}

// verdict returns what a command must get in this state.
func (s *state) verdict(o *op) outcome {
	switch {
	case o.verb == create && s.present:
		return exists
	case o.verb == create:
		return done
	case !s.present:
		return absent
	case o.verb != get && o.quoted.fence != s.fence:
		return fenced
	case o.quoted.version != 0 && o.quoted.version != s.version:
		return conflict
	}
	return done
}

// after returns the state that a successful write leaves.
func (s state) after(o *op) state {
	if o.verb == create {
		s = state{}
	}
	s.began, s.cause, s.present, s.stamp = o.span, o, o.verb != remove, o.got
	if o.value != 0 {
		s.value = o.value
	}
	if o.verb == create || o.verb == handover {
		s.owner = o.owner
	}
	if o.ttl != 0 {
		s.ttl, s.deadline = o.ttl, o.from+time.Duration(o.ttl)*time.Millisecond
	}
	return s
}

// A timeline is the states of one session.
type timeline struct {
	scope
	states    []state
	byVersion map[int64]int
	// told has the versions whose expiry was an event. If drained, no other has expired.
	told    map[int64]bool
	drained bool
	doubts  []*op
	// rivals are the other states that a version may have had, had other doubts taken effect before it.
	rivals map[int64][]*guess
}

func checkSession(l scope, ops []op, events []event, drained bool) {
	t := &timeline{scope: l, states: []state{{}}, byVersion: map[int64]int{}, told: map[int64]bool{}, drained: drained, rivals: map[int64][]*guess{}}
	for _, e := range events {
		t.told[e.version] = true
	}
	var writes, reads, others, restored []*op
	for i := range ops {
		o := &ops[i]
		if o.reworded && !l.judge(certain, o.outcome != rejectedID, "%v was turned away, yet its ID had been used", o) {
			return // the run has failed, and the record lacks the value that was written
		}
		l.judge(answered, o.outcome != rejectedID, "%v was refused", o)
		switch {
		case o.outcome == undecided || o.outcome == rejectedID:
			if o.doubted { // or else every attempt was turned away, so it must leave no trace
				t.doubts = append(t.doubts, o)
			}
		case o.restored:
			restored = append(restored, o)
		case o.outcome != done:
			others = append(others, o)
		case o.verb == get:
			reads = append(reads, o)
		default:
			writes = append(writes, o)
		}
	}
	slices.SortFunc(writes, func(a, b *op) int { return cmp.Compare(a.got.version, b.got.version) })
	seen := sightings(writes, reads, events)
	t.checkOrder(seen, others)
	if doubts := len(t.doubts); doubts > 0 {
		all := t.resolve(seen)
		l.add(l.Counts, "writes left in doubt", doubts)
		l.add(l.Counts, "writes left in doubt, and seen to take effect", len(all)-len(writes))
		writes = all
	}
	t.replay(writes)
	for _, o := range reads {
		t.placeRead(o)
	}
	t.closeWindows()
	for _, o := range others {
		t.fit(o)
	}
	for _, o := range restored {
		t.fitBackup(o)
	}
	t.checkPipelines(slices.Concat(writes, reads))
	t.checkEvents(events)
}

// replay runs the successful writes in the order of their versions.
func (t *timeline) replay(writes []*op) {
	var highest stamp
	latest := &op{} // of the writes so far, the last to be sent
	for _, o := range writes {
		if o.verb == create {
			t.mayExpire()
		}
		s := t.states[len(t.states)-1]
		t.judge(saved, s.verdict(o) == done, "%v succeeded, which it cannot have after %v", o, s.cause)
		grown := o.got.fence == o.quoted.fence
		if o.verb == create || o.verb == handover {
			grown = o.got.fence > highest.fence || o.doubted && o.got.fence == unseen
		}
		grown = grown && (o.got.version > highest.version || o.doubted && o.got.version == unseen)
		t.judge(growth, grown && o.to >= latest.from, "%v came after %v and %v", o, s.cause, latest)
		if highest = (stamp{max(highest.version, o.got.version), max(highest.fence, o.got.fence)}); o.from > latest.from {
			latest = o
		}
		t.byVersion[o.got.version] = len(t.states)
		t.states = append(t.states, s.after(o))
	}
	t.mayExpire()
	t.states = append(t.states, state{began: span{forever, forever}})
}

// mayExpire adds an expiry, at a time unknown, if the last state has a TTL.
func (t *timeline) mayExpire() {
	if s := t.states[len(t.states)-1]; s.present && s.ttl > 0 {
		t.states = append(t.states, state{began: span{0, forever}, deadline: s.deadline})
	}
}

func blame(o *op) rule {
	if o.readBack {
		return saved
	}
	return linear
}

func (t *timeline) placeRead(o *op) {
	at := t.byVersion[o.got.version]
	s, next := &t.states[at], &t.states[at+1]
	if t.judge(blame(o), s.shows(o) && (next.cause == nil || o.from <= next.cause.to), "%v is not what %v left, or came after %v", o, s.cause, next.cause) {
		s.began.to, next.began.from, s.lastRead = min(s.began.to, o.to), max(next.began.from, o.from), max(s.lastRead, o.from)
	}
}

// closeWindows makes each state begin no sooner than the one before, and no later than the next.
func (t *timeline) closeWindows() {
	for i := 1; i < len(t.states); i++ {
		s := &t.states[i]
		s.began.from = max(s.began.from, t.states[i-1].began.from)
		t.judge(linear, s.began.from <= s.began.to, "%v must have taken effect after %v, but was seen by %v", s.cause, s.began.from, s.began.to)
	}
	for i := len(t.states) - 2; i > 0; i-- {
		s := &t.states[i]
		if s.began.to = min(s.began.to, t.states[i+1].began.to); s.cause == nil {
			t.judge(notEarly, s.deadline <= s.began.to, "%v was due at %v, but gone by %v", t.states[i-1].cause, s.deadline, s.began.to)
		}
	}
}

// fit finds a state in which a null or a failed condition was the right answer.
func (t *timeline) fit(o *op) {
	first := sort.Search(len(t.states)-1, func(i int) bool { return t.states[i+1].began.to >= o.from })
	fits, early := false, false
	for i := first; !fits && t.states[i].began.from <= o.to; i++ {
		if s := &t.states[i]; s.verdict(o) == o.outcome {
			fits = s.cause != nil || s.deadline <= o.to
			early = !fits
		}
	}
	for i := first; !fits && t.states[i].began.from <= o.to; i++ {
		fits = slices.ContainsFunc(t.detours(i, o.to), func(s state) bool { return s.verdict(o) == o.outcome })
	}
	if early && !fits {
		t.judge(notEarly, false, "%v came before the deadline of %v", o, t.states[first].cause)
	} else {
		t.judge(blame(o), fits, "%v fits no state since %v", o, t.states[first].cause)
	}
}

// fitBackup requires a restored session to be as it was at some instant of the backup,
// but with a version and a fence that it has never had.
func (t *timeline) fitBackup(o *op) {
	fits, fresh := false, true
	same := func(s state) bool {
		return s.present == (o.outcome == done) && (!s.present || s.value == o.value && s.owner == o.owner)
	}
	for i, s := range t.states[:len(t.states)-1] {
		fits = fits || o.overlaps(span{s.began.from, t.states[i+1].began.to}) && (same(s) || slices.ContainsFunc(t.detours(i, o.to), same))
		fresh = fresh && (o.outcome != done || o.got.version > s.version && o.got.fence > s.fence)
	}
	t.judge(backedUp, fits, "%v is no state that the session had during the backup", o)
	t.judge(growth, fresh, "%v was restored with an old version or fence", o)
}

// checkPipelines requires one connection's commands to meet the versions in order. It leaves out
// writes that an earlier connection may have carried.
func (t *timeline) checkPipelines(ops []*op) {
	ops = slices.DeleteFunc(ops, func(o *op) bool { return o.doubted || o.place == place{} })
	slices.SortFunc(ops, func(a, b *op) int {
		return cmp.Or(cmp.Compare(a.place.conn, b.place.conn), cmp.Compare(a.place.command, b.place.command))
	})
	for i := 1; i < len(ops); i++ {
		if a, b := ops[i-1], ops[i]; a.place.conn == b.place.conn && b.sent < a.to {
			t.judge(inOrder, a.got.version < b.got.version || a.got.version == b.got.version && b.verb == get, "%v overtook %v", b, a)
		}
	}
}

// checkEvents requires an event for every expiry, and an expiry for every event.
func (t *timeline) checkEvents(events []event) {
	for _, e := range events {
		at := t.byVersion[e.version]
		s, next := t.states[at], t.states[at+1]
		if t.judge(reported, s.present && s.ttl > 0 && next.cause == nil && s.value == e.value, "event %v is no expiry of %v", e, s.cause) {
			t.judge(notEarly, s.deadline <= e.at, "%v was due at %v, but reported at %v", s.cause, s.deadline, e.at)
		}
	}
	for i := 1; t.drained && i < len(t.states)-1; i++ {
		if before := t.states[i-1]; t.states[i].cause == nil {
			t.judge(reported, t.told[before.version], "no event followed %v", before.cause)
		}
	}
}
