//go:build full

package test

import (
	"net"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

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
	groups, stalls := f.Boot(), rigtest.WatchStalls(t)
	terms := func() (sum uint64) {
		for _, group := range groups {
			f.Await("the leader tells its term", func() error {
				status, err := f.Leader(group...).Status()
				sum += status.Term
				return err
			})
		}
		return sum
	}
	for seed, protocol := range []string{"2", "3"} {
		// The proxy closes a connection if it had to repeat a write, after a failover or a stall, whose reply has values.
		// Only then is a comparison begun again.
		f.Await("a comparison ends", func() error {
			before, began := terms(), time.Now()
			err := compareThroughProxy(t, f, redisAddr, protocol, uint64(seed))
			if err != nil && (!strings.Contains(err.Error(), "gets "+closedReply+" from Muster") || terms() == before && stalls.Since(began) == 0) {
				t.Fatalf("RESP%s: %v", protocol, err)
			}
			return err
		})
	}
}

// compareThroughProxy has a proxy of its own, since the last would take its writes for resends.
func compareThroughProxy(t *testing.T, f *rig.Fleet, redisAddr, protocol string, seed uint64) (difference error) {
	firstPort := rigtest.Ports(t, 1)
	addr := "127.0.0.1:" + strconv.Itoa(firstPort)
	proxy := exec.CommandContext(t.Context(), f.Binary,
		"proxy", "--dir", f.Config.Dir, "--listen", addr, "--db", "0=[p]*")
	proxy.Stderr = t.Output()
	rigtest.Spawn(t, proxy)
	defer proxy.Process.Kill()
	f.Await("the proxy listens", func() error {
		conn, err := net.Dial("tcp", addr)
		if err == nil {
			conn.Close()
		}
		return err
	})

	p, g := &pair{dialRaw(t, addr), dialRaw(t, redisAddr), &difference}, newGenerator(seed)
	p.muster.mayClose = true
	p.both([]string{"HELLO", protocol})
	p.empty()
	for range 20 {
		p.agree(g.commands(100)...)
		queued := slices.DeleteFunc(g.commands(5), func(c []string) bool { return notQueued.MatchString(c[0]) })
		p.agree(slices.Concat(commandsOf("MULTI"), queued, commandsOf("EXEC"))...)
	}
	dial(t, addr) // no stall excuses a proxy that has crashed
	return difference
}
