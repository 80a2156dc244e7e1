package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"
)

const (
	// No attempt at a command begins after patience, even if its context allows longer,
	// and the last has lastAttemptTime more. Together they stay inside the two minutes
	// for which an ID is remembered by default. A shorter window lowers it: see learnIDWindow.
	patience, lastAttemptTime = 90 * time.Second, 10 * time.Second

	firstBackoff   = 2 * time.Millisecond
	longestBackoff = 200 * time.Millisecond
)

// effect says what depends on a command.
type effect int

const (
	harmless effect = iota // a read
	minor                  // a write that is of no consequence alone
	lasting                // a write: it matters that one given up may have been applied
	judging                // the question whether an earlier write is held
)

func (e effect) writes() bool { return e == minor || e == lasting }

// do sends a command that is safe to repeat until it gets an answer. The first
// argument after its name routes it. A null reply is ErrNotFound.
func (c *Client) do(ctx context.Context, effect effect, args ...any) (rawReply, error) {
	call := newCall(args)
	defer call.recycle()
	return c.perform(ctx, effect, call)
}

// doAnchored is do, for a command whose first argument is an anchor.
func (c *Client) doAnchored(ctx context.Context, effect effect, args ...any) (rawReply, error) {
	call := newCall(args)
	defer call.recycle()
	call.anchored = true
	return c.perform(ctx, effect, call)
}

// perform is do, for a command that has been built.
func (c *Client) perform(ctx context.Context, effect effect, call *call) ([]byte, error) {
	if c.options.Hook != nil {
		return c.repeatWithHook(ctx, effect, call)
	}
	return c.repeat(ctx, effect, call)
}

// repeat is the only place that repeats a command, and it begins an attempt only when the
// last has ended. So it sees every attempt that a voter may have received, and any
// error but ErrUnknown means that none of them was applied.
func (c *Client) repeat(ctx context.Context, effect effect, call *call) ([]byte, error) {
	g := c.fleet.owners[call.hashSlot].Load()
	switch c.admission.admit(&g.share) {
	case 0:
		return nil, ErrOverloaded
	case 1:
		signal(c.busy)
	}
	defer func() { c.admission.release(&g.share) }()

	call.began, call.effect = clock(), effect
	call.expires = call.began + patience
	maybeApplied := false
	for wait := backoff(0); ; c.retries.Add(1) {
		if owner := c.fleet.owners[call.hashSlot].Load(); owner != g {
			c.admission.count(&owner.share)
			c.admission.release(&g.share)
			g = owner
		}
		call.attempts++
		reply, sent, err := g.attempt(ctx, call)
		verdict := judge(sent, err)
		if verdict == answered {
			return answer(reply, err)
		}
		maybeApplied = maybeApplied || verdict == uncertain
		if loss, lost := err.(*LossError); lost {
			if !isStep(ctx) && !c.losses.claim(loss) {
				continue // another call has reported it
			}
			if maybeApplied && effect == lasting {
				err = errors.Join(err, ErrUnknown)
			}
			return nil, err
		}
		if verdict != refused && c.mayRepeat(ctx, g, call, err, &wait) {
			continue
		}
		switch {
		case firstWord(err) == "STALE": // commands with anchors are safe to repeat, whatever earlier attempts did
			return nil, errStale
		case maybeApplied && effect == lasting:
			return nil, g.givenUp(ctx, ErrUnknown, err)
		case verdict == refused:
			return nil, refusal(err)
		case c.ctx.Err() != nil:
			return nil, ErrClosed
		default:
			return nil, g.givenUp(ctx, ErrUnavailable, err)
		}
	}
}

// givenUp is the error of a call that will get no answer. It also matches whatever ended the call.
func (g *group) givenUp(ctx context.Context, kind, lastFailure error) error {
	var err error = &GroupError{g.number, *g.lastLeader.Load(), fmt.Errorf("%w: %v", kind, lastFailure)}
	if g.client.ctx.Err() != nil {
		err = errors.Join(err, ErrClosed)
	}
	return errors.Join(err, ctx.Err())
}

// mayRepeat waits as long as a failed attempt calls for, and reports whether there is time for another.
func (c *Client) mayRepeat(ctx context.Context, g *group, call *call, failure error, wait *backoff) bool {
	// After any other failure the group changes its connection, and paces that itself.
	switch reply, isReply := failure.(errorReply); {
	case c.redirected(g, call, failure):
		call.redirects++
		if call.redirects > 1 { // two voters whose maps disagree may send it to and fro
			_ = wait.sleep(ctx)
		}
	case isMoving(failure):
		// A move takes a few rounds, so waits grow slowly: by an eighth of the time so far.
		waited := clock() - call.began
		_ = sleep(ctx, min(max(waited/8, firstBackoff), longestBackoff))
	case isReply && !turnsAway(reply):
		wait.sleepUnless(ctx, g.nextChange())
	}
	return ctx.Err() == nil && c.ctx.Err() == nil && clock() < call.expires
}

// A verdict is what one attempt shows.
type verdict int

const (
	answered   verdict = iota // the outcome of the command, whichever attempt had it
	refused                   // not applied by this attempt, and another would fare no better
	notApplied                // not applied by this attempt
	uncertain
)

func judge(sent bool, err error) verdict {
	reply, isReply := err.(errorReply)
	switch {
	case err == nil:
		return answered
	case !isReply && !sent:
		return notApplied
	case !isReply:
		return uncertain
	}
	switch word := firstWord(reply); word {
	case "MOVED", "TRYAGAIN", "CLUSTERDOWN":
		return notApplied
	case "ERR", "CROSSSLOT", "EXECABORT", "OOM", "NOAUTH", "NOPERM", "WRONGPASS", "STALE":
		return refused
	case "WRONGTYPE", "APPLIED": // only raw commands get these
		return answered
	default:
		if conditions[word] != nil {
			return answered
		}
		return uncertain
	}
}

// turnsAway reports whether a reply means that its voter will serve no call for now.
func turnsAway(reply errorReply) bool {
	word := firstWord(reply)
	return word == "MOVED" || word == "CLUSTERDOWN"
}

// isMoving reports whether a call failed because its hash slot is frozen, which is no fault of the voter's.
func isMoving(failure error) bool {
	reply, _ := failure.(errorReply)
	return strings.HasPrefix(string(reply), "TRYAGAIN moving")
}

func answer(reply []byte, err error) ([]byte, error) {
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w (%v)", conditions[firstWord(err)], err)
	case isNull(reply):
		return nil, ErrNotFound
	}
	return reply, nil
}

// backoff is the longest that the last wait could have been. Waits are random,
// so that two writers who keep undoing each other's work fall out of step.
type backoff time.Duration

func (b *backoff) next() time.Duration {
	*b = backoff(min(max(2*time.Duration(*b), firstBackoff), longestBackoff))
	return rand.N(time.Duration(*b))
}

func (b *backoff) sleep(ctx context.Context) error { return sleep(ctx, b.next()) }

func (b *backoff) sleepUnless(ctx context.Context, woken <-chan struct{}) {
	select {
	case <-time.After(b.next()):
	case <-woken:
	case <-ctx.Done():
	}
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// signal wakes whoever waits on a channel with room for one, now or next.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// outOfTime is the error of a call that stopped between two commands.
func outOfTime(cause error) error { return errors.Join(ErrUnavailable, cause) }
