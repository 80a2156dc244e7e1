package main

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/lab/bench"
	"example.com/muster/internal/lab/bench/oracle"
)

// replicasAwaited is how many replicas must have a write, so that three of five members do. With appendfsync always,
// a member syncs before it answers, or acknowledges.
const replicasAwaited = 2

// valkeyClient sends SETs and GETs to a primary in pipelines, each closed by one WAIT if it writes. That is far
// kinder to Valkey than a WAIT for every write.
//
// A connection has one pipeline in flight at a time, since a WAIT blocks it, and each key keeps to one connection.
// So a key's writes are applied in the order of their stamps, which can therefore serve as versions.
type valkeyClient struct {
	config  bench.ClientConfig
	primary *atomic.Int32
	links   []*valkeyLink
	queued  int
	running sync.WaitGroup
}

type valkeyLink struct {
	conns   [members]*redis.Client
	next    []command
	batches chan []command
}

type command struct {
	ticket oracle.Ticket
	key    string
	value  []byte // empty for a read
}

func (s valkeyStore) Open(config bench.ClientConfig) bench.Client {
	c := &valkeyClient{config: config, primary: &s.leaders[config.Group]}
	for range config.Connections {
		link := &valkeyLink{batches: make(chan []command)}
		c.links = append(c.links, link)
		c.running.Go(func() {
			defer link.close()
			for batch := range link.batches {
				primary := int(c.primary.Load())
				if link.conns[primary] == nil {
					link.conns[primary] = s.dial(config.Group*members + primary)
				}
				config.Deliver(c.exchange(context.Background(), link.conns[primary], batch))
			}
		})
	}
	return c
}

func (l *valkeyLink) close() {
	for _, conn := range l.conns {
		if conn != nil {
			conn.Close()
		}
	}
}

func (c *valkeyClient) Room() bool { return c.queued < c.config.Pipeline }

func (c *valkeyClient) Send(r *bench.Request) {
	link := c.links[r.Key%len(c.links)]
	link.next = append(link.next, command{r.Ticket, string(r.Name), slices.Clone(r.Value)})
	c.queued++
}

func (c *valkeyClient) Flush() {
	for _, link := range c.links {
		if len(link.next) == 0 {
			continue
		}
		select {
		case link.batches <- link.next:
			c.queued, link.next = c.queued-len(link.next), nil
		default:
		}
	}
}

func (c *valkeyClient) Close() {
	for _, link := range c.links {
		close(link.batches)
	}
	c.running.Wait()
}

func (c *valkeyClient) exchange(ctx context.Context, conn *redis.Client, batch []command) []oracle.Answer {
	pipe, writes := conn.Pipeline(), false
	for _, cmd := range batch {
		if len(cmd.value) == 0 {
			pipe.Get(ctx, cmd.key)
		} else {
			pipe.Set(ctx, cmd.key, cmd.value, 0)
			writes = true
		}
	}
	wait := new(redis.Cmd)
	if writes {
		wait = pipe.Do(ctx, "WAIT", replicasAwaited, c.config.Deadline.Milliseconds())
	}
	replies, _ := pipe.Exec(ctx) // each reply has its own error

	answers := make([]oracle.Answer, len(batch))
	for i, cmd := range batch {
		a := oracle.Answer{Ticket: cmd.ticket, Outcome: oracle.Unknown, Fence: 1}
		switch reached, _ := wait.Val().(int64); {
		case replies[i].Err() == redis.Nil:
			a.Outcome = oracle.Absent
		case replies[i].Err() != nil:
		case len(cmd.value) == 0:
			a.Value, _ = replies[i].(*redis.StringCmd).Bytes()
			a.Outcome, a.Version = oracle.Found, oracle.StampOf(a.Value)
		case reached >= replicasAwaited:
			a.Outcome, a.Version = oracle.Saved, oracle.StampOf(cmd.value)
		}
		answers[i] = a
	}
	return answers
}
