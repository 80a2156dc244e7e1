package goredis

import (
	"context"
	"errors"
	"io"
	"testing"

	"github.com/redis/go-redis/v9"

	"example.com/muster/client"
)

// If its context ends between two attempts, go-redis gives that error to every command of a pipeline.
func TestAPipelineThatRunsOutOfTimeKeepsTheOutcomesOfItsWrites(t *testing.T) {
	cluster := redis.NewClusterClient(&redis.ClusterOptions{ClusterSlots: func(context.Context) ([]redis.ClusterSlot, error) { return nil, nil }})
	defer cluster.Close()
	incr := func(key string) *redis.IntCmd { return redis.NewIntCmd(t.Context(), "incr", key) }
	applied, unanswered, unsent := incr("a"), incr("b"), incr("c")
	attempt := attemptHook{cluster}.ProcessPipelineHook(func(context.Context, []redis.Cmder) error {
		unanswered.SetErr(io.EOF)
		unsent.SetErr(notSent{io.EOF})
		return io.EOF
	})
	err := pipelineHook{}.ProcessPipelineHook(func(ctx context.Context, cmds []redis.Cmder) error {
		_ = attempt(ctx, cmds)
		for _, cmd := range cmds {
			cmd.SetErr(context.DeadlineExceeded)
		}
		return context.DeadlineExceeded
	})(t.Context(), []redis.Cmder{applied, unanswered, unsent})
	if applied.Err() != nil || !errors.Is(unanswered.Err(), client.ErrUnknown) || unsent.Err() != context.DeadlineExceeded {
		t.Errorf("[outcome] the writes have the errors %q", []error{applied.Err(), unanswered.Err(), unsent.Err()})
	}
	if !errors.Is(err, client.ErrUnknown) {
		t.Errorf("[outcome] the pipeline has the error %q", err)
	}
}
