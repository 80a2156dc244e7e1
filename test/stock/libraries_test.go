//go:build full

package stock

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/redis/go-redis/v9"
	"github.com/redis/go-redis/v9/logging"
	"github.com/redis/rueidis"

	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

func TestMain(m *testing.M) {
	logging.Disable()
	os.Exit(m.Run())
}

var everyLibrary = []string{"go-redis", "rueidis", "ioredis", "node-redis", "GLIDE", "redis-py", "phpredis", "redis-rb"}

// fromReplicas, in a library's environment, makes it prefer replicas for reads.
const fromReplicas = "REPLICAS=1"

// A library is a cluster client. Every one can do "set key value" and "get key".
type library struct {
	name string
	do   func(words ...string) (string, error)
}

func openAll(t *testing.T, names []string, addr string, env ...string) (all []library) {
	for _, name := range names {
		all = append(all, open(t, name, addr, env...))
	}
	return all
}

func open(t *testing.T, name, addr string, env ...string) library {
	switch replicas := len(env) > 0 && env[0] == fromReplicas; name {
	case "go-redis":
		return library{name, openGoRedis(t, addr, replicas)}
	case "rueidis":
		return library{name, openRueidis(t, addr, replicas)}
	}
	return library{name, drive(t, name, addr, env)}
}

func openGoRedis(t *testing.T, addr string, replicas bool) func(...string) (string, error) {
	c := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{addr}, ReadOnly: replicas})
	t.Cleanup(func() { c.Close() })
	return func(words ...string) (string, error) {
		if words[0] == "get" {
			return c.Get(t.Context(), words[1]).Result()
		}
		return c.Set(t.Context(), words[1], words[2], 0).Result()
	}
}

func openRueidis(t *testing.T, addr string, replicas bool) func(...string) (string, error) {
	options := rueidis.ClientOption{InitAddress: []string{addr}, DisableCache: true}
	if replicas {
		options.SendToReplicas = func(c rueidis.Completed) bool { return c.IsReadOnly() }
	}
	c, err := rueidis.NewClient(options)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return func(words ...string) (string, error) {
		if words[0] == "get" {
			return c.Do(t.Context(), c.B().Get().Key(words[1]).Build()).ToString()
		}
		return c.Do(t.Context(), c.B().Set().Key(words[1]).Value(words[2]).Build()).ToString()
	}
}

// driverOf returns the interpreter and the script that drive a library, or skips the test.
func driverOf(t *testing.T, name string) (interpreter, script string) {
	d := map[string][4]string{
		"ioredis":    {"node", "js", "-e", `require("ioredis")`},
		"node-redis": {"node", "js", "-e", `require("redis")`},
		"GLIDE":      {"node", "js", "-e", `require("@valkey/valkey-glide")`},
		"redis-py":   {os.Getenv("MUSTER_NEW_PYTHON"), "py", "-c", "import redis"}, // Debian's has no WATCH for a cluster
		"phpredis":   {"php", "php", "--ri", "redis"},
		"redis-rb":   {"ruby", "rb", "-e", `require "redis"`},
	}[name]
	if _, err := rig.CombinedOutput(exec.Command(d[0], d[2], d[3])); err != nil {
		rigtest.Skip(t, fmt.Errorf("%s is missing: see .ci/install (%w)", name, err))
	}
	return d[0], "testdata/driver." + d[1]
}

// drive starts a script that takes a command on each line, and prints a line for it: = and the result, or an error.
func drive(t *testing.T, name, addr string, env []string) func(...string) (string, error) {
	host, port, err := net.SplitHostPort(addr)
	require.NoError(t, err)
	interpreter, script := driverOf(t, name)
	cmd := exec.Command(interpreter, script, name, host, port)
	cmd.Env, cmd.Stderr = append(os.Environ(), env...), os.Stderr
	in, errIn := cmd.StdinPipe()
	out, errOut := cmd.StdoutPipe()
	require.NoError(t, errors.Join(errIn, errOut))
	rigtest.Spawn(t, cmd)
	lines := bufio.NewScanner(out)
	return func(words ...string) (string, error) {
		fmt.Fprintln(in, strings.Join(words, " "))
		if !lines.Scan() {
			t.Fatalf("%s ended at %q: %v", name, words, cmd.Wait())
		}
		if result, ok := strings.CutPrefix(lines.Text(), "="); ok {
			return result, nil
		}
		return "", errors.New(lines.Text())
	}
}

// awaitRoundTrips waits until each library has written a value to a key of its own with some hash tag, and read it back.
// Errors may pass, as they do in any election. A wrong value may not.
func awaitRoundTrips(t *testing.T, f *rig.Fleet, libraries []library, tag, value string) {
	t.Helper()
	for _, l := range libraries {
		key := "{" + tag + "}" + l.name
		f.Await(l.name+" writes and reads "+value, func() error {
			if _, err := l.do("set", key, value); err != nil {
				return err
			}
			got, err := l.do("get", key)
			if err == nil && got != value {
				t.Fatalf("%s wrote %q, and then read %q", l.name, value, got)
			}
			return err
		})
	}
}

// direct returns a client of one server.
func direct(t *testing.T, addr string) *redis.Client {
	c := redis.NewClient(&redis.Options{Addr: addr, MaxRetries: -1, ReadTimeout: -1})
	t.Cleanup(func() { c.Close() })
	return c
}

// depose stalls a group's leader until another leads. It returns the old one, which then redirects.
func depose(f *rig.Fleet, voters []*rig.Process) *rig.Process {
	old := f.Leader(voters...)
	old.Pause()
	f.Leader(slices.Delete(slices.Clone(voters), old.Slot, old.Slot+1)...)
	old.Resume()
	return old
}
