package main

import (
	"bufio"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
)

// stockCmd times a failover as the usual Redis libraries see it. It needs Debian's python3-redis,
// and npm's ioredis and redis on NODE_PATH. All the clients live through the same faults.
type stockCmd struct {
	Faults  []string      `arg:"" enum:"kill,stop,term" help:"What befalls the leader of group 0: kill, stop or term."`
	Clients []string      `default:"go-redis,redis-py,ioredis,node-redis" enum:"go-redis,redis-py,ioredis,node-redis" help:"The libraries."`
	Trials  int           `default:"3" help:"How often each fault happens."`
	Outage  time.Duration `default:"30s" help:"The longest that a fault goes unrepaired."`
}

// A stockClient increments a key, one call at a time and 5 ms apart, and prints each new value.
// It repeats a call that fails. If tuned, it has the settings that docs/start/redis-libraries.md gives.
type stockClient func(ctx context.Context, addrs []string, key string, tuned bool, out io.Writer) error

var (
	//go:embed stock/redis_py.py
	redisPy string
	//go:embed stock/ioredis.js
	ioredis string
	//go:embed stock/node_redis.js
	nodeRedis string

	stockClients = map[string]stockClient{
		"go-redis":   goRedis,
		"redis-py":   script("/usr/bin/python3", "-c", redisPy),
		"ioredis":    script("node", "-e", ioredis),
		"node-redis": script("node", "-e", nodeRedis),
	}
)

func script(command ...string) stockClient {
	return func(ctx context.Context, addrs []string, key string, tuned bool, out io.Writer) error {
		cmd := exec.CommandContext(ctx, command[0], slices.Concat(command[1:], []string{strings.Join(addrs, ","), key, fmt.Sprint(tuned)})...)
		cmd.Stdout, cmd.Stderr = out, os.Stderr
		return cmd.Run()
	}
}

func goRedis(ctx context.Context, addrs []string, key string, tuned bool, out io.Writer) error {
	options := &redis.ClusterOptions{Addrs: addrs}
	if tuned {
		options.DialTimeout, options.ReadTimeout = 200*time.Millisecond, 200*time.Millisecond
		options.DialerRetries, options.MaxRedirects = 1, -1
	}
	client := redis.NewClusterClient(options)
	defer client.Close()
	for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		if n, err := client.Incr(ctx, key).Result(); err == nil {
			fmt.Fprintln(out, n)
		} else if tuned {
			client.ReloadState(ctx)
			time.Sleep(20 * time.Millisecond) // it reloads in the background
		}
	}
	return nil
}

func (c *stockCmd) Run(l *lab) error {
	logging.Disable()
	for _, fault := range c.Faults {
		gaps := map[string][]string{}
		var counters []*counter
		for range c.Trials {
			counters = c.trial(l, fault)
			for _, counter := range counters {
				gaps[counter.name] = append(gaps[counter.name], counter.result)
			}
		}
		for _, counter := range counters {
			fmt.Printf("%-4s %-19s longest gaps %v ms\n", fault, counter.name, gaps[counter.name])
		}
	}
	return nil
}

// trial starts fresh clients, and repairs the fault once all of them have got over it.
func (c *stockCmd) trial(l *lab, fault string) (counters []*counter) {
	ctx, stop := context.WithCancel(l.Ctx)
	var running sync.WaitGroup
	for _, name := range c.Clients {
		for _, settings := range []string{"default", "tuned"} {
			counter := &counter{name: name + ", " + settings}
			counters = append(counters, counter)
			key := fmt.Sprintf("{%s}%s", l.Config.Keyspace().Tags()[0], counter.name)
			replies, out := io.Pipe()
			running.Go(func() { l.Must(counter.follow(replies)) })
			running.Go(func() {
				defer out.Close()
				if err := stockClients[name](ctx, l.Config.Voters[0], key, settings == "tuned", out); ctx.Err() == nil {
					l.Must(fmt.Errorf("%s ended: %w", counter.name, err))
				}
			})
		}
	}
	allAnsweredSince := func(t time.Time) bool {
		return !slices.ContainsFunc(counters, func(c *counter) bool { return !c.answeredSince(t) })
	}
	began := time.Now()
	l.Await("every client has an answer", func() error {
		if !allAnsweredSince(began) {
			return errors.New("some have none")
		}
		return nil
	})
	l.sleep(warmup + rand.N(time.Second)) // out of step with any timer

	leader := l.Leader(l.voters[0]...)
	for _, counter := range counters {
		counter.reset()
	}
	repair := l.strike(leader, fault)
	for struck := time.Now(); !allAnsweredSince(struck.Add(time.Second)) && time.Since(struck) < c.Outage; {
		l.sleep(tick)
	}
	for _, counter := range counters {
		counter.conclude()
	}
	stop()
	l.voters[0][leader.Slot] = repair()
	running.Wait()
	l.AwaitReady(l.voters[0]...)
	l.sleep(settling)
	return counters
}

// settling lets a group that has replaced a frozen leader return to its shortest timeout.
const settling = 10 * time.Second

// A counter follows one client's answers.
type counter struct {
	name, result string

	mu      sync.Mutex
	last    time.Time
	longest time.Duration
}

func (c *counter) follow(replies io.Reader) error {
	before := 0
	for lines := bufio.NewScanner(replies); lines.Scan(); {
		n, err := strconv.Atoi(lines.Text())
		if err != nil || n <= before {
			return fmt.Errorf("%s counted %q after %d", c.name, lines.Text(), before)
		}
		before = n
		c.mu.Lock()
		c.longest, c.last = max(c.longest, time.Since(c.last)), time.Now()
		c.mu.Unlock()
	}
	return nil
}

func (c *counter) answeredSince(t time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.last.After(t)
}

func (c *counter) reset() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.longest = 0
}

// conclude marks a gap that has not ended with ">".
func (c *counter) conclude() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.result = fmt.Sprint(c.longest.Milliseconds())
	if open := time.Since(c.last); open > c.longest {
		c.result = fmt.Sprint(">", open.Milliseconds())
	}
}
