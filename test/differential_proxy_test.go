//go:build full

package test

import (
	"net"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"testing"

	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// The proxy queues no command without a key. What TTL says inside the reply to EXEC depends on time.
var notQueued = regexp.MustCompile(`^(DBSIZE|PING|ECHO|P?TTL)$`)

// The proxy puts a prefix on keys, wraps writes, and turns replies into RESP3. None of that may show.
func TestCommandsWorkAsInRedisThroughTheProxy(t *testing.T) {
	t.Parallel()
	redisAddr := startRedis(t)
	f := rigtest.New(t, rig.Options{Groups: 2})
	f.Boot()
	firstPort := rigtest.Ports(t, 1)
	addr := "127.0.0.1:" + strconv.Itoa(firstPort)
	proxy := exec.CommandContext(t.Context(), f.Binary,
		"proxy", "--dir", f.Config.Dir, "--listen", addr, "--db", "0=[p]*")
	proxy.Stderr = t.Output()
	rigtest.Spawn(t, proxy)
	f.Await("the proxy listens", func() error {
		conn, err := net.Dial("tcp", addr)
		if err == nil {
			conn.Close()
		}
		return err
	})

	for seed, protocol := range []string{"2", "3"} {
		var difference error
		p, g := &pair{dialRaw(t, addr), dialRaw(t, redisAddr), &difference}, newGenerator(uint64(seed))
		p.both([]string{"HELLO", protocol})
		p.empty()
		for range 20 {
			p.agree(g.commands(100)...)
			queued := slices.DeleteFunc(g.commands(5), func(c []string) bool { return notQueued.MatchString(c[0]) })
			p.agree(slices.Concat(commandsOf("MULTI"), queued, commandsOf("EXEC"))...)
		}
		if difference != nil {
			t.Errorf("RESP%s: %v", protocol, difference)
		}
	}
}
