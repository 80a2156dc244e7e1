//go:build full

package client_test

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

var secured = fleet.Settings{ClientTLS: "required", ClientPassword: "required"}

func TestAClientThatPacketFiltersCutOffFromALeaderIsServedExactlyOnce(t *testing.T) {
	nft := rigtest.Need(t, "nft", "nftables")
	rigtest.OnNetwork(t, rig.Options{Settings: secured}, func(f *rig.Fleet) {
		// Clients run on the router, and what voters send each other passes through another chain.
		cutOff(t, f, nil, func(leader *rig.Process) {
			rules := "flush ruleset\n"
			if leader != nil {
				rules += fmt.Sprintf("table ip cut { chain out { type filter hook output priority 0; "+
					"ip daddr %s tcp dport %d drop; }; }\n", leader.Host, leader.Port)
			}
			cmd := exec.Command(nft, "-f", "-")
			cmd.Stdin = strings.NewReader(rules)
			rigtest.Output(t, cmd)
		})
	})
}

// This needs no namespace. Connections to the leader are accepted, and then swallow what is written.
func TestAClientWhoseConnectionsToALeaderFallSilentIsServedExactlyOnce(t *testing.T) {
	t.Parallel()
	var silenced atomic.Pointer[rig.Process]
	f := rigtest.New(t, rig.Options{Settings: secured})
	cutOff(t, f, func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, addr)
		return silenceable{conn, addr, &silenced}, err
	}, silenced.Store)
}

type dialer = func(ctx context.Context, network, addr string) (net.Conn, error)

type silenceable struct {
	net.Conn
	addr     string
	silenced *atomic.Pointer[rig.Process]
}

func (s silenceable) Write(p []byte) (int, error) {
	if voter := s.silenced.Load(); voter != nil && voter.Addr() == s.addr {
		return len(p), nil
	}
	return s.Conn.Write(p)
}

var splicesMetric = regexp.MustCompile(`(?m)^muster_client_splices_total\S* (\d+)`)

// splicesOf returns how many connections the voters have spliced.
func splicesOf(f *rig.Fleet, voters ...*rig.Process) (n int) {
	for _, p := range voters {
		match := splicesMetric.FindSubmatch(must(f.Get(p.Addr(), "/metrics")))
		n += must(strconv.Atoi(string(match[1])))
	}
	return n
}

// cutOff counts through a cut, a renewal of the splice, a frozen relay and the healing. No call may fail.
// The function cut keeps the client from one voter, or from none.
func cutOff(t *testing.T, f *rig.Fleet, dial dialer, cut func(*rig.Process)) {
	voters := f.Boot()[0]
	var longest, served atomic.Int64
	c := rigtest.Dial(t, client.Options{
		Addrs: f.Config.Voters[0], TLS: must(f.Config.DialTLS()), Password: must(f.Config.Password()), Dialer: dial,
		Hook: func(context.Context, client.Command) func(client.Result) {
			return func(r client.Result) { longest.Store(max(longest.Load(), int64(r.Duration))) }
		},
	})

	// await keeps the client from whoever leads, until a condition holds and calls have been served since.
	await := func(what string, live []*rig.Process, holds func() bool) {
		var cutFrom *rig.Process
		var target int64
		longest.Store(0)
		retries := c.Stats().Retries
		f.Await(what, func() error {
			if leader := f.Leader(live...); leader != cutFrom && what != "healed" {
				cutFrom = leader
				cut(leader)
			}
			if !holds() {
				target = 0
			} else if target == 0 {
				target = served.Load() + 50
			}
			if target == 0 || served.Load() < target {
				return fmt.Errorf("%+v", c.Stats())
			}
			return nil
		})
		t.Logf("%s: the longest call took %v, and %d were repeated",
			what, time.Duration(longest.Load()), c.Stats().Retries-retries)
	}
	trouble := func(*stormy) {
		await("healed", voters, func() bool { return true })
		await("cut off", voters, func() bool { return c.Stats().Detours == 1 })
		before := splicesOf(f, voters...)
		await("renewed", voters, func() bool { return splicesOf(f, voters...) > before })

		i := slices.IndexFunc(voters, func(p *rig.Process) bool { return splicesOf(f, p) > 0 })
		others := slices.Delete(slices.Clone(voters), i, i+1)
		before = splicesOf(f, others...)
		voters[i].Pause()
		await("the relay is frozen", others, func() bool { return splicesOf(f, others...) > before })
		voters[i].Resume()

		cut(nil)
		await("healed", voters, func() bool { return c.Stats().Detours == 0 })
	}

	// Each writer adds to a counter of its own, so every reply shows whether a write was lost or applied twice.
	var writers []func() error
	for i := range 8 {
		var count int
		writers = append(writers, func() error {
			count++
			time.Sleep(5 * time.Millisecond)
			reply, err := c.Raw().Write(t.Context(), [][]byte{[]byte("INCR"), fmt.Append(nil, "counter:", i)})
			if want := fmt.Sprintf(":%d\r\n", count); err != nil || string(reply) != want {
				return fmt.Errorf("write %d gives %q, %v", count, reply, err)
			}
			served.Add(1)
			return nil
		})
	}
	(&stormy{t: t, trouble: trouble}).storm(writers...)
}

// The group is idle, so its leader seldom speaks, and no call waits for long.
func TestANewAndImpatientClientThatIsRefusedByALeaderIsServed(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	voters := f.Boot()[0]
	leader, follower := f.Leader(voters...), f.Followers(voters...)[0]
	c := rigtest.Dial(t, client.Options{
		Addrs: []string{follower.Addr()},
		Dialer: func(ctx context.Context, network, addr string) (net.Conn, error) {
			if addr == leader.Addr() {
				return nil, syscall.ECONNREFUSED
			}
			return new(net.Dialer).DialContext(ctx, network, addr)
		},
	})
	c.ForgetFollowers()
	began := time.Now()
	f.Await("it is served", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		return c.Ping(ctx)
	})
	t.Logf("it took %v", time.Since(began))
}

func TestNobodySplicesToALeaderThatIsFrozenOrDead(t *testing.T) {
	t.Parallel()
	f := rigtest.New(t, rig.Options{})
	voters := f.Boot()[0]
	var clients []*client.Client
	for range 200 {
		c := must(client.Dial(t.Context(), client.Options{Addrs: f.Config.Voters[0]}))
		defer c.Close()
		clients = append(clients, c)
	}
	// pingAll begins a call on every client, and returns a function that waits for them.
	pingAll := func() (wait func()) {
		errs := make(chan error, len(clients))
		for _, c := range clients {
			go func() { errs <- c.Ping(t.Context()) }()
		}
		return func() {
			for range clients {
				if err := <-errs; err != nil {
					t.Error(err)
				}
			}
		}
	}
	noSplices := func(among []*rig.Process) func() error {
		return func() error {
			if n := splicesOf(f, among...); n > 0 {
				return fmt.Errorf("%d connections were spliced", n)
			}
			return nil
		}
	}
	pingAll()()

	// Two followers freeze as well, so the others go on naming that leader, and clients have time to ask them.
	leader, followers := f.Leader(voters...), f.Followers(voters...)
	rig.Pause(followers[0], followers[1], leader)
	wait := pingAll()
	f.Throughout(1500*time.Millisecond, "the leader is frozen", noSplices(followers[2:]))
	leader.Kill()
	f.Throughout(time.Second, "the leader is dead", noSplices(followers[2:]))
	followers[0].Resume()
	followers[1].Resume()
	wait()
}
