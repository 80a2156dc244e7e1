package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"example.com/muster/client/internal/coalesce"
	"example.com/muster/internal/store/cacheline"
)

const (
	// No attempt at a command begins after patience, even if its context allows longer,
	// and the last has lastAttemptTime more. Together they are the writeid.AttemptLifetime
	// of the default window of IDs. A shorter window lowers it: see learnIDWindow.
	patience, lastAttemptTime = 90 * time.Second, coalesce.DeliveryTime

	firstBackoff   = 2 * time.Millisecond
	longestBackoff = 200 * time.Millisecond
)

// effect says what depends on a command.
type effect int

const (
	harmless effect = iota // a read
	minor                  // a write that is of no consequence alone
	lasting                // a write: it matters that one given up may have been applied
	judging                // a question of the client's own, such as whether an earlier write is held
	pinging                // a listing that is wanted only as a sign that its group serves
)

func (e effect) writes() bool { return e == minor || e == lasting }

// do sends a command that is safe to repeat until it gets an answer. The first
// argument after its name routes it. A null reply is ErrNotFound.
func (c *Client) do(ctx context.Context, effect effect, args ...any) (rawReply, error) {
	call := newCall(args)
	defer call.recycle()
	return c.perform(ctx, effect, call)
}

// doAnchored is do, for a command whose first argument is an anchor. A reply beside an error means that it was applied.
func (c *Client) doAnchored(ctx context.Context, effect effect, args ...any) (rawReply, error) {
	call := newCall(args)
	defer call.recycle()
	call.anchored = true
	reply, err := c.perform(ctx, effect, call)
	switch {
	case err == nil && call.uncovered:
		err = c.coverAnchor(ctx, string(call.key))
	case err == errStale && call.aging.inDoubt:
		err = errStaleInDoubt
	}
	return reply, err
}

// errStaleInDoubt follows an attempt that got no answer. A group recalls no reply under an anchor that it has outlived.
var errStaleInDoubt = fmt.Errorf("%w", errStale)

// perform is do, for a command that has been built.
func (c *Client) perform(ctx context.Context, effect effect, call *call) ([]byte, error) {
	tell := c.callHook(ctx, call)
	reply, err := c.repeat(ctx, effect, call)
	tell(err)
	return reply, err
}

// A course is how far the repeating of one call has got.
type course struct {
	call         *call
	group        *group // among whose calls it counts
	maybeApplied bool
	pipelined    bool // so a loss is reported only when its outcome is taken
	wait         backoff
	// reply and err are its outcome, once it is settled.
	reply []byte
	err   error
	tell  func(error) // tells the hook of its end, if it is one of many
}

// recycle may be called again.
func (r *course) recycle() {
	if r.call != nil {
		r.call.recycle()
		r.call = nil
	}
}

// repeat makes attempts at a command until it is settled. It begins one only when the last has ended.
func (c *Client) repeat(ctx context.Context, effect effect, call *call) ([]byte, error) {
	r := course{call: call}
	admitted := c.begin(ctx, &r, effect)
	if !admitted {
		return nil, ErrOverloaded
	}
	c.pursue(ctx, &r)
	return r.reply, r.err
}

// pursue goes on with a call that has been admitted and has no attempt under way. It settles it, and releases its place.
func (c *Client) pursue(ctx context.Context, r *course) {
	defer func() { c.admission.release(&r.group.share) }()
	for {
		c.followOwner(r)
		r.call.attempts++
		reply, sent, err := r.group.attempt(ctx, r.call)
		settled := c.settle(ctx, r, reply, sent, err, true)
		if settled {
			return
		}
	}
}

// begin reports whether there is room for a call. If so, its place must later be released.
func (c *Client) begin(ctx context.Context, r *course, effect effect) bool {
	cacheline.Prefetch(&c.writes[r.call.hashSlot]) // see withhold
	r.group = c.fleet.owners[r.call.hashSlot].Load()
	cacheline.Prefetch(&r.group.mu) // whose miss then overlaps that of its share
	if effect.writes() {
		r.call.began, r.call.aging.wallBegan = clocks()
	} else {
		r.call.began = clock()
	}
	r.call.effect, r.call.expires = effect, r.call.began+patience
	r.call.terms = c.termsOf(ctx, r.call)
	c.inheritDoubt(r.call)
	if r.call.terms.class == PriorityEmergency {
		return c.admission.admitEmergency(&r.group.share) > 0
	}
	return c.admission.admit(&r.group.share) > 0
}

// followOwner moves a call to the group that has its hash slot now.
func (c *Client) followOwner(r *course) {
	if owner := c.fleet.owners[r.call.hashSlot].Load(); owner != r.group {
		c.admission.transfer(&r.group.share, &owner.share)
		r.group = owner
	}
}

// settle takes the outcome of an attempt, and either sets the call's own or reports that it must be repeated.
// It is the only place that decides so, and it sees every attempt that a voter may have received. So any error but
// ErrUnknown means that none of them was applied.
func (c *Client) settle(ctx context.Context, r *course, reply []byte, sent bool, err error, mayPause bool) bool {
	if r.call.effect == pinging && awaitsRepair(err) {
		return true
	}
	if err == errHeldBack {
		r.call.attempts--
	}
	verdict := judge(sent, err)
	r.maybeApplied = r.maybeApplied || verdict == uncertain
	unknown := r.maybeApplied && r.call.effect == lasting
	if unknown && verdict == uncertain && sent {
		c.noteDoubt(r.call)
	}
	if isMoving(err) && !unknown && r.call.effect != judging && !r.call.anchored && !c.admission.mayAwaitMove() {
		err = errHeldBack
	}
	loss, lost := err.(*LossError)
	again := false
	if lost && !isStep(ctx) && !r.pipelined {
		again = !c.losses.claim(loss) && r.call.terms.losses == nil // another call may have reported it
	} else if !lost && verdict != answered && verdict != refused && err != errHeldBack {
		again = c.mayRepeat(ctx, r, err, mayPause)
	}
	switch {
	case verdict == answered && unknown && r.call.interimReplies > 0 && unrememberedRefusal(reply) != nil:
		r.err = r.group.givenUp(ctx, ErrUnknown, unrememberedRefusal(reply))
	case verdict == answered && unknown && err != nil && firstWord(err) == "NEEDS":
		r.err = errNeedsInDoubt
	case verdict == answered:
		r.reply, r.err = answer(reply, err)
	case verdict == refused && isUnfit(err):
		r.err = fmt.Errorf("%w: %v", errUnfit, err)
	case again:
		r.call.aging.inDoubt = r.maybeApplied
		c.retries.Add(1)
		return false
	case lost && unknown:
		r.err = errors.Join(err, ErrUnknown)
	case lost:
		r.err = err
	case firstWord(err) == "STALE": // commands with anchors are safe to repeat, whatever earlier attempts did
		r.err = errStale
	case unknown, err == errIDMayBeLost:
		r.err = r.group.givenUp(ctx, ErrUnknown, err)
	case verdict == refused:
		r.err = refusal(err)
	case c.ctx.Err() != nil:
		r.err = ErrClosed
	case err == errHeldBack:
		c.admission.heldBack.Add(1)
		r.err = ErrOverloaded
		if ctx.Err() != nil {
			r.err = errors.Join(r.err, ctx.Err())
		}
	default:
		r.err = r.group.givenUp(ctx, ErrUnavailable, err)
	}
	return true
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
func (c *Client) mayRepeat(ctx context.Context, r *course, failure error, mayPause bool) bool {
	g, call, wait := r.group, r.call, &r.wait
	if !r.maybeApplied && call.terms.isWithdrawn() {
		return false
	}
	// After any other failure the group changes its connection, and paces that itself.
	switch reply, isReply := failure.(errorReply); {
	case c.redirected(g, call, failure):
		call.redirects++
		if call.redirects > 1 && mayPause { // two voters whose maps disagree may send it to and fro
			_ = wait.sleep(ctx)
		}
	case !mayPause, isShed(failure): // its throttle paces it
	case isMoving(failure):
		// A move takes a few rounds, so waits grow slowly: by an eighth of the time so far.
		waited := clock() - call.began
		c.admission.transfer(&g.share, &c.admission.moving)
		_ = sleep(ctx, min(max(waited/8, firstBackoff), longestBackoff))
		c.admission.transfer(&c.admission.moving, &g.share)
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
	case err == errIDMayBeLost:
		return refused
	case !isReply && !sent:
		return notApplied
	case !isReply:
		return uncertain
	case isUnknownTicket(reply):
		return refused // this token may never be accepted, so the write reserves again
	}
	switch word := firstWord(reply); word {
	case "MOVED", "TRYAGAIN", "CLUSTERDOWN":
		return notApplied
	case "ERR", "CROSSSLOT", "EXECABORT", "OOM", "NOAUTH", "NOPERM", "WRONGPASS", "STALE", "TOOLATE":
		return refused
	case "APPLIED", "EARLY": // only raw commands get these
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

// awaitsRepair reports whether a call failed only because its group is closed to aliases.
func awaitsRepair(failure error) bool {
	reply, _ := failure.(errorReply)
	return strings.HasPrefix(string(reply), "TRYAGAIN this group's aliases")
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
