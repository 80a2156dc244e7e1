package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/redis/go-redis/v9"
)

type freezeCommand struct {
	moment
	Group    int           `help:"The group. The host of its preferred leader acts."`
	For      time.Duration `default:"40s" help:"How long the leader is frozen."`
	Sessions int           `default:"5000" help:"How many sessions have a write in flight."`
}

// A crowd is sessions that each get one update, sent to a leader as it freezes
// and again, under the same ID, to its successor.
type crowd struct {
	keys   []string
	fences []int64
}

func (c freezeCommand) Run(h *host) error {
	at := slices.IndexFunc(h.Voters, func(p *process) bool { return p.Group == c.Group && p.Slot == h.config.Preference(c.Group)[0] })
	if at < 0 {
		return nil
	}
	ctx, old := context.Background(), h.Voters[at]
	secure, password, err := h.config.ClientCredentials(cli.Host)
	if err != nil {
		return err
	}
	direct := redis.NewClient(&redis.Options{
		Addr: old.addr(), Password: password, TLSConfig: secure,
		MaxRetries: -1, PoolSize: c.Sessions, ReadTimeout: 2 * c.For,
	})
	defer direct.Close()
	c.await(copyAhead)
	var crowd crowd
	if err := crowd.create(ctx, direct, h.config.Keyspace().Anchors()[c.Group], c.Sessions); err != nil {
		return err
	}
	crowd.flood(ctx, direct, "warm")() // opens the connections
	heir, err := h.copyOf(old)
	if err != nil {
		return err
	}

	began := c.await(0)
	late := crowd.flood(ctx, direct, "first")
	old.signal(syscall.SIGSTOP)
	defer old.signal(syscall.SIGCONT)
	h.succeed(old, heir)
	h.Strays = append(h.Strays, old)
	if err := h.start(heir); err != nil {
		return err
	}
	if err := h.awaitReady([]*process{heir}, began, c.For); err != nil {
		return err
	}
	routed := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{heir.addr()}, Password: password, TLSConfig: secure})
	defer routed.Close()
	first, second := crowd.update(ctx, routed, "first"), crowd.update(ctx, routed, "second")

	time.Sleep(time.Until(began.Add(c.For)))
	old.signal(syscall.SIGCONT)
	if err := watchNeverReady([]*process{old}, 10*time.Second); err != nil {
		return err
	}
	return crowd.check(ctx, routed, late(), first, second)
}

func (c *crowd) create(ctx context.Context, client *redis.Client, tag string, sessions int) error {
	pipe, run := client.Pipeline(), time.Now().Unix()
	for i := range sessions {
		c.keys = append(c.keys, fmt.Sprintf("{%s}frozen-%d-%d", tag, run, i))
		pipe.Do(ctx, "SESSION.CREATE", c.keys[i], "scale", "", "TTL", time.Hour.Milliseconds())
	}
	replies, err := pipe.Exec(ctx)
	if err != nil {
		return fmt.Errorf("creating sessions on the preferred leader: %w", err)
	}
	for _, reply := range replies {
		c.fences = append(c.fences, reply.(*redis.Cmd).Val().([]any)[1].(int64))
	}
	return nil
}

func value(id string) string { return id + strings.Repeat(".", 1024-len(id)) }

func (c *crowd) update(ctx context.Context, client redis.Cmdable, id string) (replies []*redis.Cmd) {
	pipe := client.Pipeline()
	for i, key := range c.keys {
		replies = append(replies, pipe.Do(ctx, "SESSION.UPDATE", key, c.fences[i], value(id), "ID", id))
	}
	_, _ = pipe.Exec(ctx) // each reply has its own error
	return replies
}

// flood sends updates in many pipelines, and returns as soon as one
// has been answered: the rest are then at every stage. Wait gives all the replies.
func (c *crowd) flood(ctx context.Context, client *redis.Client, id string) (wait func() []*redis.Cmd) {
	const pipeline = 100
	replies, answered := make([]*redis.Cmd, len(c.keys)), make(chan struct{}, len(c.keys))
	var wg sync.WaitGroup
	for from := 0; from < len(c.keys); from += pipeline {
		to := min(from+pipeline, len(c.keys))
		wg.Go(func() {
			part := crowd{keys: c.keys[from:to], fences: c.fences[from:to]}
			copy(replies[from:], part.update(ctx, client, id))
			answered <- struct{}{}
		})
	}
	<-answered
	return func() []*redis.Cmd {
		wg.Wait()
		return replies
	}
}

// check requires that the frozen leader's answers agree with its successor's,
// and that nothing has overwritten the second update.
func (c *crowd) check(ctx context.Context, client *redis.ClusterClient, late, first, second []*redis.Cmd) error {
	outcomes := map[string]int{}
	for i, key := range c.keys {
		now, err := client.Do(ctx, "SESSION.GET", key).Slice()
		switch {
		case err != nil || first[i].Err() != nil || second[i].Err() != nil:
			return fmt.Errorf("%s: %v; %v; %v", key, err, first[i].Err(), second[i].Err())
		case now[0] != value("second") || now[1] != second[i].Val().([]any)[0]:
			return fmt.Errorf("%s has changed since its last update", key)
		case late[i].Err() != nil:
			word, _, _ := strings.Cut(late[i].Err().Error(), " ")
			outcomes[word]++
		case !slices.Equal(late[i].Val().([]any), first[i].Val().([]any)):
			return fmt.Errorf("%s: one write took effect twice", key)
		default:
			outcomes["saved"]++
		}
	}
	fmt.Printf("the old leader was never ready; none of %d writes took effect twice; its answers: %v\n", len(c.keys), outcomes)
	return nil
}
