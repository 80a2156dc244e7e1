package test

import (
	"bufio"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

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
require("readline").createInterface({ input: process.stdin }).on("line", (line) =>
  client.call(...line.split(" ")).then((reply) => console.log(String(reply)), (error) => console.log("failed:", error.message)));
`
)

// A lineClient sends a command, and returns the reply or the error as text.
type lineClient func(command string) string

// scriptClient skips the test unless the probe succeeds.
func scriptClient(probe []string, command func(port string) []string) func(*testing.T, *rig.Process) lineClient {
	return func(t *testing.T, seed *rig.Process) lineClient {
		if err := exec.Command(probe[0], probe[1:]...).Run(); err != nil {
			rigtest.Skip(t, fmt.Errorf("%q fails; .ci/run installs what it needs: %w", probe, err))
		}
		words := command(strconv.Itoa(seed.Port))
		cmd := exec.CommandContext(t.Context(), words[0], words[1:]...)
		in, err := cmd.StdinPipe()
		must(t, err)
		out, err := cmd.StdoutPipe()
		must(t, err)
		must(t, rig.Spawn(cmd))
		t.Cleanup(func() { _ = cmd.Wait() })
		lines := bufio.NewScanner(out)
		return func(command string) string {
			fmt.Fprintln(in, command)
			for lines.Scan() && strings.HasPrefix(lines.Text(), "-> Redirected") { // as redis-cli says
			}
			return lines.Text()
		}
	}
}

func libraryClient(connect func(*testing.T, []string) stockClient) func(*testing.T, *rig.Process) lineClient {
	return func(t *testing.T, seed *rig.Process) lineClient {
		client := connect(t, []string{seed.Addr()})
		return func(command string) string {
			reply, err := client(t.Context(), strings.Fields(command)...)
			if err != nil {
				return "failed: " + err.Error()
			}
			return reply
		}
	}
}

// returnsToLead counts the times that one of the processes was elected after it had led before.
func returnsToLead(processes []*rig.Process) (n int) {
	for _, p := range processes {
		n += max(strings.Count(p.Log(), `msg="elected leader"`)-1, 0)
	}
	return n
}

// INCR has no ID, so an error, a lost write or a doubled one shows in the count.
//
// A resize ends no connection, but elections on a starved machine can: a voter that leads again
// closes those that it redirected meanwhile. Only then is a command repeated, and its count must still be right.
func TestStockClientsSeeOnlyRedirectsInAResize(t *testing.T) {
	for name, connect := range map[string]func(*testing.T, *rig.Process) lineClient{
		"go-redis": libraryClient(goRedis(3)), "rueidis": libraryClient(newRueidis),
		"redis-py": scriptClient([]string{"/usr/bin/python3", "-c", "import redis"},
			func(port string) []string { return []string{"/usr/bin/python3", "-c", pythonScript, port} }),
		"ioredis": scriptClient([]string{"node", "-e", "require('ioredis')"},
			func(port string) []string { return []string{"node", "-e", nodeScript, port} }),
		"redis-cli": scriptClient([]string{"redis-cli", "--version"},
			func(port string) []string { return []string{"redis-cli", "-c", "-p", port} }),
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := rigtest.New(t, rig.Options{Groups: 2})
			voters := f.Boot()
			client := connect(t, voters[0][0])
			var rounds atomic.Int64
			var over atomic.Bool
			var load sync.WaitGroup
			closed := 0
			defer func() {
				over.Store(true)
				load.Wait()
				if returns := returnsToLead(slices.Concat(voters...)); closed > returns {
					t.Errorf("%d connections were closed, but a former leader was elected only %d times", closed, returns)
				}
			}()
			load.Go(func() {
				for ; !over.Load() && !t.Failed(); rounds.Add(1) {
					for i := range 24 {
						command, want := fmt.Sprint("INCR ue:", i), fmt.Sprint(rounds.Load()+1)
						got := client(command)
						if got == "failed: EOF" || strings.HasSuffix(got, "connection reset by peer") {
							closed++
							got = client(command)
						}
						if got != want {
							t.Errorf("increment %s of counter %d got %q", want, i, got)
						}
					}
				}
			})
			awaitRounds := func() {
				enough := rounds.Load() + 2
				f.Await("every counter is incremented", func() error {
					if rounds.Load() < enough && !t.Failed() {
						return fmt.Errorf("it is in round %d", rounds.Load())
					}
					return nil
				})
			}
			awaitRounds()
			voters = append(voters, f.Enlarge(4)...)
			for _, groups := range []string{"4", "3", "1"} {
				f.MustRun("resize", "--groups", groups, "--linger", "0s")
				awaitRounds()
			}
			rig.Kill(slices.Concat(voters[1:]...)...)
			awaitRounds()
		})
	}
}

func TestPodsFollowAResizeFromTheManifests(t *testing.T) {
	onNetwork(t, rig.Options{Pods: true}, func(g *group) {
		if out, err := g.Run("resize", "--groups", "3"); err == nil || !strings.Contains(out, "--files-only") {
			t.Errorf("with no pods for the new groups, it says:\n%s", out)
		}
		added := g.Enlarge(3)
		g.MustRun("resize", "--groups", "3")
		g.save(20)
		if out, err := g.Run("resize", "--groups", "2", "--files-only"); err == nil || !strings.Contains(out, "must be empty") {
			t.Errorf("asked to retire a group that has hash slots, it says:\n%s", out)
		}

		// The operator's pod lacks the authority's key, and cannot change its fleet.toml.
		authority := g.Config.Dir + "/operator/authority.pem"
		run(t, "mv", authority, authority+".outside")
		_, code, _ := strings.Cut(g.MustRun("resize", "--groups", "2"), "--confirm ")
		run(t, "mv", authority+".outside", authority)
		expectText(t, g.MustRun("resize", "--groups", "2", "--files-only", "--confirm", strings.Fields(code)[0]), "group in (2)")
		g.Reload()
		g.Delete(added[1]...)
		g.save(20)
		g.verify()
		g.AwaitReady(g.voters...) // the same processes
	})
}
