package sweeper

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/fleet"
)

// ask sends a command for each reservation to the group of the command's first
// argument, one group after another, and passes on the replies that are no errors.
func (s sweeper) ask(ctx context.Context, batch []*reservation, command func(*reservation) []any, replied func(*reservation, any)) (failure error) {
	keyspace := s.Routes().Keyspace
	byGroup := map[int][]*reservation{}
	for _, r := range batch {
		group := keyspace.OwnerOfKey([]byte(command(r)[1].(string)))
		byGroup[group] = append(byGroup[group], r)
	}
	for group, part := range byGroup {
		if err := s.askGroup(ctx, group, part, command, replied); err != nil {
			failure = fmt.Errorf("group %d: %w", group, err)
		}
	}
	return failure
}

func (s sweeper) askGroup(ctx context.Context, group int, part []*reservation, command func(*reservation) []any, replied func(*reservation, any)) error {
	if err := sleep(ctx, dialCost); err != nil {
		return err
	}
	leader, err := s.dial(group)
	if err != nil {
		return err
	}
	defer leader.Close()
	for chunk := range slices.Chunk(part, pipelineSize) {
		pipeline := leader.Pipeline()
		var cmds []*redis.Cmd
		for _, r := range chunk {
			cmds = append(cmds, pipeline.Do(ctx, command(r)...))
		}
		pipeline.Exec(ctx) // each command has its own error
		for i, cmd := range cmds {
			if reply, err := cmd.Result(); err == nil {
				replied(chunk[i], reply)
			} else if !redis.HasErrorPrefix(err, "EXISTS") {
				return err
			}
		}
		if err := sleep(ctx, time.Duration(len(chunk))*commandCost); err != nil {
			return err
		}
	}
	return nil
}

// dial makes a client of a group's leader. Connections are not kept, or 400
// groups would hold 160,000 of them.
func (s sweeper) dial(group int) (*redis.Client, error) {
	addr := s.Routes().Routes[group].LeaderAddr()
	config, password, err := s.Credentials(fleet.HostOf(addr))
	if err != nil {
		return nil, err
	}
	return redis.NewClient(&redis.Options{
		Addr: addr, TLSConfig: config, Password: password, Protocol: 2, DisableIdentity: true,
		PoolSize: 1, MaxRetries: -1, DialerRetries: 1, DialTimeout: timeout, ReadTimeout: timeout,
	}), nil
}
