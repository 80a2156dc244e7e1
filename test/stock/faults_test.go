//go:build full

package stock

import (
	"errors"
	"fmt"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// These show that the faults in docs/limits.md are the libraries' own.

// await waits until a condition holds.
func await(t *testing.T, what string, condition func() error) {
	t.Helper()
	for deadline := time.Now().Add(5 * time.Minute); ; time.Sleep(20 * time.Millisecond) {
		err := condition()
		if err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("waiting until %s: %v", what, err)
		}
	}
}

// A redisCluster is a real one, of one master and its replicas.
type redisCluster struct {
	t      *testing.T
	nodes  []*redis.Client
	master int
}

func startRedisCluster(t *testing.T, nodes int) *redisCluster {
	c, ctx, first := &redisCluster{t: t}, t.Context(), rigtest.Ports(t, 2*nodes)
	for i := range nodes {
		cmd := exec.Command(rigtest.Need(t, "redis-server", "redis-server"), strings.Fields(fmt.Sprintf(
			"--bind 127.0.0.1 --port %d --cluster-port %d --cluster-enabled yes --repl-diskless-sync-delay 0", first+2*i, first+2*i+1))...)
		cmd.Dir = t.TempDir()
		rigtest.Spawn(t, cmd)
		node := direct(t, "127.0.0.1:"+strconv.Itoa(first+2*i))
		c.nodes = append(c.nodes, node)
		await(t, "Redis answers", func() error { return node.Ping(ctx).Err() })
		for other := range i {
			require.NoError(t, node.Do(ctx, "CLUSTER", "MEET", "127.0.0.1", first+2*other, first+2*other+1).Err())
		}
	}
	require.NoError(t, c.nodes[0].ClusterAddSlotsRange(ctx, 0, 16383).Err())
	for _, node := range c.nodes[1:] {
		await(t, "a replica is made", func() error { return node.ClusterReplicate(ctx, c.nodes[0].ClusterMyID(ctx).Val()).Err() })
	}
	for _, node := range c.nodes {
		await(t, "the cluster is up", func() error { return rig.Says(node.ClusterInfo(ctx).Val(), "cluster_state:ok") })
	}
	return c
}

// failOver makes the next node the master, and loses no write.
func (c *redisCluster) failOver() {
	c.master = (c.master + 1) % len(c.nodes)
	node, ctx, asked := c.nodes[c.master], c.t.Context(), time.Time{}
	await(c.t, "a replica takes over", func() error {
		info := node.Info(ctx, "replication").Val()
		if strings.Contains(info, "master_link_status:up") && time.Since(asked) > 5*time.Second { // when Redis gives one up
			asked = time.Now()
			node.ClusterFailover(ctx)
		}
		return rig.Says(info, "role:master")
	})
}

func (c *redisCluster) dropClients(node int) {
	c.nodes[node].ClientKillByFilter(c.t.Context(), "TYPE", "normal")
}

// A store gives an address, and a function that changes its leader and ends the old one's connections.
type store func(*testing.T) (addr string, failOver func())

func realRedis(t *testing.T) (string, func()) {
	c := startRedisCluster(t, 2)
	return c.nodes[1].Options().Addr, func() {
		c.failOver()
		c.dropClients(0)
	}
}

func muster(t *testing.T) (string, func()) {
	f := rigtest.New(t, rig.Options{})
	voters := f.Boot()[0]
	return f.Config.Addr(0, 0), func() { f.Leader(voters...).Restart() }
}

func TestSomeLibrariesDropAWatchInAFailover(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		store        store
		library, env string
		refused      bool
	}{
		"ioredis on Redis":              {realRedis, "ioredis", "DISGUISED=", false},
		"ioredis on Muster":             {muster, "ioredis", "DISGUISED=", true},
		"GLIDE on Redis":                {realRedis, "GLIDE", "DISGUISED=", false},
		"GLIDE on Muster":               {muster, "GLIDE", "DISGUISED=", true},
		"a disguised ioredis on Redis":  {realRedis, "ioredis", "DISGUISED=1", false},
		"a disguised ioredis on Muster": {muster, "ioredis", "DISGUISED=1", false},
	} {
		t.Run(name, func(t *testing.T) {
			addr, failOver := c.store(t)
			watcher, other := open(t, c.library, addr, c.env), open(t, "go-redis", addr)
			do := func(l library, words ...string) (result string) {
				await(t, fmt.Sprint(l.name, " does ", words), func() (err error) {
					result, err = l.do(words...)
					if err != nil && strings.Contains(err.Error(), "IFVERSION") {
						result, err = "refused", nil
					}
					return err
				})
				return result
			}
			do(watcher, "set", "k", "read")
			if got := do(watcher, "watch", "k"); (got == "refused") != c.refused {
				t.Fatalf("WATCH gave %s", got)
			} else if c.refused {
				return
			}
			failOver()
			do(other, "set", "k", "newer")
			do(watcher, "get", "another") // the program's other work
			await(t, "the transaction is not refused", func() error {
				_, err := watcher.do("transact", "k", "stale")
				if err != nil && !rig.Refusal.MatchString(err.Error()) {
					t.Fatalf("the library has noticed: %v", err)
				}
				return err
			})
			if got := do(other, "get", "k"); got != "stale" {
				t.Errorf("the key has %q, so the library no longer drops its watch", got)
			}
		})
	}
}

func TestIoredisReordersAPipelineOnRedisToo(t *testing.T) {
	t.Parallel()
	c := startRedisCluster(t, 5)
	ioredis := open(t, "ioredis", c.nodes[0].Options().Addr)
	await(t, "a pipeline succeeds out of order", func() error {
		if reordered, err := ioredis.do("pipelines"); err != nil || reordered != "0" {
			return err
		}
		c.failOver()
		for range 200 {
			c.dropClients(c.master)
		}
		return errors.New("none has")
	})
}
