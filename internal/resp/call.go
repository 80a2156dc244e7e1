package resp

import (
	"fmt"
	"math"
	"strconv"
	"time"

	"example.com/muster/internal/session"
)

// A call is one command being parsed. The first mistake sticks and ends the
// arguments, so a parser reads straight through and checks nothing.
type call struct {
	tickets *tickets
	rest    [][]byte
	op      session.Op
	labels  int
	failure failure
	misused bool // the failure should be followed by the command's usage
	// readsFirst means that the reply is the key's value from just before the op.
	readsFirst bool
	folded     [24]byte
}

func (c *call) reset(args [][]byte) {
	clear(c.op.Keys)
	*c = call{tickets: c.tickets, rest: args, op: session.Op{Keys: c.op.Keys[:0], Labels: c.op.Labels[:0]}}
}

func (c *call) more() bool { return len(c.rest) > 0 }

func (c *call) fail(f failure) {
	if c.failure == "" {
		c.failure, c.rest = f, nil
	}
}

func (c *call) misuse(what failure) {
	c.misused = c.misused || c.failure == ""
	c.fail("ERR " + what)
}

// ended insists that no argument is left, and reports whether the call is sound.
func (c *call) ended() bool {
	if c.more() {
		c.misuse("unexpected " + quote(c.rest[0]))
	}
	return c.failure == ""
}

// quote makes a client's word fit to be shown back to it.
func quote(word []byte) failure { return failure(fmt.Sprintf("%+.64q", word)) }

// upper returns a name in capitals, valid until the next call. A word that is
// too long to be a name is cut short, and still matches none.
func (c *call) upper(word []byte) []byte {
	name := c.folded[:copy(c.folded[:], word)]
	for i, b := range name {
		if 'a' <= b && b <= 'z' {
			name[i] = b - 'a' + 'A'
		}
	}
	return name
}

func (c *call) word() (word []byte) {
	if !c.more() {
		c.misuse("an argument is missing")
		return nil
	}
	word, c.rest = c.rest[0], c.rest[1:]
	return word
}

// option consumes the next argument if it is this name, in any case.
func (c *call) option(name string) bool {
	if !c.more() || len(c.rest[0]) != len(name) || string(c.upper(c.rest[0])) != name {
		return false
	}
	c.word()
	return true
}

func (c *call) bytes(what string, shortest, longest int) []byte {
	word := c.word()
	if len(word) < shortest || len(word) > longest {
		c.fail(failure(fmt.Sprintf("ERR %s must have %d to %d bytes, not %d", what, shortest, longest, len(word))))
	}
	return word
}

func (c *call) key() []byte { return c.bytes("a key", 0, session.MaxKey) }

func (c *call) name(what string) []byte { return c.bytes(what, 1, session.MaxKey) }

func (c *call) value() []byte { return c.bytes("a value", 0, session.MaxValue) }

func (c *call) integer(what string, least, greatest int64) int64 {
	return c.integerOf(c.word(), what, least, greatest)
}

func (c *call) integerOf(word []byte, what string, least, greatest int64) int64 {
	n, ok := session.ParseInteger(word)
	if !ok || n < least || n > greatest {
		c.fail(failure(fmt.Sprintf("ERR %s must be an integer from %d to %d, not %s", what, least, greatest, quote(word))))
		return least
	}
	return n
}

func (c *call) positive(what string) uint64 { return uint64(c.integer(what, 1, math.MaxInt64)) }

// fence takes zero too. No session has it, so it earns FENCED.
func (c *call) fence() uint64 { return uint64(c.integer("a fence", 0, math.MaxInt64)) }

func (c *call) cursor() uint64 {
	word := c.word()
	n, err := strconv.ParseUint(string(word), 10, 64)
	if err != nil {
		c.fail("ERR a cursor must be 0, or what the last page returned, not " + quote(word))
	}
	return n
}

func (c *call) count() int { return int(min(c.positive("COUNT"), session.MaxPage)) }

func (c *call) ttl(unit time.Duration) time.Duration {
	return time.Duration(c.integer("a TTL", 1, int64(session.MaxTTL/unit))) * unit
}

// sessionTTL takes milliseconds, or the -1 by which reads show no expiry.
func (c *call) sessionTTL() time.Duration {
	if c.option("-1") {
		return session.Forever
	}
	return c.ttl(time.Millisecond)
}

// label adds to the op's labels. It allows enough to replace all of a session's.
func (c *call) label(l session.Label) {
	c.labels++
	if c.labels > 2*session.MaxLabels {
		c.fail(tooMany)
	}
	if c.failure == "" {
		c.op.Labels = c.op.Labels.Append(l)
	}
}

func (c *call) tag() {
	name := c.name("a tag's name")
	c.label(session.Label{Kind: session.Tag, Name: name, Value: c.bytes("a tag's value", 0, session.MaxKey)})
}
