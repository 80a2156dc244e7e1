// Package record is the evidence that a drill leaves: all that one recorder
// sent to a fleet and got back, and what was done to the fleet meanwhile.
//
// Every time in a record is an offset on its recorder's monotonic clock. Each
// recorder keeps to sessions of its own, so no check ever has to compare the
// clocks of two machines.
package record

import (
	"cmp"
	"fmt"
	"time"

	"example.com/muster/internal/store/witness"
)

// A Record is everything one recorder saw.
type Record struct {
	Header    Header
	Exchanges []*Exchange
	Probes    []*Probe
	Marks     []*Mark
	Bans      []*Ban
	Findings  []*Finding
	Complete  bool // false if the recorder died before it had finished
}

// A Header says who recorded what.
type Header struct {
	Format   int
	Title    string
	Recorder string
	Began    time.Time
	Groups   int
	Command  string // how to run it again
	Build    string
}

// A Command is a session command, or the read with which a recorder ends.
type Command string

// The commands that a recorder sends.
const (
	Create   Command = "create"
	Update   Command = "update"
	Handover Command = "handover"
	Delete   Command = "delete"
	Get      Command = "get"
	ReadBack Command = "read-back"
)

// Writes reports whether the command can change a session.
func (c Command) Writes() bool { return c != Get && c != ReadBack }

// A Request is one operation, however many times it is sent. A write stores its
// own ID as the value, so that every read names the write that it saw.
type Request struct {
	ID        string
	Command   Command
	Group     int
	Key       string
	Owner     string `json:",omitzero"`
	Fence     int64  `json:",omitzero"`
	IfVersion int64  `json:",omitzero"`
}

// An Outcome is OK, the first word of an error, or why there was no reply.
type Outcome string

// The outcomes that the checks tell apart.
const (
	OK       Outcome = "OK"
	Exists   Outcome = "EXISTS"
	NotFound Outcome = "NOTFOUND" // also a read that found nothing
	Fenced   Outcome = "FENCED"
	Conflict Outcome = "CONFLICT"
	Unknown  Outcome = "UNKNOWN"
	TooLate  Outcome = "TOOLATE" // this sending was not applied, and no later one will be
	Unsent   Outcome = "unsent"  // there was no connection to send it on
	Lost     Outcome = "lost"    // no reply came
	Garbled  Outcome = "garbled" // a reply came that no voter should ever send
)

// Answered reports whether the store ran the request and said what came of it.
func (o Outcome) Answered() bool {
	return o == OK || o == Exists || o == NotFound || o == Fenced || o == Conflict
}

// InDoubt reports whether the request may have run. What is neither answered
// nor in doubt was refused, and must have no effect.
func (o Outcome) InDoubt() bool { return o == Unknown || o == Lost || o == Garbled }

// A Reply is what came back.
type Reply struct {
	Outcome Outcome
	Version int64  `json:",omitzero"`
	Fence   int64  `json:",omitzero"`
	Owner   string `json:",omitzero"`
	Value   string `json:",omitzero"` // the ID of the write that a read saw
}

// An Exchange is one sending of a request to one process.
type Exchange struct {
	Request Request
	Reply   Reply
	To      string
	Span
	// Aimed is set if the recorder chose the process, to see what it would
	// say. Only the rest, routed by the client, count toward latency.
	Aimed bool `json:",omitzero"`
}

// A Span is from just before a question was sent until just after it was answered.
type Span struct{ From, Until time.Duration }

// Within reports whether all of s lies in outer.
func (s Span) Within(outer Span) bool { return outer.From <= s.From && s.Until <= outer.Until }

// An Incarnation is who a process said that it was.
type Incarnation struct {
	Group, Slot     int
	Era, Generation uint64
}

// Compare orders the incarnations of one slot, oldest first.
func (i Incarnation) Compare(other Incarnation) int {
	return cmp.Or(cmp.Compare(i.Era, other.Era), cmp.Compare(i.Generation, other.Generation))
}

func (i Incarnation) String() string {
	return fmt.Sprintf("%s slot %d (era %d, generation %d)", witness.GroupName(i.Group), i.Slot, i.Era, i.Generation)
}

// A Probe is one request for /readyz.
type Probe struct {
	To string
	Span
	Ready bool        `json:",omitzero"`
	Who   Incarnation `json:",omitzero"` // only if ready
	Boot  string      `json:",omitzero"`
}

// A MarkKind says how a mark is shown.
type MarkKind string

// The kinds of mark.
const (
	Scene  MarkKind = "scene"  // a new part of the drill begins
	Fault  MarkKind = "fault"  // something was done to the fleet
	Repair MarkKind = "repair" // a fault was lifted, or an operator acted
	Note   MarkKind = "note"   // something was seen
)

// A Mark is a line in the drill's story.
type Mark struct {
	At   time.Duration
	Kind MarkKind
	Text string
}

// A Ban is what the drill knows and the fleet cannot be trusted to say: that for
// a while the process at an address must not be ready, nor answer a request
// that arrives, nor let one that it already holds take effect.
type Ban struct {
	To string
	Span
	Promise Promise
	Why     string
	// Retired is set if the process had lost its slot by From. Its writes in
	// flight have then taken effect already, or never will.
	Retired bool `json:",omitzero"`
}

// A Finding is an expectation that a drill checked on the spot.
type Finding struct {
	At      time.Duration
	Promise Promise // zero if the drill itself could not go on
	Text    string
	Failure string `json:",omitzero"`
}

// A Promise is one of the five that Muster makes.
type Promise int

// The promises, numbered as in the README.
const (
	Durable Promise = iota + 1
	Linearizable
	OnePerSlot
	Rejoins
	NeverGuesses
)

func (p Promise) String() string {
	return [...]string{
		"The drill runs to its end",
		"A saved write survives",
		"Reads and writes are linearizable",
		"One process per slot; no superseded copy is ready",
		"A voter on its own storage rejoins unaided",
		"In doubt, the store refuses rather than guesses",
	}[p]
}
