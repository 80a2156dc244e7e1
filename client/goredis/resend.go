package goredis

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/redis/go-redis/v9"

	"example.com/muster/client"
	"example.com/muster/client/internal/commands"
)

// go-redis sends a command again after a timeout or a lost connection, and a whole pipeline again if its first command is turned
// away. No option stops that and keeps redirects. These two hooks let it send a write again only if the last attempt had no effect.

// A pipelineHook gives each of the cluster's pipelines a set of the commands that may not be sent again:
// the writes that may have been applied, and the reads before them, which would see those writes.
// It has each one's error, since go-redis overwrites them all if the context ends between two attempts.
type pipelineHook struct{}

type spentKey struct{}

func (pipelineHook) DialHook(next redis.DialHook) redis.DialHook          { return next }
func (pipelineHook) ProcessHook(next redis.ProcessHook) redis.ProcessHook { return next }

func (pipelineHook) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return func(ctx context.Context, cmds []redis.Cmder) error {
		spent := new(sync.Map)
		err := next(context.WithValue(ctx, spentKey{}, spent), cmds)
		for _, cmd := range cmds {
			if stored, isSpent := spent.Load(cmd); isSpent {
				own, _ := stored.(error)
				cmd.SetErr(own)
				if errors.Is(own, client.ErrUnknown) && !errors.Is(err, client.ErrUnknown) {
					err = errors.Join(own, err)
				}
			}
		}
		return err
	}
}

// An attemptHook sees each attempt at one voter.
type attemptHook struct{ cluster *redis.ClusterClient }

// notSent is a failure to connect.
type notSent struct{ error }

func (e notSent) Unwrap() error { return e.error }

func (attemptHook) DialHook(next redis.DialHook) redis.DialHook { return next }

func (h attemptHook) ProcessHook(next redis.ProcessHook) redis.ProcessHook {
	return func(ctx context.Context, cmd redis.Cmder) error { return h.outcome(ctx, cmd, next(ctx, cmd)) }
}

func (h attemptHook) ProcessPipelineHook(next redis.ProcessPipelineHook) redis.ProcessPipelineHook {
	return func(ctx context.Context, cmds []redis.Cmder) error {
		spent, mayResend := ctx.Value(spentKey{}).(*sync.Map)
		if !mayResend || len(cmds) == 0 || cmds[0].Name() == "multi" { // go-redis repeats no transaction that it has sent in full
			return next(ctx, cmds)
		}
		cmds = slices.DeleteFunc(slices.Clone(cmds), func(cmd redis.Cmder) bool {
			if !commands.MayWrite(cmd.Name()) {
				_, wasSpent := spent.Load(cmd)
				return wasSpent
			}
			_, wasSpent := spent.LoadOrStore(cmd, nil) // a command that was turned away may even come twice in one batch
			return wasSpent
		})
		if len(cmds) == 0 {
			return nil
		}
		for _, cmd := range cmds {
			cmd.SetErr(nil) // or go-redis would leave the last attempt's refusal on a command that gets no reply
		}
		err := next(ctx, cmds)
		overtaken := false // by a later write, which may have been applied
		for _, cmd := range slices.Backward(cmds) {
			failure := cmd.Err()
			_, isReply := errors.AsType[redis.Error](failure)
			cmd.SetErr(h.outcome(ctx, cmd, failure))
			switch {
			case hadNoEffect(failure): // and so had no later command to its hash slot
				spent.Delete(cmd)
			case commands.MayWrite(cmd.Name()):
				overtaken = true
				spent.Store(cmd, cmd.Err())
			case overtaken:
				if failure != nil && !isReply {
					cmd.SetErr(errors.Join(fmt.Errorf("%w: a read before a write got no reply: %v", client.ErrUnknown, failure), ctx.Err()))
				}
				spent.Store(cmd, cmd.Err())
			}
		}
		return err
	}
}

// outcome turns a write's lack of a reply into an error after which go-redis does not repeat it.
// It has go-redis look at the map again then, and when a WATCH gets TRYAGAIN, which voters send it in place of a redirect.
func (h attemptHook) outcome(ctx context.Context, cmd redis.Cmder, err error) error {
	if err == nil {
		return nil
	}
	_, isReply := errors.AsType[redis.Error](err)
	if !isReply || cmd.Name() == "watch" && redis.HasErrorPrefix(err, "TRYAGAIN") {
		h.cluster.ReloadState(ctx)
	}
	if isReply || hadNoEffect(err) || !commands.MayWrite(cmd.Name()) {
		return err
	}
	return errors.Join(fmt.Errorf("%w: %v", client.ErrUnknown, err), ctx.Err())
}

func hadNoEffect(err error) bool {
	_, unsent := errors.AsType[notSent](err)
	return unsent || slices.ContainsFunc([]string{"MOVED", "TRYAGAIN", "CLUSTERDOWN"}, func(word string) bool { return redis.HasErrorPrefix(err, word) })
}
