//go:build full

package test

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func redisCLI(t *testing.T, addrs []string) stockClient {
	cli := rigtest.Need(t, "redis-cli", "redis-tools")
	_, port, _ := fleet.SplitAddr(addrs[0])
	return func(ctx context.Context, words ...string) (string, error) {
		out, err := exec.CommandContext(ctx, cli, append([]string{"-c", "-p", strconv.Itoa(port)}, words...)...).Output()
		return strings.TrimSpace(string(out)), err
	}
}

// A counter goes up by one with every call, while its hash slot goes back and forth.
// Each return closes a connection, perhaps after a refusal. Only rueidis may notice, and go-redis if the moves
// outrun its map. Those calls must not have counted.
func TestStockClientsSeeOnlyRedirectsDuringMoves(t *testing.T) {
	const settled = "go-redis with time to reload its map"
	var reloading *redis.ClusterClient
	for name, connect := range map[string]connector{
		settled: func(t *testing.T, addrs []string) stockClient {
			reloading = redis.NewClusterClient(&redis.ClusterOptions{Addrs: addrs, Protocol: 3})
			return throughGoRedis(t, reloading)
		},
		"go-redis": goRedis(3), "rueidis": newRueidis, "redis-cli": redisCLI, "redis-py": redisPy, "ioredis": ioredis,
	} {
		t.Run(name, func(t *testing.T) {
			g := newTwoGroups(t)
			homes := g.Config.Peers(0)
			client, stalls := connect(t, homes), rigtest.WatchStalls(t)
			var calls, closings, refusals atomic.Int64
			ctx, stop := context.WithCancel(t.Context())
			ended := make(chan struct{})
			defer func() { stop(); <-ended }()
			go func() {
				defer close(ended)
				for last, inDoubt := 0, 0; ctx.Err() == nil; calls.Add(1) {
					began := time.Now()
					reply, err := client(t.Context(), "INCR", "ue")
					n, _ := strconv.Atoi(reply)
					switch {
					case strings.Contains(fmt.Sprint(reply, err), "UNKNOWN"): // an election, on a crowded machine
						inDoubt++
					case strings.Contains(fmt.Sprint(reply, err), "TRYAGAIN moving") && time.Since(began) >= time.Second:
						// The documented answer once a move has taken a second. It must not have counted.
					case stallExplains(stalls, began, reply, err): // go-redis has spent its attempts on such a move
					case name == "rueidis" && wasClosed(err) && closings.Add(-1) >= 0:
					case name == "rueidis" && wasSpent(err) && refusals.Add(-1) >= 0:
					case name == "go-redis" && (redis.HasErrorPrefix(err, "MOVED") || wasSpent(err)) && refusals.Add(-1) >= 0:
					case err != nil || n <= last || n > last+1+inDoubt:
						t.Errorf("after %d, the counter is %q: %v", last, reply, err)
						stop()
					default:
						last, inDoubt = n, 0
					}
				}
			}()
			for move := range 6 {
				enough := calls.Load() + 3
				hasMadeEnough := func() error {
					if calls.Load() < enough && !t.Failed() {
						return fmt.Errorf("it has made %d", calls.Load())
					}
					return nil
				}
				g.Await("the client has made some calls", hasMadeEnough)
				if name == settled && move > 0 {
					g.awaitOwnerIn(reloading, "ue")
					enough = calls.Load() + 1
					g.Await("its last redirected call has ended", hasMadeEnough)
					time.Sleep(time.Second) // for which a voter takes a redirected connection to be in a pipeline, and does not close it
				}
				closings.Store(int64(min(move, 1)))
				refusals.Store(int64(min(move, 1)))
				g.finish(g.order("ue"))
			}
		})
	}
}

// awaitOwnerIn waits until a client's map gives a key to the group that has it.
func (g *twoGroups) awaitOwnerIn(client *redis.ClusterClient, key string) {
	owner := g.finished.OwnerOfKey([]byte(key))
	g.Await("the client has reloaded its map", func() error {
		master, err := client.MasterForKey(g.t.Context(), key)
		if err == nil && !slices.Contains(g.Config.Peers(owner), master.Options().Addr) && !g.t.Failed() {
			return fmt.Errorf("it names %s", master.Options().Addr)
		}
		return err
	})
}

func TestAParcelTravelsWithTLSAndAPassword(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 2, Settings: fleet.Settings{ClientTLS: "required", ClientPassword: "required"}})
	voters := f.Boot()
	trust, password, err := f.Config.ClientCredentials(fleet.DefaultHost)
	must(t, err)
	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{voters[0][0].Addr()}, TLSConfig: trust, Password: password})
	defer client.Close()
	f.Await("the key is set", func() error { return client.Set(t.Context(), "b", "kept", 0).Err() })
	f.MustRun("move", "--key", "b", "--to", "1")
	f.Await("the target has it", func() error { return rig.Says(client.Get(t.Context(), "b").String(), "kept") })
}
