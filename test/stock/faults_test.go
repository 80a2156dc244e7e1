//go:build full

package stock

import (
	"fmt"
	"os/exec"
	"slices"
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

// A redisCluster is a real one. Its second master has only hash slot 0.
type redisCluster struct {
	t                       *testing.T
	master, replica, second *redis.Client
}

func startRedisCluster(t *testing.T) redisCluster {
	var nodes [3]*redis.Client
	ctx, first := t.Context(), rigtest.Ports(t, 2*len(nodes))
	for i := range nodes {
		cmd := exec.Command(rigtest.Need(t, "redis-server", "redis-server"), strings.Fields(fmt.Sprintf(
			"--bind 127.0.0.1 --port %d --cluster-port %d --cluster-enabled yes --repl-diskless-sync-delay 0", first+2*i, first+2*i+1))...)
		cmd.Dir = t.TempDir()
		rigtest.Spawn(t, cmd)
		node := direct(t, "127.0.0.1:"+strconv.Itoa(first+2*i))
		nodes[i] = node
		await(t, "Redis answers", func() error { return node.Ping(ctx).Err() })
		for other := range i {
			require.NoError(t, node.Do(ctx, "CLUSTER", "MEET", "127.0.0.1", first+2*other, first+2*other+1).Err())
		}
	}
	c := redisCluster{t, nodes[0], nodes[1], nodes[2]}
	require.NoError(t, c.master.ClusterAddSlotsRange(ctx, 1, 16383).Err())
	require.NoError(t, c.second.ClusterAddSlots(ctx, 0).Err())
	await(t, "a replica is made", func() error { return c.replica.ClusterReplicate(ctx, c.master.ClusterMyID(ctx).Val()).Err() })
	for _, node := range nodes {
		await(t, "the cluster is up", func() error {
			return rig.Says(node.ClusterInfo(ctx).Val()+node.ClusterNodes(ctx).Val(), "cluster_state:ok", "slave")
		})
	}
	return c
}

// failOver makes the replica the master, and loses no write.
func (c redisCluster) failOver() {
	ctx, asked := c.t.Context(), time.Time{}
	await(c.t, "the replica takes over", func() error {
		info := c.replica.Info(ctx, "replication").Val()
		if strings.Contains(info, "master_link_status:up") && time.Since(asked) > 5*time.Second { // when Redis gives one up
			asked = time.Now()
			c.replica.ClusterFailover(ctx)
		}
		return rig.Says(info, "role:master")
	})
	await(c.t, "the old master knows", func() error { return rig.Says(c.master.Info(ctx, "replication").Val(), "role:slave") })
}

func (c redisCluster) dropClients(node *redis.Client) {
	require.NoError(c.t, node.ClientKillByFilter(c.t.Context(), "TYPE", "normal").Err())
}

// A store gives an address, and a function that changes its leader and ends the old one's connections.
type store func(*testing.T) (addr string, failOver func())

func realRedis(t *testing.T) (string, func()) {
	c := startRedisCluster(t)
	return c.second.Options().Addr, func() {
		c.failOver()
		c.dropClients(c.master)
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

// A redirect makes ioredis take its pipeline apart. If the next connection is then lost, each command takes a route of its own.
// Those routes are drawn at random, and now and then they keep the order. So the test has several tries.
func TestIoredisReordersAPipelineOnRedisToo(t *testing.T) {
	t.Parallel()
	const sent = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz"
	for range 5 {
		got := startRedisCluster(t).appendThroughAFailover(sent)
		if strings.Join(slices.Sorted(slices.Values(got)), "") != sent {
			t.Fatalf("the list is %q, which is not the same letters", got)
		} else if !slices.IsSorted(got) {
			return
		}
	}
	t.Error("the letters have kept their order every time")
}

// appendThroughAFailover has ioredis send some letters in a pipeline, which is redirected and then cut. It returns the list.
func (c redisCluster) appendThroughAFailover(letters string) []string {
	t, ctx := c.t, c.t.Context()
	ioredis := open(t, "ioredis", c.second.Options().Addr)
	do := func(words ...string) error {
		_, err := ioredis.do(words...)
		return err
	}
	await(t, "it has its map", func() error { return do("get", "list") })
	c.failOver()
	require.NoError(t, c.replica.Do(ctx, "CLIENT", "PAUSE", time.Hour.Milliseconds(), "WRITE").Err())
	require.NoError(t, do("beginAppends", "list", letters))
	await(t, "the pipeline has followed its redirect", func() error { return rig.Says(c.replica.Info(ctx, "clients").Val(), "blocked_clients:1") })
	c.dropClients(c.replica)
	require.NoError(t, c.replica.ClientUnpause(ctx).Err())
	require.NoError(t, do("awaitAppends"))
	return c.replica.LRange(ctx, "list", 0, -1).Val()
}
