package client

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
)

// A condition failed. The call had no effect, and the answer is as
// linearizable as a read. Test for these with [errors.Is].
var (
	ErrExists   = errors.New("muster: the session exists")
	ErrNotFound = errors.New("muster: not found")
	// ErrFenced means that the session is not the writer's. As a rule it has passed to another owner, but it may have none.
	ErrFenced = errors.New("muster: fenced")
	// ErrConflict means that the session's version is not the one given.
	ErrConflict = errors.New("muster: conflict")
	// ErrAliasTaken means that another session carries an alias.
	ErrAliasTaken = errors.New("muster: the alias belongs to another session")
)

// The call was refused, and had no effect.
var (
	// ErrUnavailable means that the call ran out of time. If that was its
	// context's doing, the error matches the context's too.
	ErrUnavailable = errors.New("muster: unavailable")
	// ErrOverloaded means that too many calls were in progress already, in this client (see
	// Options.MaxCalls) or in the group (see [WithPriority]). It matches ErrUnavailable too.
	ErrOverloaded = fmt.Errorf("%w: too many calls are in progress", ErrUnavailable)
	// ErrFull means that the group has no room.
	ErrFull = errors.New("muster: full")
	// ErrRejected means bad input, a bad password, or a key that holds a hash or a list.
	ErrRejected = errors.New("muster: rejected")
	// ErrNotPermitted means that the call is beyond the user's role or prefixes. It matches ErrRejected too.
	ErrNotPermitted = fmt.Errorf("%w: not permitted", ErrRejected)
	// ErrTooLate means that the write's own dated [ID] is older than what its group remembers. An earlier
	// call with that ID may have been applied, so read the session. It matches ErrRejected too.
	ErrTooLate = fmt.Errorf("%w: the ID is too old", ErrRejected)
)

// ErrClosed means that [Client.Close] has been called. It matches [net.ErrClosed] too.
// A write that was in flight at the time also matches ErrUnknown.
var ErrClosed = fmt.Errorf("muster: the client is closed: %w", net.ErrClosed)

// A GroupError says where a call ran out of time. It matches [ErrUnavailable] or [ErrUnknown].
type GroupError struct {
	Group int
	// Addr is the voter that the client took for the group's leader.
	Addr string
	Err  error
}

func (e *GroupError) Error() string { return fmt.Sprintf("%v (in group %d)", e.Err, e.Group) }
func (e *GroupError) Unwrap() error { return e.Err }

// An AliasError says which alias is taken. It matches [ErrAliasTaken].
type AliasError struct {
	Alias string
	// Key is the session that carries it. It is empty if that is beyond the user's prefixes, or if a [Pool] holds the alias back.
	// Such an alias is not free until the fleet has swept it, some seconds after the session has let go of it.
	Key string
}

func (e *AliasError) Error() string {
	if e.Key == "" {
		return fmt.Sprintf("%v: %q is reserved for another user's, or by its pool", ErrAliasTaken, e.Alias)
	}
	return fmt.Sprintf("%v: %q carries %q", ErrAliasTaken, e.Key, e.Alias)
}

func (e *AliasError) Unwrap() error { return ErrAliasTaken }

// A TransactionError says whose condition failed in a [Transaction]. It matches that condition's error.
type TransactionError struct {
	// Write counts from 0, as the stamps of Commit do.
	Write int
	Key   string
	Err   error
}

func (e *TransactionError) Error() string { return fmt.Sprintf("%v, on %q", e.Err, e.Key) }
func (e *TransactionError) Unwrap() error { return e.Err }

// ErrUnknown means that a write was given up while it may have taken effect,
// or may yet. Read the session to see. To be sure that the write never lands
// later, make another that changes the version or fence which it depends on.
var ErrUnknown = errors.New("muster: the write may or may not have been applied")

// Writes that this client was told were saved are gone, because an operator has recovered
// or restored their group. Each loss is reported by the next call to that group, which is
// not sent, as a [LossError]. Later calls see the older state. Stamps and anything else that
// was learned from the group may no longer hold, so read its sessions again.
var (
	ErrLost = errors.New("muster: acknowledged writes have been lost")
	// ErrMaybeLost means that the group cannot tell, as after a restore from a backup.
	// It matches ErrLost too.
	ErrMaybeLost = fmt.Errorf("%w, or may have been: the group has no record of their time", ErrLost)
)

// errWrongType means that a key holds a hash or a list, as a Redis client can make it.
var errWrongType = fmt.Errorf("%w: the key is not a session", ErrRejected)

// errRevoked never reaches the caller: the write reserves its aliases again.
var errRevoked = errors.New("muster: a reservation was revoked")

// errAlwaysRevoked ends a write that has met errRevoked for as long as a call may last.
var errAlwaysRevoked = fmt.Errorf("%w: the group keeps refusing the write's aliases: see in `muster status` whether they await a repair", ErrUnavailable)

// errRevokedForGood is errRevoked when that is remembered under the write's ID.
var errRevokedForGood = fmt.Errorf("%w", errRevoked)

// errInherited is errRevoked for a write whose reservation is sound, but whose alias another session has inherited.
var errInherited = fmt.Errorf("%w, or its alias inherited", errRevoked)

// errNeedsInDoubt is errRevoked for a Put of which an earlier attempt may yet be applied.
var errNeedsInDoubt = fmt.Errorf("%w, after an attempt that got no answer", errRevoked)

// conditions are the errors that Muster remembers under a write's ID, by their first word, and NEEDS.
var conditions = map[string]error{
	"EXISTS": ErrExists, "NOTFOUND": ErrNotFound, "FENCED": ErrFenced, "CONFLICT": ErrConflict, "REVOKED": errRevokedForGood,
	"TAKEN": errInherited, "WRONGTYPE": errWrongType, "NEEDS": errRevoked,
}

func firstWord(reply error) string {
	word, rest, _ := strings.Cut(reply.Error(), " ")
	if word == "ERR" && strings.HasPrefix(rest, "TAKEN ") {
		return "TAKEN" // it follows ERR because older clients repeat a write after any word that they do not know
	}
	return word
}

// errUnfit means that a write does not suit what its key holds. Like a failed condition, that is remembered under its ID.
var errUnfit = fmt.Errorf("%w", ErrRejected)

// unfit has the beginnings of those replies. Any other ERR speaks of one attempt only.
var unfit = []string{
	"ERR value is not an integer", "ERR no such key, or index", "ERR the splices must", "ERR each write must be to a key",
	"ERR a hash or a list may have", "ERR a session may have",
}

func isUnfit(reply error) bool {
	return slices.ContainsFunc(unfit, func(beginning string) bool { return strings.HasPrefix(reply.Error(), beginning) })
}

// An unknownTicket is the refusal of a token or a receipt, when no attempt can have been applied. A write's own come
// from the fleet, so two groups differ in their keys for a while, and the write reserves its aliases again.
type unknownTicket struct{ error }

func (e unknownTicket) Unwrap() []error { return []error{e.error, errRevoked} }

func isUnknownTicket(reply error) bool {
	text := reply.Error()
	return strings.HasPrefix(text, "ERR that is not a token") || strings.HasPrefix(text, "ERR that is not a receipt")
}

// errStrayValue means that an alias has the form of a pool's value, and no pool has that.
var errStrayValue = fmt.Errorf("%w", ErrRejected)

// refusal wraps an error reply that repeating the command would not cure.
func refusal(reply error) error {
	switch firstWord(reply) {
	case "OOM":
		return fmt.Errorf("%w: %v", ErrFull, reply)
	case "TOOLATE":
		return fmt.Errorf("%w: %v", ErrTooLate, reply)
	case "NOPERM":
		return fmt.Errorf("%w: %v", ErrNotPermitted, reply)
	}
	if strings.HasPrefix(reply.Error(), "ERR no pool has the value") {
		return fmt.Errorf("%w: %v", errStrayValue, reply)
	}
	err := fmt.Errorf("%w: %v", ErrRejected, reply)
	if isUnknownTicket(reply) {
		return unknownTicket{err}
	}
	return err
}
