package main

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/bench/oracle"
	"example.com/muster/internal/lab/bench/target"
	"example.com/muster/internal/store/keyspace"
)

// copies is how many replicas must have a write, so that three of five members do.
const copies = 2

type redisCmd struct {
	Masters int `default:"1" help:"Masters, each of which counts as a group."`
	// NoRewrite raised the load that Redis held from 12,000 to 48,000 operations a second. It is off because no real server
	// can let that file grow for ever. Turn it on to see Redis at its best. See journal/runs/first-benchmarks.md.
	NoRewrite   bool          `help:"Let the append-only file grow without bound, which spares Redis the stalls of rewriting it."`
	NodeTimeout time.Duration `default:"15s" help:"cluster-node-timeout, by default Redis's own."`
	trial
}

func (c *redisCmd) Run(ctx context.Context) error {
	if c.KillLeader > 0 && c.Masters < 3 {
		return errors.New("only a majority of masters can promote a replica: add --masters 3 --groups 0")
	}
	version, err := exec.Command("redis-server", "--version").Output()
	if err != nil {
		return fmt.Errorf("%w; install Debian's redis-server", err)
	}
	title := strings.Join(strings.Fields(string(version))[:3], " ") + ", cluster, appendfsync always, WAIT 2"
	rewriteAt := "100" // percent of growth, as by default
	if c.NoRewrite {
		rewriteAt, title = "0", title+", no rewrites"
	}
	return c.run(ctx, c.Masters, func(p *processes) (cluster, string, error) {
		return redisStore{p}, title, redisStore{p}.start(ctx, rewriteAt, c.NodeTimeout)
	})
}

// redisStore sends SETs and GETs to the masters in pipelines, each closed by one WAIT. That is far
// kinder to Redis than a WAIT for every write.
type redisStore struct{ *processes }

func (s redisStore) start(ctx context.Context, rewriteAt string, nodeTimeout time.Duration) error {
	for m := range members * s.groups {
		err := s.processes.start("redis-server", "--bind", "127.0.0.1", "--port", s.port(m),
			"--cluster-enabled", "yes", "--cluster-port", s.peerPort(m), "--repl-diskless-sync-delay", "0",
			"--cluster-node-timeout", fmt.Sprint(nodeTimeout.Milliseconds()),
			"--appendonly", "yes", "--appendfsync", "always", "--save", "", "--auto-aof-rewrite-percentage", rewriteAt)
		if err != nil {
			return err
		}
	}
	for _, step := range []func(context.Context, *redis.Client, int) error{s.meet, s.takeRole, s.serving} {
		for m := range members * s.groups {
			member := s.dial(m)
			err := eventually(ctx, func(ctx context.Context) error { return step(ctx, member, m) })
			if err = errors.Join(err, member.Close()); err != nil {
				return fmt.Errorf("member %d: %w", m, err)
			}
		}
	}
	return nil
}

func (s redisStore) dial(m int) *redis.Client {
	return redis.NewClient(&redis.Options{Addr: s.addr(m), Protocol: 2, MaxRetries: -1, DialerRetries: 1, PoolSize: 1, ReadTimeout: startup})
}

func (s redisStore) meet(ctx context.Context, member *redis.Client, m int) error {
	master := m - m%members
	if m == master {
		master = 0
	}
	return member.Do(ctx, "CLUSTER", "MEET", "127.0.0.1", s.port(master), s.peerPort(master)).Err()
}

func (s redisStore) takeRole(ctx context.Context, member *redis.Client, m int) error {
	if m%members == 0 {
		owned := keyspace.Even(s.groups).RangesOf(m / members)[0]
		first, last := owned.First, owned.Last
		return member.Do(ctx, "CLUSTER", "ADDSLOTSRANGE", first, last).Err()
	}
	master := s.dial(m - m%members)
	defer master.Close()
	id, err := master.Do(ctx, "CLUSTER", "MYID").Text()
	if err != nil {
		return err
	}
	return member.ClusterReplicate(ctx, id).Err()
}

func (s redisStore) serving(ctx context.Context, member *redis.Client, m int) error {
	info := member.ClusterInfo(ctx).Val() + member.Info(ctx, "replication").Val()
	if !strings.Contains(info, "cluster_state:ok") || m%members == 0 && strings.Count(info, "state=online") < members-1 {
		return fmt.Errorf("not ready:\n%s", info)
	}
	return nil
}

func (s redisStore) findLeader(ctx context.Context) error {
	for m := range members {
		member := s.dial(m)
		info := member.Info(ctx, "replication").Val()
		if member.Close(); strings.Contains(info, "role:master") {
			s.leader.Store(int32(m))
			return nil
		}
	}
	return errors.New("group 0 has no master")
}

func (s redisStore) KeyPrefix(group int) string {
	return target.KeyPrefixes(keyspace.Even(s.groups))[group]
}

func (s redisStore) Open(config bench.ClientConfig) bench.Client {
	c := &redisClient{config: config, master: new(atomic.Int32), batches: make(chan []command), done: make(chan struct{})}
	if config.Group == 0 {
		c.master = &s.leader
	}
	for m := range members {
		c.conns[m] = s.dial(config.Group*members + m)
	}
	go c.serve()
	return c
}

// redisClient has one pipeline in flight at a time, since a WAIT blocks its connection. That also
// applies each key's writes in the order of their stamps, which can therefore serve as versions.
type redisClient struct {
	config  bench.ClientConfig
	conns   [members]*redis.Client // each connects at its first pipeline
	master  *atomic.Int32
	next    []command
	batches chan []command
	done    chan struct{}
}

type command struct {
	ticket oracle.Ticket
	key    string
	value  []byte // empty for a read
}

func (c *redisClient) Room() bool { return len(c.next) < c.config.Pipeline }

func (c *redisClient) Send(r *bench.Request) {
	c.next = append(c.next, command{r.Ticket, string(r.Name), slices.Clone(r.Value)})
}

func (c *redisClient) Flush() {
	if len(c.next) == 0 {
		return
	}
	select {
	case c.batches <- c.next:
		c.next = nil
	default:
	}
}

func (c *redisClient) Close() {
	close(c.batches)
	for _, conn := range c.conns {
		conn.Close()
	}
	<-c.done
}

func (c *redisClient) serve() {
	defer close(c.done)
	for batch := range c.batches {
		c.config.Deliver(c.exchange(context.Background(), batch))
	}
}

func (c *redisClient) exchange(ctx context.Context, batch []command) []oracle.Answer {
	pipe := c.conns[c.master.Load()].Pipeline()
	for _, cmd := range batch {
		if len(cmd.value) == 0 {
			pipe.Get(ctx, cmd.key)
		} else {
			pipe.Set(ctx, cmd.key, cmd.value, 0)
		}
	}
	wait := pipe.Do(ctx, "WAIT", copies, c.config.Deadline.Milliseconds())
	replies, _ := pipe.Exec(ctx) // each reply has its own error
	reached, _ := wait.Int()

	answers := make([]oracle.Answer, len(batch))
	for i, cmd := range batch {
		a := oracle.Answer{Ticket: cmd.ticket, Outcome: oracle.Unknown, Fence: 1}
		switch err := replies[i].Err(); {
		case err == redis.Nil:
			a.Outcome = oracle.Absent
		case err == nil && len(cmd.value) == 0:
			a.Value, _ = replies[i].(*redis.StringCmd).Bytes()
			a.Outcome, a.Version = oracle.Found, oracle.StampOf(a.Value)
		case err == nil && reached >= copies:
			a.Outcome, a.Version = oracle.Saved, oracle.StampOf(cmd.value)
		}
		answers[i] = a
	}
	return answers
}
