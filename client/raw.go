package client

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"example.com/muster/client/internal/commands"
	"example.com/muster/internal/serve/replies"
	"example.com/muster/internal/store/keyspace"
)

// Raw sends commands of the Redis protocol as they are, with the client's routing, failover and bounds.
// It is for a program that passes on the commands of others, as `muster proxy` does.
//
// It adds nothing to them, and so no IFOWNER for [Options.Owner].
//
// A command is its name and then its arguments, of which the first must be a key. The reply is in version 2
// of the protocol, and may be an error reply, such as WRONGTYPE. An error is returned only if there is no
// reply that tells the outcome, and it means what it does for any other call.
//
// All calls share a connection, which may be replaced at any time. So a command that
// would change it, such as WATCH, fails with [ErrRejected]. Use [IfVersion] or [Store.Modify] instead.
type Raw struct{ client *Client }

// Raw returns the client's way to send commands that it has no method for.
func (c *Client) Raw() Raw { return Raw{c} }

// ErrStaleAnchor means that an anchor no longer stands for what its group serves. Call [Raw.Anchors] again.
var ErrStaleAnchor = errStale

// Read sends a command that changes nothing.
func (r Raw) Read(ctx context.Context, words [][]byte) ([]byte, error) {
	call, err := rawCall(words)
	if err != nil {
		return nil, err
	}
	call.addWords(words)
	return r.perform(ctx, harmless, call)
}

// Write performs a command exactly once. If its reply carries values, as that of GETDEL does, and is lost on
// the way, the reply is the error APPLIED, or the error of its failed condition if it wrote nothing.
func (r Raw) Write(ctx context.Context, words [][]byte) ([]byte, error) {
	call, err := rawCall(words)
	if err != nil {
		return nil, err
	}
	call.add("ONCE", rand.Text())
	call.addWords(words)
	return r.perform(ctx, lasting, call)
}

// Transact performs one or more commands of one hash slot between MULTI and EXEC, exactly once, and
// returns the reply to EXEC. That, or any element of it, may be APPLIED as for [Raw.Write].
func (r Raw) Transact(ctx context.Context, commands [][][]byte) ([]byte, error) {
	return r.transact(ctx, lasting, commands)
}

// ReadTogether is [Raw.Transact] for commands that change nothing.
func (r Raw) ReadTogether(ctx context.Context, commands [][][]byte) ([]byte, error) {
	return r.transact(ctx, harmless, commands)
}

func (r Raw) transact(ctx context.Context, effect effect, commands [][][]byte) ([]byte, error) {
	call, err := rawCall(commands...)
	if err != nil {
		return nil, err
	}
	call.add("MULTI")
	for _, words := range commands {
		var queued command
		if effect.writes() {
			queued.add("ONCE", rand.Text())
		}
		queued.addWords(words)
		call.body = queued.appendTo(call.body)
	}
	call.body = append(call.body, "*1\r\n$4\r\nEXEC\r\n"...)
	call.interimReplies = 1 + len(commands)
	return r.perform(ctx, effect, call)
}

// Losses counts the losses that have been found. Just one call fails with each, and others then
// see the older state. The count has risen before any of them returns.
func (r Raw) Losses() uint64 { return r.client.losses.found.Load() }

// UntilLoss returns a context whose calls fail with [ErrLost], and are sent no more, once [Raw.Losses] has passed a count.
// It is for calls that rest on something which was read at that count.
func (r Raw) UntilLoss(ctx context.Context, count uint64) context.Context {
	return withTerms(ctx, func(t *terms) { t.losses = &count })
}

// WithdrawnBy returns a context whose calls fail with [ErrUnavailable] once a channel is closed, unless a voter may have
// received them. Those go on, so unlike the end of a context, this never leaves a write's outcome unknown.
func (r Raw) WithdrawnBy(ctx context.Context, signal <-chan struct{}) context.Context {
	return withTerms(ctx, func(t *terms) { t.withdrawn = signal })
}

// IDWindow returns for how long the fleet lets a write's [ID] be repeated, as the last voter to be dialled had it.
func (r Raw) IDWindow() time.Duration { return time.Duration(r.client.idWindow.Load()) }

// GroupOf returns the group that owns a hash slot, as last heard, and whether its calls are going unanswered.
func (r Raw) GroupOf(hashSlot int) (number int, late bool) {
	g := r.client.fleet.owners[hashSlot].Load()
	return g.number, g.share.stalled.Load() && g.share.calls.Load() > 0
}

// Anchors returns an anchor for each group that owns a hash slot, as last heard.
// If ReadGroup accepts all the anchors of one result, it has covered every hash slot once.
func (r Raw) Anchors() (keys []string) {
	for _, a := range *r.client.fleet.anchors.Load() {
		keys = append(keys, a.key)
	}
	return keys
}

// ReadGroup is Read for a command whose first argument is an anchor.
// Before it returns [ErrStaleAnchor], it asks the fleet for newer ones.
func (r Raw) ReadGroup(ctx context.Context, words [][]byte) ([]byte, error) {
	call, err := rawCall(words)
	if err != nil {
		return nil, err
	}
	call.anchored = true
	call.addWords(words)
	reply, err := r.perform(ctx, harmless, call)
	if errors.Is(err, errStale) {
		wait := backoff(reloadGap)
		if err := r.client.reloadAfter(ctx, anchor{key: string(words[1])}, &wait); err != nil {
			return nil, err
		}
	}
	return reply, err
}

// rawCall is callFor with the first command's key, unless some command may not be sent.
func rawCall(all ...[][]byte) (*call, error) {
	for _, words := range all {
		if len(words) == 0 {
			return nil, fmt.Errorf("%w: a command is empty", ErrRejected)
		}
		if commands.ChangesConnection(words[0]) {
			return nil, fmt.Errorf("%w: %s would change a connection that all calls share: use a client from package goredis", ErrRejected, words[0])
		}
	}
	if len(all) == 0 || len(all[0]) < 2 {
		return nil, errNoKey
	}
	return callFor(all[0][1]), nil
}

// callFor returns a call with no words yet, which a key routes.
func callFor(key []byte) *call {
	c := takeCall(0)
	c.key, c.hashSlot = key, keyspace.HashSlot(key)
	return c
}

func (c *command) addWords(words [][]byte) {
	for _, word := range words {
		c.body = appendBulk(c.body, word)
	}
	c.words += len(words)
}

// perform returns the last attempt's reply as it came, if that is the call's outcome. It recycles the call.
func (r Raw) perform(ctx context.Context, effect effect, call *call) ([]byte, error) {
	defer call.recycle()
	_, err := r.client.perform(ctx, effect, call)
	return r.client.rawOutcome(call, err)
}

func (c *Client) rawOutcome(call *call, err error) ([]byte, error) {
	c.readies.noteEnded(call)
	if errors.Is(err, errNeedsInDoubt) {
		return nil, asUnknown(err)
	} else if err != nil {
		for _, unanswered := range [...]error{ErrUnknown, ErrUnavailable, ErrLost, ErrClosed, errStale} {
			if errors.Is(err, unanswered) {
				return nil, err
			}
		}
	}
	switch reply, isReply := call.err.(errorReply); {
	case call.err == nil && call.reply != nil:
		return call.reply, nil
	case !isReply || firstWord(reply) == "NOAUTH" || firstWord(reply) == "WRONGPASS": // these are about the client
		return nil, err
	default:
		return fmt.Appendf(nil, "-%s\r\n", reply), nil
	}
}

// unrememberedRefusal returns the refusal of a write in a reply to EXEC, for lack of room or for an ID, if there
// is one. That is not remembered under the write's ID, so an earlier attempt may have been applied, or may yet be.
func unrememberedRefusal(reply []byte) error {
	for element := range replies.Elements(reply) {
		for _, beginning := range [...]string{"-OOM", "-TOOLATE", "-ERR the ID"} {
			if bytes.HasPrefix(element, []byte(beginning)) {
				return refusal(errorIn(element))
			}
		}
	}
	return nil
}

// performedNothing reports whether a transaction's commands all got ERR. A voter may say that with no position, so the connection's is an older write's.
func (a *arrival) performedNothing() bool {
	if a.call.interimReplies == 0 || a.err != nil {
		return false
	}
	for element := range replies.Elements(a.reply) {
		if !bytes.HasPrefix(element, []byte("-ERR ")) {
			return false
		}
	}
	return true
}

// interim takes the replies that come before a call's own: those to MULTI, and to the commands that it queues.
type interim struct {
	due     int   // to all the connection's calls in flight
	taken   int   // for the first of them
	refusal error // the first error among those
}

// absorb reports whether a reply to the first call in flight is an interim one. If one of
// those was an error, such as a redirect, that takes the place of the EXECABORT which it caused.
func (in *interim) absorb(first *call, a *arrival) bool {
	if in.taken < first.interimReplies {
		in.taken, in.due = in.taken+1, in.due-1
		if in.refusal == nil {
			in.refusal = a.err
		}
		return true
	}
	if in.refusal != nil && a.err != nil && firstWord(a.err) == "EXECABORT" {
		a.err = in.refusal
	}
	in.taken, in.refusal = 0, nil
	return false
}
