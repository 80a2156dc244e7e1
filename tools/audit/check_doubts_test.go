package main

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/muster/client"
)

func putInDoubt(o *op) { o.outcome, o.doubted, o.got, o.to = undecided, true, stamp{}, 0 }

func doubt(from time.Duration, o op) op {
	o.from = from * time.Millisecond
	putInDoubt(&o)
	return o
}

func TestAWriteInDoubtMayOrMayNotHaveHappened(t *testing.T) {
	for _, n := range []int{0, 1, 4, 7, 9} {
		h, l := honest(), newLedger("")
		putInDoubt(&h.ops[0][n])
		h.ops[0] = append(h.ops[0], doubt(15, op{verb: update, quoted: stamp{0, 10}, value: 77}), doubt(15, op{verb: remove, quoted: stamp{0, 20}}))
		if h.check(l); len(l.Broken) > 0 || l.Counts["writes left in doubt, and seen to take effect"] != 1 {
			t.Errorf("with write %d in doubt: %v, %v", n, l.Examples, l.Counts)
		}
	}
}

func TestASessionWithAWriteInDoubtIsStillJudged(t *testing.T) {
	read := func(at time.Duration, value int32, version int64) op {
		return op{span: during(at, at+5), verb: get, value: value, owner: 5, ttl: -1, outcome: done, got: stamp{version, 20}}
	}
	null := func(at time.Duration) op { return op{span: during(at, at+5), verb: get, outcome: absent} }
	saves := func(at time.Duration, value int32, version int64) op {
		return op{span: during(at, at+5), verb: update, quoted: stamp{0, 20}, value: value, outcome: done, got: stamp{version, 20}}
	}
	updates := doubt(500, op{verb: update, quoted: stamp{0, 20}, value: 6})
	removes := doubt(500, op{verb: remove, quoted: stamp{0, 20}})
	handsOver := doubt(500, op{verb: handover, quoted: stamp{0, 20}, value: 6, owner: 5})
	isFenced := op{span: during(600, 605), verb: update, quoted: stamp{0, 20}, value: 9, outcome: fenced}
	// Each case follows the honest history, which ends with value 5 at version 20.
	for _, c := range []struct {
		name string
		want rule
		then []op
	}{
		{"it lands long afterwards", "", []op{updates, read(600, 5, 20), saves(700, 7, 21), read(800, 6, 22)}},
		{"a delete is seen only by a null", "", []op{removes, read(550, 5, 20), null(600)}},
		{"a handover is seen only by FENCED", "", []op{handsOver, isFenced}},
		{"it is seen before it was sent", linear, []op{updates, read(450, 6, 21)}},
		{"it is seen, and then undone", linear, []op{updates, read(600, 6, 21), read(700, 5, 20)}},
		{"it is applied twice", linear, []op{updates, read(600, 6, 21), saves(700, 7, 22), read(800, 6, 23)}},
		{"it has two versions", linear, []op{updates, read(600, 6, 21), read(700, 6, 22)}},
		{"it takes a saved write's version", linear, []op{updates, saves(600, 7, 21), read(700, 6, 21)}},
		{"a saved write beside it is lost", linear, []op{updates, saves(600, 7, 21), read(700, 5, 20)}},
		{"a value that nobody wrote", linear, []op{updates, read(600, 8, 21)}},
		{"its condition had failed", linear, []op{doubt(500, op{verb: update, quoted: stamp{19, 20}, value: 6}), read(600, 6, 21)}},
		{"it had an old fence", linear, []op{doubt(500, op{verb: update, quoted: stamp{0, 12}, value: 6}), read(600, 6, 21)}},
		{"an update is no reason for a null", linear, []op{updates, null(600)}},
		{"nor for FENCED", linear, []op{updates, isFenced}},
		{"a null before the delete was sent", linear, []op{removes, null(450)}},
		{"a deleted session is read again", linear, []op{removes, null(600), read(700, 5, 20)}},
		{"a deleted session is written again", linear, []op{removes, null(600), saves(700, 7, 21)}},
		{"an old owner writes after the handover", linear, []op{handsOver, isFenced, saves(700, 7, 21)}},
		{"one delete accounts for a null, and then the session exists", linear, []op{removes, null(600), {span: during(700, 705), verb: create, value: 9, outcome: exists}}},
		{"one delete accounts for a null, and an update is seen next", linear, []op{removes, updates, null(600), read(700, 6, 21)}},
		{"a null and FENCED each need the only fence", linear, []op{removes, handsOver, null(550), isFenced}},
		{"a handover keeps the fence", growth, []op{handsOver, read(600, 6, 21)}},
	} {
		h, l := honest(), newLedger("")
		h.ops[0], h.bans = append(h.ops[0], c.then...), nil
		if h.check(l); c.want == "" && len(l.Broken) > 0 || c.want != "" && l.Broken[c.want] == 0 {
			t.Errorf("%s: want a breach of %q, got %v", c.name, c.want, l.Examples)
		}
	}
}

// simulate runs random commands on one true session, and hides the outcomes of some writes. Of those,
// some are applied at once, some later, and some never. Commands quote only stamps that a client has seen.
func simulate(rng *rand.Rand) *history {
	h := &history{drained: true}
	var s state
	var known stamp
	var clock time.Duration
	var version int64
	var late []op
	expire := func() {
		if s.present && s.ttl > 0 && s.deadline <= clock {
			h.events[0], s = append(h.events[0], event{s.version, s.value, clock}), state{}
		}
	}
	apply := func(o op) op {
		switch o.outcome = s.verdict(&o); {
		case o.outcome != done:
		case o.verb == get:
			if o.got, o.value, o.owner, o.ttl = s.stamp, s.value, s.owner, s.ttl; s.ttl == 0 {
				o.ttl = -1
			}
		default:
			version++
			if o.got = (stamp{version, s.fence}); o.verb == create || o.verb == handover {
				o.got.fence = version
			}
			s = s.after(&o)
		}
		return o
	}
	for id := range int32(200) {
		clock += 10 * time.Millisecond
		if expire(); len(late) > 0 && rng.IntN(4) == 0 {
			apply(late[0])
			late = late[1:]
		}
		o := op{span: span{clock - time.Duration(rng.Int64N(15e6)), clock + time.Duration(rng.Int64N(15e6))}, quoted: stamp{0, known.fence}}
		o.verb = []verb{get, get, get, create, create, update, update, update, handover, touch, remove}[rng.IntN(11)]
		if o.verb == create || o.verb == update || o.verb == handover {
			o.value, o.owner = id+1, id+1
		}
		if o.verb == touch || o.verb == create && rng.IntN(2) == 0 {
			o.ttl = 20 + rng.Int32N(200)
		} else if o.verb != create && o.verb != get && rng.IntN(4) == 0 {
			o.quoted.version = known.version
		}
		if o.verb != get && rng.IntN(6) == 0 {
			if fate := rng.IntN(3); fate == 0 {
				apply(o)
			} else if fate == 1 {
				late = append(late, o)
			}
			putInDoubt(&o)
		} else if o = apply(o); o.outcome == done {
			known = o.got
		}
		if h.ops[0] = append(h.ops[0], o); id == 100 {
			backup := apply(op{span: o.span, restored: true})
			backup.to, backup.got = clock, stamp{1000, 1000}
			h.ops[0] = append(h.ops[0], backup)
		}
	}
	clock += time.Second
	expire()
	h.ops[0] = append(h.ops[0], apply(op{span: span{clock, clock}, readBack: true}))
	return h
}

func TestWritesInDoubtCauseNoFalseAccusationAndHideNoLoss(t *testing.T) {
	for seed := range uint64(200) {
		h, l := simulate(rand.New(rand.NewPCG(seed, 0))), newLedger("")
		if checkSession(l.about(), h.ops[0], h.events[0], h.drained); len(l.Broken) > 0 {
			t.Fatalf("seed %d: %v", seed, l.Examples)
		}
		// The last read finds what the first did, though later writes were saved.
		ops := h.ops[0]
		stale := ops[slices.IndexFunc(ops, func(o op) bool { return o.verb == get && o.outcome == done && !o.restored })]
		stale.span, stale.readBack = ops[len(ops)-1].span, true
		if checkSession(l.about(), append(ops, stale), h.events[0], h.drained); l.Broken[saved]+l.Broken[linear] == 0 {
			t.Fatalf("seed %d: a loss was missed", seed)
		}
	}
}

func TestErrUnknownNeedsADocumentedCause(t *testing.T) {
	for _, c := range []struct {
		err          error
		contextEnded bool
		took, window time.Duration
		allowed      bool
	}{
		{client.ErrUnknown, true, time.Millisecond, idWindow, true},
		{errors.Join(client.ErrUnknown, client.ErrLost), false, time.Second, idWindow, true},
		{client.ErrUnknown, false, 90 * time.Second, idWindow, true},
		{client.ErrUnknown, false, 15 * time.Second, shortWindow, true},
		{client.ErrUnknown, false, 74 * time.Second, idWindow, false},
		{client.ErrUnknown, false, 5 * time.Second, shortWindow, false},
	} {
		if cause := causeOf(c.err, c.contextEnded, c.took, c.window); cause != "" != c.allowed {
			t.Errorf("%+v has the cause %q", c, cause)
		}
	}
}
