package oracle

import (
	"time"

	"github.com/zeebo/xxh3"

	"example.com/muster/internal/store/cacheline"
)

// position orders the states of one key: 2v is the session at version v, and 2v+1 its absence
// some time after version v. Zero means that nothing is known yet.
type position uint64

func at(version uint64) position   { return position(2 * version) }
func (p position) version() uint64 { return uint64(p / 2) }
func (p position) absent() bool    { return p%2 == 1 }

// state is a key as the last write up to some position left it.
type state struct {
	position     position
	stamp, fence uint64
	owner        Owner
	life         uint64
}

// history is all that is remembered of a key.
type history struct {
	newest state    // no operation that begins from now on may see anything older
	ended  position // the latest absence that a saved delete or create proves
	// intact is of the last value that was saved for the key, or was found to be intact. Making one again costs thirty times as much.
	intact Digest

	// Writes that may yet turn out to have been saved. One given up in doubt counts for good.
	openFences  int32 // creates and handovers
	openDeletes int32

	// While mortal, the session may vanish at any time from deadline on. That lasts until a create
	// gives a fence above mortalFence.
	mortal      bool
	mortalFence uint64
	deadline    time.Duration
}

// Config describes the keys of an oracle. Nobody else may write to them.
type Config struct {
	Keys       int
	Identity   func(key int) uint64 // differs among all the keys in the store
	FirstStamp uint64               // above the stamps of all earlier runs on these keys
	TTL        time.Duration        // what an Expire asks for
	Aliases    bool                 // whether a create gives its session some
	Empty      bool                 // the store is known to have none of the keys
}

// Oracle follows the operations on a set of keys. It is not safe for concurrent use: the order
// of its calls is its clock, so call Begin before sending and Finish after receiving.
// The first operation on each key must be a read, whose answer is taken on trust if intact,
// unless the store is known to be empty.
type Oracle struct {
	config Config
	keys   []history

	// ring holds the operations from the oldest that was unfinished when the oldest now unfinished
	// began. Any write that a read may rightly return is there, in that read's Op.before, or in
	// doubtful.
	ring         []Op
	oldest, next Ticket
	doubtful     map[uint64]*Op // writes given up with no outcome, by stamp
}

// New returns an oracle that knows nothing yet about its keys.
func New(config Config) *Oracle {
	o := &Oracle{
		config:   config,
		keys:     make([]history, config.Keys),
		ring:     make([]Op, 64),
		doubtful: map[uint64]*Op{},
	}
	for key := range o.keys {
		if config.Empty {
			o.keys[key].newest.position = at(0) + 1
		}
	}
	return o
}

// Op returns an unfinished operation. Every *Op is valid until the next Begin or Repeat.
func (o *Oracle) Op(t Ticket) *Op { return &o.ring[int(t)&(len(o.ring)-1)] }

// Span is how many operations have begun since the oldest unfinished one, itself included.
func (o *Oracle) Span() int { return int(o.next - o.oldest) }

// Oldest returns the oldest unfinished operation. Span must not be 0.
func (o *Oracle) Oldest() *Op { return o.Op(o.oldest) }

// Absent reports whether the key had no session when last seen.
func (o *Oracle) Absent(key int) bool { return o.keys[key].newest.position.absent() }

// Mortal reports whether the key's session may expire, or has. Such a key takes no second Expire.
func (o *Oracle) Mortal(key int) bool { return o.keys[key].mortal }

// Doomed reports whether a session whose Expire has just been saved can end in no other way.
func (o *Oracle) Doomed(key int) bool { return o.keys[key].openDeletes == 0 }

// Begin starts an operation, with the newest fence known for its key.
func (o *Oracle) Begin(kind Kind, key int, now time.Duration) *Op {
	h := &o.keys[key]
	op := o.push(Op{
		Kind: kind, Key: key, Stamp: o.config.FirstStamp + uint64(o.next),
		Fence: h.newest.fence, Owner: h.newest.owner, Life: h.newest.life, before: h.newest, Expected: h.intact,
	})
	h.count(kind, +1)
	switch kind {
	case Create:
		op.Owner = 0
		if o.config.Aliases {
			op.Life = op.Stamp
		}
	case Handover:
		op.Owner = (op.Owner + 1) % Owners
	case Expire:
		// The store's clock may tick a little faster than ours.
		h.mortal, h.mortalFence, h.deadline = true, op.Fence, now+o.config.TTL-o.config.TTL/1000
	}
	return op
}

// Made takes the value of a write, as AppendValue or AppendContext has made it.
func (o *Oracle) Made(write *Op, value []byte) {
	write.Expected = Digest{xxh3.Hash(value), write.Stamp}
}

// isIntact judges the value that a read has found, and returns the stamp that it claims.
func (o *Oracle) isIntact(read *Op, a *Answer) (stamp uint64, intact bool) {
	if a.AsExpected {
		return read.Expected.stamp, true
	}
	h, seen := &o.keys[read.Key], Digest{xxh3.Hash(a.Value), StampOf(a.Value)}
	if seen == h.intact {
		return seen.stamp, true
	}
	if write := o.write(seen.stamp); write != nil && write.Key == read.Key && write.Expected == seen {
		return seen.stamp, true
	}
	intact = Intact(a.Value, o.config.Identity(read.Key))
	if intact {
		h.intact = seen
	}
	return seen.stamp, intact
}

// Warm brings what is known of some keys into the cache. Their misses then overlap.
func (o *Oracle) Warm(keys []int) {
	for _, key := range keys {
		cacheline.Prefetch(&o.keys[key])
	}
}

// Expect is Warm for the operations and keys of some answers that are about to be judged.
func (o *Oracle) Expect(answers []Answer) {
	for i := range answers {
		cacheline.Prefetch(o.Op(answers[i].Ticket))
	}
	for i := range answers {
		cacheline.Prefetch(&o.keys[o.Op(answers[i].Ticket).Key])
	}
}

// Repeat starts a second sending of a write that has just been given a final answer.
func (o *Oracle) Repeat(write *Op) *Op {
	op := o.push(*write)
	op.Repeat, op.finished = true, false
	return op
}

// Finish ends an operation with its last answer, final or not. It returns a *Violation if no
// correct store could have given that answer.
func (o *Oracle) Finish(a *Answer, now time.Duration) error {
	op := o.Op(a.Ticket)
	err := o.judge(op, a, now)
	op.finished = true
	if a.Outcome == Saved && !op.Repeat {
		o.keys[op.Key].intact = op.Expected
	}
	for o.oldest < o.next && o.Op(o.oldest).finished {
		o.oldest++
	}
	return err
}

func (o *Oracle) push(op Op) *Op {
	if kept := o.firstKept(); int(o.next-kept) == len(o.ring) {
		old := o.ring
		o.ring = make([]Op, 2*len(old))
		for _, op := range old {
			*o.Op(op.Ticket) = op
		}
	}
	op.Ticket, op.oldest = o.next, o.oldest
	o.next++
	slot := o.Op(op.Ticket)
	*slot = op
	cacheline.Prefetch(o.Op(o.next + 1))
	return slot
}

func (o *Oracle) firstKept() Ticket {
	if o.oldest == o.next {
		return o.next
	}
	return o.Op(o.oldest).oldest
}

// write returns the write with this stamp, if a read in flight could still return its value.
func (o *Oracle) write(stamp uint64) *Op {
	if op := o.doubtful[stamp]; op != nil {
		return op
	}
	if t := Ticket(stamp - o.config.FirstStamp); o.firstKept() <= t && t < o.next && !o.Op(t).Repeat {
		return o.Op(t)
	}
	return nil
}

func (h *history) count(kind Kind, by int32) {
	switch kind {
	case Create, Handover:
		h.openFences += by
	case Delete:
		h.openDeletes += by
	}
}
