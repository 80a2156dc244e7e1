//go:build full

package test

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"github.com/redis/rueidis"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/store/writeid"
)

// A stockClient sends one command, with its key second, and returns the reply as text.
type stockClient func(ctx context.Context, words ...string) (string, error)

// A connector makes a stockClient that starts from some addresses.
type connector func(*testing.T, []string) stockClient

func goRedis(protocol int) connector {
	return func(t *testing.T, addrs []string) stockClient {
		return throughGoRedis(t, redis.NewClusterClient(&redis.ClusterOptions{Addrs: addrs, Protocol: protocol}))
	}
}

func throughGoRedis(t *testing.T, client *redis.ClusterClient) stockClient {
	t.Cleanup(func() { client.Close() })
	return func(ctx context.Context, words ...string) (string, error) {
		var args []any
		for _, word := range words {
			args = append(args, word)
		}
		reply, err := client.Do(ctx, args...).Result()
		return fmt.Sprint(reply), err
	}
}

func newRueidis(t *testing.T, addrs []string) stockClient {
	client, err := rueidis.NewClient(rueidis.ClientOption{InitAddress: addrs, DisableCache: true})
	must(t, err)
	t.Cleanup(client.Close)
	return func(ctx context.Context, words ...string) (string, error) {
		reply, err := client.Do(ctx, client.B().Arbitrary(words[0]).Keys(words[1]).Args(words[2:]...).Build()).ToAny()
		return fmt.Sprint(reply), err
	}
}

// Each script sends the commands that it reads, a line at a time, with its library's
// default settings. It answers each with a line: the reply, or the error that the library raised.
const (
	pythonScript = `
import sys, redis
client = redis.RedisCluster(host="127.0.0.1", port=int(sys.argv[1]))
for line in sys.stdin:
    try:
        print(client.execute_command(*line.split()), flush=True)
    except Exception as error:
        print("failed:", repr(error), flush=True)
`
	nodeScript = `
const client = new (require("ioredis").Cluster)([{ host: "127.0.0.1", port: Number(process.argv[1]) }]);
client.once("ready", () => require("readline").createInterface({ input: process.stdin }).on("line", (line) =>
  client.call(...line.split(" ")).then((reply) => console.log(String(reply)), (error) => console.log("failed:", error.message))));
`
)

var (
	redisPy = relay([]string{"/usr/bin/python3", "-c", "import redis"}, "/usr/bin/python3", "-c", pythonScript)
	ioredis = ioredisWith(nodeScript)
)

func ioredisWith(script string) connector {
	return relay([]string{"node", "-e", "require('ioredis')"}, "node", "-e", script)
}

// relay is for a client that is another program, whose last argument is a port.
// It skips the test unless the probe succeeds.
func relay(probe []string, command ...string) connector {
	return func(t *testing.T, addrs []string) stockClient {
		if err := exec.Command(probe[0], probe[1:]...).Run(); err != nil {
			rigtest.Skip(t, fmt.Errorf("%q fails; .ci/run installs what it needs: %w", probe, err))
		}
		_, port, _ := fleet.SplitAddr(addrs[0])
		cmd := exec.Command(command[0], slices.Concat(command[1:], []string{strconv.Itoa(port)})...)
		in, _ := cmd.StdinPipe() // neither fails before the start
		out, _ := cmd.StdoutPipe()
		rigtest.Spawn(t, cmd)
		lines := bufio.NewScanner(out)
		return func(_ context.Context, words ...string) (string, error) {
			fmt.Fprintln(in, strings.Join(words, " "))
			for lines.Scan() {
				if failure, failed := strings.CutPrefix(lines.Text(), "failed: "); failed {
					return "", errors.New(failure)
				} else if lines.Text() != "" && !strings.HasPrefix(lines.Text(), "-> Redirected") { // as redis-cli says, and after an error
					return lines.Text(), nil
				}
			}
			return "", fmt.Errorf("%s has ended", command[0])
		}
	}
}

// The test only repeats a command that failed. Finding the new leader is left
// to the client, with its default settings.
func TestStockClientsFollowAFailover(t *testing.T) {
	for name, connect := range map[string]connector{
		"go-redis RESP2": goRedis(2), "go-redis RESP3": goRedis(3), "rueidis": newRueidis,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := rigtest.New(t, rig.Options{Groups: 2})
			voters := f.Boot()
			homes := f.Config.Peers(0)
			client := connect(t, homes)
			do := func(words ...string) (reply string) {
				f.Await(strings.Join(words, " "), func() (err error) {
					reply, err = client(t.Context(), words...)
					return err
				})
				return reply
			}
			id := writeid.New()
			createAll := func() (replies []string) {
				for i := range 20 {
					replies = append(replies, do("SESSION.CREATE", fmt.Sprint("ue:", i), "smf-1", "attached", "ID", id))
				}
				return replies
			}

			first := createAll()
			do("SET", "plain", "before")
			f.Leader(voters[0]...).Kill()
			f.Leader(voters[1]...).Term()
			if again := createAll(); !slices.Equal(first, again) {
				t.Errorf("repeated writes got %v, and at first %v", again, first)
			}
			expectText(t, do("SESSION.GET", "ue:7"), "attached", "smf-1")
			expectText(t, do("GET", "plain"), "before")
		})
	}
}

func TestAPipelineKeepsItsOrderAcrossGroups(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Groups: 3})
	f.Boot()
	client := newSaver(t, f).client
	// Each try has keys of its own: an election may leave a plain write in doubt.
	try := 0
	f.Await("a pipeline is answered in full", func() error {
		try++
		pipeline := client.Pipeline()
		var counts []*redis.IntCmd
		for i := range 3000 {
			counts = append(counts, pipeline.Incr(t.Context(), fmt.Sprint(try, ":", i%30)))
		}
		if _, err := pipeline.Exec(t.Context()); err != nil {
			return err
		}
		for i, count := range counts {
			if want := int64(i/30 + 1); count.Val() != want {
				t.Fatalf("command %d of the pipeline got %d, want %d", i, count.Val(), want)
			}
		}
		return nil
	})
}

func run(t *testing.T, program string, args ...string) string {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	return rigtest.Output(t, exec.CommandContext(ctx, program, args...))
}

func TestRedisTools(t *testing.T) {
	t.Parallel()
	cli, benchmark := rigtest.Need(t, "redis-cli", "redis-tools"), rigtest.Need(t, "redis-benchmark", "redis-tools")
	f := rigtest.New(t, rig.Options{Groups: 3})
	first := f.Boot()[0]
	follower := f.Followers(first...)[0]
	port := strconv.Itoa(follower.Port)

	for i := range 10 {
		key, id := fmt.Sprint("ue:", i), writeid.New()
		f.Await("redis-cli creates and reads "+key, func() error {
			run(t, cli, "-c", "-p", port, "SESSION.CREATE", key, "smf-1", "attached", "ID", id)
			return rig.Says(run(t, cli, "-c", "-p", port, "SESSION.GET", key), "attached", "smf-1")
		})
	}

	// redis-benchmark counts errors as operations, so see that the keys are there.
	var out string
	terms := func() (sum uint64) {
		for _, p := range f.Processes() {
			status, err := p.Status()
			must(t, err)
			sum += status.Term
		}
		return sum
	}
	f.Await("redis-benchmark runs with no change of leader", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		leaderPort := strconv.Itoa(f.Leader(first...).Port)
		before := terms()
		printed, err := exec.CommandContext(ctx, benchmark,
			"--cluster", "-p", leaderPort, "-t", "set,get", "-n", "3000", "-r", "1000", "-c", "150", "-q").CombinedOutput()
		// It knows only the leaders that it began with, and a busy machine can cause an election.
		// A voter that has refused a command closes that connection when it leads again.
		out = string(printed)
		if err == nil || strings.Contains(out, "could not find node with ID") {
			return err
		}
		closed := strings.Contains(out, "Connection reset by peer") || strings.Contains(out, "Server closed the connection")
		if !closed && !rig.Refusal.MatchString(out) {
			t.Fatalf("redis-benchmark: %v\n%s", err, out)
		}
		require.Eventually(t, aWhile, "an election explains this:\n"+out, func() bool { return terms() > before })
		return err
	})
	expectText(t, out, "3 master nodes", "SET:", "GET:", "requests per second")
	if keys, err := newSaver(t, f).client.DBSize(t.Context()).Result(); err != nil || keys < 500 {
		t.Errorf("the benchmark left %d keys, %v", keys, err)
	}
}

func TestTLSAndPasswords(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{Settings: fleet.Settings{ClientTLS: "required", ClientPassword: "required"}})
	leader := f.Leader(f.Boot()[0]...)
	trust, password, err := f.Config.ClientCredentials(fleet.DefaultHost)
	must(t, err)
	otherFleet, err := rigtest.New(t, rig.Options{}).Config.DialTLS()
	must(t, err)

	for _, c := range []struct {
		name     string
		trust    *tls.Config
		password string
		want     string
	}{
		{"no TLS", nil, password, "TLS"},
		{"another fleet's authority", otherFleet, password, "certificate"},
		{"no password", trust, "", "NOAUTH"},
		{"a wrong password", trust, "guess", "WRONGPASS"},
	} {
		client := redis.NewClient(&redis.Options{Addr: leader.Addr(), TLSConfig: c.trust, Password: c.password, MaxRetries: -1})
		if err := client.Set(t.Context(), "secret", "stolen", 0).Err(); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("with %s, a write got %v; want an error with %q", c.name, err, c.want)
		}
		client.Close()
	}

	client := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{leader.Addr()}, TLSConfig: trust, Password: password})
	defer client.Close()
	f.Await("a client with both finds that nothing was written", func() error {
		return rig.Says(fmt.Sprint(client.Get(t.Context(), "secret").Err()), redis.Nil.Error())
	})

	for path, open := range map[string]bool{"/livez": true, "/readyz": true, "/v1/status": false, "/metrics": false} {
		response, err := http.Get("http://" + fleet.HTTPAddr(leader.Addr()) + path)
		must(t, err)
		response.Body.Close()
		if denied := response.StatusCode/100 == 4; denied == open {
			t.Errorf("%s without TLS or a password: %s", path, response.Status)
		}
	}
}
