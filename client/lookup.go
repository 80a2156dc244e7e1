package client

import (
	"cmp"
	"context"
	"errors"
	"sync"
)

// Lookup reads the session that carries an alias.
// The error is ErrNotFound if, at some instant during the call, none did.
//
// As a rule it waits for only one of the fleet's rounds, and two if there is no such session.
// That session may have been lost in any group, so in place of ErrNotFound it returns any loss that it can find.
// It waits for a group that is down only if that has been through a recovery which may have lost this client's writes.
func (s *Store[T]) Lookup(ctx context.Context, alias string) (Session[T], error) {
	l := s.client.readAlias(ctx, alias)
	defer l.read.recycle()
	return s.described(l.read.reply, l.checkAbsence(l.read.err))
}

// readAlias returns a look-up that has ended.
func (c *Client) readAlias(ctx context.Context, alias string) *aliasRead {
	l, ended := &aliasRead{method: *c.newMethod(ctx), alias: alias}, make(wakeUp)
	l.begin(ended, nil)
	<-ended
	return l
}

// A wakeUp is a sequel for a goroutine that waits.
type wakeUp chan struct{}

func (w wakeUp) landed(*flight, *turn) { close(w) }

// An aliasRead is a look-up in progress. No two sessions carry one alias, so finding it on a guessed
// one settles the matter. The alias is resolved meanwhile, so that a wrong guess costs no time.
type aliasRead struct {
	method
	alias       string
	reusesReply bool
	then        sequel // is given read, which may have no call
	// resolve may still be in progress at the end. read is of the guess, if there is one, and then of the key.
	resolve, read flight

	mu                 sync.Mutex
	guess              string
	guessing, resolved bool
	tried              bool // so it takes no further guess
	key                string
	err                error // of resolve
}

func (l *aliasRead) begin(then sequel, t *turn) {
	l.then = then
	// A guess that is at hand is tried, even if resolving fails at once.
	if key, known := l.client.guesses.await(l); known {
		l.try(key, t)
	}
	call := newCall([]any{"ALIAS.GET", l.alias})
	call.readAtOnce = true
	l.step(l.steps, &l.resolve, l).launch(harmless, call, t)
}

// try reads the session that a guess names, unless it comes too late.
func (l *aliasRead) try(guess string, t *turn) {
	l.mu.Lock()
	late := l.tried || l.resolved
	if !late {
		l.guess, l.guessing, l.tried = guess, true, true
		l.step(l.ctx, &l.read, l).droppable = true
	}
	l.mu.Unlock()
	if !late {
		l.describe(guess, t)
	}
}

func (l *aliasRead) describe(key string, t *turn) {
	call := newCall([]any{"SESSION.DESCRIBE", key, "ALIAS", l.alias})
	call.reusesReply = l.reusesReply
	l.read.launch(harmless, call, t)
}

func (l *aliasRead) landed(f *flight, t *turn) {
	if f == &l.read && (f.err == nil || errors.Is(f.err, ErrLost)) {
		l.then.landed(f, t)
		return
	}
	if f == &l.resolve {
		l.client.guesses.stopAwaiting(l)
	}
	both := l.note(f)
	switch {
	case !both:
	case l.err != nil:
		l.read = flight{course: course{err: l.client.losses.report(l.ctx, l.err)}}
		l.then.landed(&l.read, t)
	default:
		l.client.guesses.remember(l.alias, l.key)
		l.step(l.ctx, &l.read, l.then)
		l.describe(l.key, t)
	}
}

// note takes the end of the resolving, or of a guess that has failed. It reports whether neither is in progress any more.
func (l *aliasRead) note(f *flight) (both bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	defer f.recycle()
	if f == &l.read {
		l.guessing = false
		return l.resolved
	}
	l.resolved, l.err = true, f.err
	key := fieldsOf(f.reply, &l.err).bytes()
	l.key = l.guess
	if string(key) != l.guess {
		l.key = string(key)
	}
	if l.guessing && (l.err == nil && l.key != l.guess || errors.Is(l.err, ErrNotFound)) {
		l.watcher.drop(&l.read) // its group may be down
	}
	return !l.guessing
}

// checkAbsence returns the look-up's error. It may wait if that would be ErrNotFound.
func (l *aliasRead) checkAbsence(err error) error {
	if errors.Is(err, ErrNotFound) {
		return cmp.Or(l.client.lossAnywhere(l.ctx, l.alias), err)
	}
	return err
}
