package resp

import (
	"bytes"
	"fmt"
	"math"
	"strconv"
	"time"

	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// A Call is one command being parsed. Its first mistake is kept, and discards
// the remaining arguments, so a parser can read them all without checking each.
type Call struct {
	tickets *tickets
	wall    func() time.Time
	alone   bool
	// Args are the arguments that have yet to be consumed.
	Args [][]byte
	// Once is the ID that the command was given with ONCE, if any.
	Once []byte
	// After has the key and the ID of the write that it must follow, if ONCE named one.
	After   [][]byte
	Op      session.Op
	labels  int
	Failure Failure
	Misused bool // the failure should be followed by the command's usage
	// ReadsFirst means that the reply is the key's value from just before the op.
	ReadsFirst bool
	// ByDate means that the op's TTL was worked out from a date.
	ByDate bool
	// Unproven, if set, is the reply to a write that may only be recalled, should its ID have no remembered reply.
	Unproven Failure
	// BadTicket is the refusal of the first token or receipt that did not verify, if any.
	BadTicket Failure
	// Unverified is set if that is a write's token, and may be a good one of another key.
	Unverified bool
	badPart    int    // which write of a SESSION.ATOMIC has it
	isPart     bool   // of a SESSION.ATOMIC
	encoded    []byte // the memory of a field of the op that is made from several words
	folded     [24]byte
}

// Reset starts on a command's arguments, and reuses the memory of the last op.
func (c *Call) Reset(args [][]byte) {
	tickets, wall, alone, keys, labels, encoded := c.tickets, c.wall, c.alone, c.Op.Keys, c.Op.Labels, c.encoded
	clear(keys)
	*c = Call{} // a literal with fields would be built elsewhere and then copied
	c.tickets, c.wall, c.alone, c.Args, c.Op.Keys, c.Op.Labels, c.encoded = tickets, wall, alone, args, keys[:0], labels[:0], encoded[:0]
}

func (c *Call) date() time.Time {
	if c.wall == nil {
		return time.Now()
	}
	return c.wall()
}

// Clone returns a new call with a copy of the arguments that are left.
func (c *Call) Clone() *Call {
	clone := &Call{tickets: c.tickets, wall: c.wall, alone: c.alone, Once: bytes.Clone(c.Once)}
	for _, word := range c.Args {
		clone.Args = append(clone.Args, bytes.Clone(word))
	}
	return clone
}

// More reports whether any argument is left.
func (c *Call) More() bool { return len(c.Args) > 0 }

// Fail records an error, unless there is one already.
func (c *Call) Fail(f Failure) {
	if c.Failure == "" {
		c.Failure, c.Args = f, nil
	}
}

// Misuse is Fail for a mistake that the command's usage will explain.
func (c *Call) Misuse(what Failure) {
	c.Misused = c.Misused || c.Failure == ""
	c.Fail("ERR " + what)
}

// Ended fails the call if any argument is left, and reports whether it is free of errors.
func (c *Call) Ended() bool {
	if c.More() {
		c.Misuse("unexpected " + Quote(c.Args[0]))
	}
	return c.Failure == ""
}

// Quote makes a client's word fit to be shown back to it.
func Quote(word []byte) Failure { return Failure(fmt.Sprintf("%+.64q", word)) }

// Upper returns a name in capitals, valid until the next call. A word that is
// too long to be a name is cut short, and still matches none.
func (c *Call) Upper(word []byte) []byte {
	name := c.folded[:copy(c.folded[:], word)]
	for i, b := range name {
		name[i] = upper(b)
	}
	return name
}

func upper(b byte) byte {
	if 'a' <= b && b <= 'z' {
		return b - 'a' + 'A'
	}
	return b
}

// Word consumes the next argument.
func (c *Call) Word() (word []byte) {
	if !c.More() {
		c.Misuse("an argument is missing")
		return nil
	}
	word, c.Args = c.Args[0], c.Args[1:]
	return word
}

// Option consumes the next argument if it is this name, in any case.
func (c *Call) Option(name string) bool {
	if !c.More() || len(c.Args[0]) != len(name) {
		return false
	}
	for i, b := range c.Args[0] {
		if upper(b) != name[i] {
			return false
		}
	}
	c.Word()
	return true
}

// Bytes consumes an argument whose length must be in a range. An error calls it what.
func (c *Call) Bytes(what string, shortest, longest int) []byte {
	word := c.Word()
	if len(word) < shortest || len(word) > longest {
		c.Fail(Failure(fmt.Sprintf("ERR %s must have %d to %d bytes, not %d", what, shortest, longest, len(word))))
	}
	return word
}

// Key consumes a key, which may be empty.
func (c *Call) Key() []byte { return c.Bytes("a key", 0, session.MaxKey) }

// anchor consumes the anchor of a command about a whole group. The group judges its digest.
func (c *Call) anchor() { c.Op.Fence = keyspace.DigestOf(c.Key()) }

// Name consumes an argument as long as a key may be, but not empty.
func (c *Call) Name(what string) []byte { return c.Bytes(what, 1, session.MaxKey) }

func (c *Call) value() []byte { return c.Bytes("a value", 0, session.MaxValue) }

// Integer consumes a number that must be in a range.
func (c *Call) Integer(what string, least, greatest int64) int64 {
	return c.integerOf(c.Word(), what, least, greatest)
}

func (c *Call) integerOf(word []byte, what string, least, greatest int64) int64 {
	n, ok := session.ParseInteger(word)
	if !ok || n < least || n > greatest {
		c.Fail(Failure(fmt.Sprintf("ERR %s must be an integer from %d to %d, not %s", what, least, greatest, Quote(word))))
		return least
	}
	return n
}

func (c *Call) positive(what string) uint64 { return uint64(c.Integer(what, 1, math.MaxInt64)) }

// fence takes zero too. No session has it, so the write gets FENCED.
func (c *Call) fence() uint64 { return uint64(c.Integer("a fence", 0, math.MaxInt64)) }

func (c *Call) cursor() uint64 {
	word := c.Word()
	n, err := strconv.ParseUint(string(word), 10, 64)
	if err != nil {
		c.Fail("ERR a cursor must be 0, or what the last page returned, not " + Quote(word))
	}
	return n
}

func (c *Call) count() int { return int(min(c.positive("COUNT"), session.MaxPage)) }

func (c *Call) ttl(unit time.Duration) time.Duration {
	return time.Duration(c.Integer("a TTL", 1, int64(session.MaxTTL/unit))) * unit
}

// sessionTTL takes milliseconds, or the -1 by which reads show no expiry.
func (c *Call) sessionTTL() time.Duration {
	if c.Option("-1") {
		return session.Forever
	}
	return c.ttl(time.Millisecond)
}

// label adds to the op's labels. It allows enough to replace all of a session's.
func (c *Call) label(l session.Label) {
	c.labels++
	if c.labels > session.MaxLabelChanges {
		c.Fail(TooManyLabels)
	}
	if c.Failure == "" {
		c.Op.Labels = c.Op.Labels.Append(l)
	}
}

func (c *Call) tag(kind session.LabelKind) {
	name := c.Name("a tag's name")
	c.label(session.Label{Kind: kind, Name: name, Value: c.Bytes("a tag's value", 0, session.MaxKey)})
}

// Parse makes the call's op.
func (c *Call) Parse(cmd *Command) {
	c.Op.Kind = cmd.Kind
	cmd.parse(c, &c.Op)
	c.Ended()
	if c.ReadsFirst {
		c.Op.Flags |= session.OfType
	}
	if op := &c.Op; c.Once != nil && op.Kind.Writes() && len(op.ID) == 0 {
		op.ID = c.Once
		if cmd.Traits&(AllKeys|KeysAndValues) != 0 && len(op.Keys) > 0 {
			op.Key = op.Keys[0]
		}
		if c.After != nil {
			op.SetAfter(c.After[0], c.After[1])
		}
	} else if c.After != nil {
		c.Fail("ERR AFTER is for a write that has no ID of its own")
	}
	c.refuseBadTicket()
}

// PassesOnID reports whether the write has an ID of its own inside ONCE, as when a proxy passes on its program's.
// The connection's deadline says nothing of how long that was on its way to the proxy.
func (c *Call) PassesOnID() bool { return c.Once != nil && !bytes.Equal(c.Once, c.Op.ID) }

// Weight returns the weight of the parsed command: see [session.Op.Weight].
func (c *Call) Weight(recordBytes func(key []byte) int) int {
	weight := c.Op.Weight(recordBytes)
	if c.ReadsFirst {
		weight += session.KeyWeight + recordBytes(c.Op.Key)
	}
	return weight
}

// ParseForOneHashSlot parses a command whose keys must all have the hash slot that it returns.
func (c *Call) ParseForOneHashSlot(cmd *Command) int {
	args := c.Args
	c.Parse(cmd)
	if cmd.Traits&Keyless != 0 || len(args) == 0 { // a call that has failed has none
		return NoHashSlot
	}
	hashSlot := keyspace.HashSlot(args[0])
	for i := 0; i < len(c.Op.Keys); i += cmd.KeyStep() {
		if keyspace.HashSlot(c.Op.Keys[i]) != hashSlot {
			c.Fail(CrossHashSlot)
		}
	}
	return hashSlot
}

// OldCursor is the error for a listing that cannot go on.
const OldCursor = Failure("ERR the group has been restored since it gave that cursor, or never gave it: list again from cursor 0")

// NoHashSlot is the hash slot of a command that has no key.
const NoHashSlot = -1

// CrossHashSlot is the error for keys that must share a hash slot and do not.
const CrossHashSlot = Failure("CROSSSLOT the keys of a command or a transaction must share one hash slot: give them one {hash tag}")

// Early is the error for a write that has come before the one that it must follow.
const Early = Failure("EARLY this group has not performed the write that AFTER names: once that has ended, write again with a new ID")
