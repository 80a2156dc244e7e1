package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"time"

	"github.com/redis/go-redis/v9"
)

const (
	// patience bounds a command whose context allows longer. It stays well
	// inside the two minutes for which an ID is remembered.
	patience = 90 * time.Second

	// mostDoublings bounds how far an attempt's timeout grows.
	mostDoublings = 5

	firstBackoff   = 2 * time.Millisecond
	longestBackoff = 100 * time.Millisecond
)

// once is a command that go-redis may redirect, but must not resend: only by
// seeing every failure can do tell "not applied" from "unknown".
type once struct{ *redis.Cmd }

func (once) NoRetry() bool { return true }

// effect says whether it matters that a command given up may have been applied.
type effect bool

const (
	harmless effect = false // a read, or a step that is of no consequence alone
	lasting  effect = true
)

// do sends a command that is safe to repeat until it gets an answer. The first
// argument after its name routes it. A null reply is ErrNotFound.
func (c *Client) do(ctx context.Context, effect effect, args ...any) (any, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	maybeApplied := false
	giveUp := func(certain, last, cause error) error {
		if maybeApplied && effect == lasting {
			return errors.Join(fmt.Errorf("%w: %v", ErrUnknown, last), cause)
		}
		return errors.Join(certain, cause)
	}

	for wait, silences := backoff(0), 0; ctx.Err() == nil; {
		cmd := once{redis.NewCmd(ctx, args...)}
		cmd.SetFirstKeyPos(1)
		err := c.attempt(ctx, cmd, silences)
		if silences++; !errors.Is(err, os.ErrDeadlineExceeded) {
			silences = 0
		}
		switch judge(err) {
		case answered:
			return cmd.Val(), answer(err)
		case refused:
			return nil, giveUp(refusal(err), err, nil)
		case uncertain:
			maybeApplied = true
		}
		c.cluster.ReloadState(context.WithoutCancel(ctx))
		if wait.sleep(ctx) != nil || errors.Is(err, redis.ErrClosed) {
			return nil, giveUp(fmt.Errorf("%w: %v", ErrUnavailable, err), err, ctx.Err())
		}
	}
	return nil, giveUp(ErrUnavailable, ctx.Err(), ctx.Err())
}

// attempt sends a command once, after so many attempts on end have timed out.
// One silence is as a rule a frozen leader, whose successor the routing map is
// about to name. More may be a slow disk, so from then on the wait doubles.
func (c *Client) attempt(ctx context.Context, cmd once, silences int) error {
	if silences < 2 {
		return c.cluster.Process(ctx, cmd)
	}
	leader, err := c.cluster.MasterForKey(ctx, cmd.Args()[1].(string))
	if err != nil {
		return err
	}
	return leader.WithTimeout(c.cluster.Options().ReadTimeout<<min(silences-1, mostDoublings)).Process(ctx, cmd)
}

// A verdict is what one attempt shows.
type verdict int

const (
	answered   verdict = iota // the outcome of the command, whichever attempt had it
	refused                   // not applied by this attempt, and another would fare no better
	notApplied                // not applied by this attempt
	uncertain
)

func judge(err error) verdict {
	var reply redis.Error
	var network *net.OpError
	switch {
	case err == nil || err == redis.Nil:
		return answered
	case errors.As(err, &network) && network.Op == "dial", errors.Is(err, redis.ErrPoolTimeout):
		return notApplied
	case !errors.As(err, &reply):
		return uncertain
	}
	switch word := firstWord(reply); word {
	case "MOVED", "TRYAGAIN", "CLUSTERDOWN":
		return notApplied
	case "ERR", "OOM", "NOAUTH", "NOPERM", "WRONGPASS":
		return refused
	default:
		if conditions[word] != nil {
			return answered
		}
		return uncertain
	}
}

func answer(err error) error {
	switch err {
	case nil:
		return nil
	case redis.Nil:
		return ErrNotFound
	}
	return fmt.Errorf("%w (%v)", conditions[firstWord(err)], err)
}

// backoff is the longest that the last wait could have been. Waits are random,
// so that two writers who keep undoing each other's work fall out of step.
type backoff time.Duration

func (b *backoff) sleep(ctx context.Context) error {
	*b = backoff(min(max(2*time.Duration(*b), firstBackoff), longestBackoff))
	return sleep(ctx, rand.N(time.Duration(*b)))
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// outOfTime is the error of a call that stopped between two commands.
func outOfTime(cause error) error { return errors.Join(ErrUnavailable, cause) }
