//go:build full

package test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/operate/admin"
)

// groupWriter returns a function that saves a session in each of three groups, through one Go client.
func groupWriter(t *testing.T, f *rig.Fleet) func() {
	homes := f.Config.Peers(0)
	trust, password := clientCredentials(t, f)
	c, count := rigtest.Dial(t, client.Options{Addrs: homes, TLS: trust, Password: password}), 0
	return func() {
		t.Helper()
		for _, tag := range []string{"b", "c", "a"} {
			f.Await("a write is saved", func() error {
				count++
				_, err := client.Bytes(c).Create(t.Context(), fmt.Sprintf("{%s}%d", tag, count), "smf-1", []byte("value"))
				return err
			})
		}
	}
}

func withOneWitnessAndWithTwo(t *testing.T, test func(*testing.T, *rig.Fleet)) {
	for name, witnesses := range map[string]int64{"one": 1, "two": 2} {
		t.Run(name, func(t *testing.T) {
			rigtest.OnNetwork(t, rig.Options{Groups: 3, Settings: fleet.Settings{Witnesses: witnesses}}, func(f *rig.Fleet) { test(t, f) })
		})
	}
}

func TestTheFleetTheGoClientAndStatusOutlastDNS(t *testing.T) {
	withOneWitnessAndWithTwo(t, func(t *testing.T, f *rig.Fleet) {
		voters := f.Boot()[0]
		write := groupWriter(t, f)
		write()
		f.MustRun("status", "--wait", "1m")

		defer f.Network.StopDNS()()
		leader := f.Leader(voters...)
		leader.Kill()
		write()
		f.AwaitReady(f.Start(f.Elsewhere(leader.Place)))
		f.AwaitStatus("DNS is failing", "such as: DNS does not answer")
		write()

		must(t, os.Remove(filepath.Join(f.Config.Dir, "known-addresses.json")))
		f.AwaitStatus("because DNS is failing here")
	})
}

// A stock client remembers no address. No voter can tell it one, unless it has a connection to that voter already.
func TestWithoutDNSAStockClientFindsANewLeaderOnlyThroughAConnectionThatItHas(t *testing.T) {
	rigtest.OnNetwork(t, rig.Options{}, func(f *rig.Fleet) {
		voters, names := f.Boot()[0], f.Config.Peers(0)
		trust, password := clientCredentials(t, f)
		open := func() *redis.ClusterClient {
			c := redis.NewClusterClient(&redis.ClusterOptions{
				Addrs: slices.Clone(names), TLSConfig: trust, Password: password,
				DialTimeout: time.Second, DialerRetries: 1, ReadTimeout: f.Patience, MaxRedirects: 1,
			})
			t.Cleanup(func() { c.Close() })
			return c
		}
		write := func(c *redis.ClusterClient) error {
			c.ReloadState(t.Context())
			return c.Set(t.Context(), "key", "value", 0).Err()
		}
		connected, unconnected := open(), open()
		f.Await("one client has a connection to every voter", func() error {
			var reached atomic.Int64
			err := connected.ForEachShard(t.Context(), func(ctx context.Context, voter *redis.Client) error {
				reached.Add(1)
				return voter.Ping(ctx).Err()
			})
			if err == nil && reached.Load() < fleet.Slots {
				err = fmt.Errorf("it knows of %d", reached.Load())
			}
			return err
		})

		defer f.Network.StopDNS()()
		f.Leader(voters...).Kill()
		f.Await("that client writes", func() error { return write(connected) })
		err := write(unconnected)
		if _, byDNS := errors.AsType[*net.DNSError](err); !byDNS {
			t.Errorf("the other client got %v", err)
		}
	})
}

func TestWritesGoOnWhenEveryVoterMovesAndDNSNeverLearnsOfIt(t *testing.T) {
	withOneWitnessAndWithTwo(t, func(t *testing.T, f *rig.Fleet) {
		voters := slices.Concat(f.Boot()...)
		voters = append(voters, slices.Concat(f.Witnesses...)...)
		write := groupWriter(t, f)
		for slot := range 5 {
			for i, p := range voters {
				if p.Slot == slot {
					p.Term()
					voters[i] = f.Start(f.Elsewhere(p.Place).Lagging(rig.Never))
				}
			}
			f.AwaitReady(voters...)
			write()
		}
		operator := admin.NewClient(f.Config)
		defer operator.Close()
		f.Await("another group knows where each of group 0's voters is", func() error {
			response, err := operator.Get(t.Context(), fleet.JoinAddr(voters[5].Host, voters[5].Port), "/v1/members/0")
			if err != nil {
				return err
			}
			defer response.Body.Close()
			listed, err := io.ReadAll(response.Body)
			for _, p := range voters[:5] {
				err = errors.Join(err, rig.Says(string(listed), fleet.JoinAddr(p.Host, p.Port)))
			}
			return err
		})
	})
}
