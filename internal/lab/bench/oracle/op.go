// Package oracle checks a store's answers as they arrive, in constant time for each and in memory
// that grows with the keys and the operations in flight, never with the length of the run.
//
// It rests on the store's own versions. They order the states of a key, so the oracle need not
// search for an order as a general linearizability checker must. It keeps the newest state that any
// finished operation has shown, copies that into each operation as it begins, and demands that the
// answer be no older, and be the work of a write that was really sent.
//
// It raises no false alarms, but it is not complete: "no such session" carries no version, so an
// absence is accepted whenever some delete or expiry could explain it.
package oracle

import "time"

// Kind is what an operation asks for.
type Kind uint8

// The kinds of operation. Every write but Delete carries a new value.
const (
	Read Kind = iota
	Create
	Update
	Handover
	Delete
	Expire // an update that gives the session a short time to live
	Kinds
)

func (k Kind) String() string {
	return [Kinds]string{"read", "create", "update", "handover", "delete", "expire"}[k]
}

// Outcome is how one attempt at an operation ended.
type Outcome uint8

// The outcomes, in four classes that the methods below tell apart.
const (
	Saved Outcome = iota
	Found
	Absent
	Garbled // not a reply that any command has

	Exists
	NotFound
	Fenced
	Conflict

	Moved
	TryAgain
	Overloaded  // the Go client had too many calls in progress
	Unavailable // the Go client ran out of time, and is sure that nothing was applied
	Down
	Rejected // bad input, not allowed, or full
	Unsent   // the deadline passed before any connection had room

	Unknown
	Lost // the connection ended first
	Late // answered, but after the deadline
	Outcomes
)

func (o Outcome) String() string {
	return [Outcomes]string{
		"saved", "found", "absent", "garbled", "EXISTS", "NOTFOUND", "FENCED", "CONFLICT",
		"MOVED", "TRYAGAIN", "overloaded", "unavailable", "CLUSTERDOWN", "rejected", "unsent", "UNKNOWN", "lost", "late",
	}[o]
}

// Final reports whether the store has decided the operation.
func (o Outcome) Final() bool { return o <= Conflict }

// Unmet reports whether the operation's condition failed.
func (o Outcome) Unmet() bool { return Exists <= o && o <= Conflict }

// Refused reports whether the attempt certainly had no effect and may be made again.
func (o Outcome) Refused() bool { return Moved <= o && o <= Down }

// Doubtful reports whether the attempt may take effect, now or at any later time.
func (o Outcome) Doubtful() bool { return o == Unknown || o == Lost }

// Owner numbers a session's owner. Every session is created for owner 0.
type Owner uint16

// Owners is how many owners the sessions are handed among.
const Owners = 64

// Ticket names an operation within its oracle.
type Ticket uint64

// Answer is the store's reply to one attempt.
type Answer struct {
	Ticket         Ticket
	Outcome        Outcome
	Version, Fence uint64        // Saved and Found
	Owner          Owner         // Found
	Life           uint64        // Found: what its aliases are named after, or 0 if it has none
	Expires        bool          // Found: soon, as after an Expire
	AsExpected     bool          // Found: the value matches its Op's Expected, and so Value is not needed
	Value          []byte        // Found: the value. Rejected: the error's text. Never kept.
	At             time.Duration // when it came, if that was before it is delivered; for the caller's use
}

// Op is one operation, through all its attempts.
type Op struct {
	Ticket Ticket
	Kind   Kind
	Key    int
	Stamp  uint64 // a write's ID, and the name of its value
	Fence  uint64
	Owner  Owner // who owns the session if this write is saved
	// Life is the stamp of the create that made the session, if sessions have aliases. Those are
	// named after it, so a key that is created again gets new ones.
	Life uint64
	// ByAlias is set by the caller on a read that is to find the session by one of those aliases.
	ByAlias bool
	Due     time.Duration // when it was meant to start; for the caller's use
	Busy    uint8         // how often the store was too busy for it; likewise
	Ahead   time.Duration // how long a create waits between reserving its aliases and writing; likewise
	Repeat  bool          // a finished write sent once more, to see that the reply is the same

	// Expected is of a write's value, or of the one that a read is most likely to find.
	Expected Digest

	// Doubtful is set by the caller once any attempt may have taken effect.
	Doubtful bool

	before   state // the key's newest known state when the operation began
	finished bool
	oldest   Ticket // the oldest operation then unfinished

	// What became of a write. A read of its value can tell us before its own answer does.
	settled        bool
	outcome        Outcome
	version, fence uint64
}
