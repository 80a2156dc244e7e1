package sweeper

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sync/errgroup"

	"example.com/muster/internal/operate/fleet"
)

const (
	// pipelineSize commands are sent at once, on each of at most maxConnections.
	pipelineSize   = 512
	maxConnections = 8
	// A connection is given at most commandsPerConnection, so that one group's
	// share of a large batch is sent on several.
	commandsPerConnection = 4 * pipelineSize
	timeout               = 2 * time.Second
)

// A step is one command of the protocol, to be sent for many reservations.
type step struct {
	// command returns the command's words. The second one routes it.
	command func(*reservation) []any
	// replied is given each reply that is not an error. Calls may be concurrent.
	replied func(*reservation, any)
	paced   bool
}

// ask performs a step for each reservation of a batch. It carries on past a
// group that is down, and returns the first such error.
func (s *sweeper) ask(ctx context.Context, batch []*reservation, st step) error {
	keyspace := s.Routes().Keyspace
	byGroup := map[int][]*reservation{}
	for _, r := range batch {
		group := keyspace.OwnerOfKey([]byte(st.command(r)[1].(string)))
		byGroup[group] = append(byGroup[group], r)
	}
	var connections errgroup.Group
	connections.SetLimit(maxConnections)
	for group, share := range byGroup {
		for part := range slices.Chunk(share, commandsPerConnection) {
			if st.paced && s.pacer.spend(ctx, dialCost+time.Duration(len(part))*checkCost) != nil {
				break
			}
			connections.Go(func() error {
				if err := s.askGroup(ctx, group, part, st); err != nil {
					return fmt.Errorf("group %d: %w", group, err)
				}
				return nil
			})
		}
	}
	return connections.Wait()
}

func (s *sweeper) askGroup(ctx context.Context, group int, part []*reservation, st step) error {
	leader, err := s.dial(group)
	if err != nil {
		return err
	}
	defer leader.Close()
	for chunk := range slices.Chunk(part, pipelineSize) {
		pipeline := leader.Pipeline()
		var cmds []*redis.Cmd
		for _, r := range chunk {
			cmds = append(cmds, pipeline.Do(ctx, st.command(r)...))
		}
		pipeline.Exec(ctx) // each command has its own error
		for i, cmd := range cmds {
			if reply, err := cmd.Result(); err == nil {
				st.replied(chunk[i], reply)
			} else if !redis.HasErrorPrefix(err, "EXISTS") {
				return err
			}
		}
	}
	return nil
}

// dial makes a client of a group's leader. Connections are not kept, or 400
// groups would hold 160,000 of them.
func (s *sweeper) dial(group int) (*redis.Client, error) {
	addr := s.Routes().Route(group).LeaderAddr()
	config, login, err := s.Credentials(group, fleet.HostOf(addr))
	if err != nil {
		return nil, err
	}
	return redis.NewClient(&redis.Options{
		Addr: addr, TLSConfig: config, Username: login.User, Password: login.Password, Protocol: 2, DisableIdentity: true,
		PoolSize: 1, MaxRetries: -1, DialerRetries: 1, DialTimeout: timeout, ReadTimeout: timeout,
	}), nil
}
