//go:build full

package sites

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os/exec"
	"sync"
	"testing"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/lab/drill/drilltest"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/sites"
)

var (
	sixHosts  = []string{"east", "west", "north", "east", "west", "north"}
	fiveHosts = sixHosts[:5]
)

type scene struct {
	*rig.Zones
	t *testing.T
}

// deploy runs a test's body on a fleet with a host in each of some zones.
func deploy(t *testing.T, groups int, zones []string, body func(*scene)) {
	deployBy(t, groups, func(f *rig.Fleet) *rig.Zones { return f.Deploy(zones) }, body)
}

func deployBy(t *testing.T, groups int, start func(*rig.Fleet) *rig.Zones, body func(*scene)) {
	rigtest.OnNetwork(t, rig.Options{Groups: groups}, func(f *rig.Fleet) {
		s := &scene{start(f), t}
		defer func() {
			if err := s.Close(); err != nil {
				t.Error(err)
			}
		}()
		body(s)
	})
}

// play is deploy under a load whose record is checked.
func play(t *testing.T, groups int, zones []string, body func(*scene)) {
	deploy(t, groups, zones, func(s *scene) { drilltest.UnderLoad(t, s.Fleet, func() { body(s) }) })
}

func (s *scene) must(errs ...error) {
	s.t.Helper()
	require.NoError(s.t, errs...)
}

func (s *scene) site(args ...string) string {
	s.t.Helper()
	return s.MustRun("site", args...)
}

// look returns every group, and then every witness.
func (s *scene) look() []*admin.Group {
	s.Reload()
	c := admin.NewClient(s.Config)
	defer c.Close()
	return c.Look(s.t.Context(), c.EveryGroupAndWitness()...)
}

// awaitVoters waits until every group and witness serves with so many voters or more, and returns their eras.
func (s *scene) awaitVoters(least int) map[int]uint64 {
	s.t.Helper()
	eras := map[int]uint64{}
	s.Await("the groups serve", func() error {
		for _, g := range s.look() {
			if serving := g.CountSlots(admin.Process.Serves); serving < least || g.Leader() == nil {
				return fmt.Errorf("group %d is %s, with %d voters", g.Number, g.Health, serving)
			}
			eras[g.Number] = g.Era
		}
		return nil
	})
	return eras
}

func (s *scene) costOf(site string) sites.Cost {
	s.t.Helper()
	var status struct{ Sites []sites.Cost }
	s.must(json.Unmarshal([]byte(s.site("status", "--json")), &status))
	for _, c := range status.Sites {
		if c.Site == site {
			return c
		}
	}
	s.t.Fatalf("the status lacks %s: %+v", site, status)
	return sites.Cost{}
}

func (s *scene) dial() *client.Client {
	trust, password, err := s.Config.ClientCredentials(s.Network.Hosts[0])
	s.must(err)
	return rigtest.Dial(s.t, client.Options{Addrs: s.Config.Voters[0], TLS: trust, Password: password})
}

// withoutOutage insists that no call of the Go client fails during some faults, and that no group or witness needs a roll call.
func (s *scene) withoutOutage(faults func()) {
	s.t.Helper()
	before, store := s.awaitVoters(3), client.JSON[int](s.dial())
	calling, stop := context.WithCancel(s.t.Context())
	var callers sync.WaitGroup
	defer callers.Wait()
	defer stop()
	for _, tag := range s.Config.Keyspace().Tags() {
		key := fmt.Sprintf("{%s}%d", tag, time.Now().UnixNano())
		stamp, err := store.Create(calling, key, "test", 0)
		s.must(err)
		callers.Go(func() {
			for n := 1; err == nil && admin.Pause(calling, 10*time.Millisecond); n++ {
				ctx, cancel := context.WithTimeout(context.Background(), s.Patience)
				stamp, err = store.Update(ctx, key, stamp.Fence, n, client.IfVersion(stamp.Version))
				cancel()
			}
			if err != nil {
				s.t.Errorf("a call has failed: %v", err)
			}
		})
	}
	faults()
	if after := s.awaitVoters(3); !maps.Equal(before, after) {
		s.t.Errorf("some group has lost its majority: the eras were %v, and are %v", before, after)
	}
}

// interrupt kills a `muster site` once a condition holds. It then moves to a folder that knows nothing of that command.
func (s *scene) interrupt(when func() error, args ...string) {
	s.t.Helper()
	restore := s.snapshot(s.Config.Dir)
	cmd := exec.Command(s.Binary, append([]string{"site", "--dir", s.Config.Dir}, args...)...)
	s.must(rig.Spawn(cmd))
	s.Await("the command is under way", when)
	_, _ = cmd.Process.Kill(), cmd.Wait() // it may just have ended
	restore()
}

// snapshot copies a folder that nothing is writing, and returns the function that puts the copy back.
func (s *scene) snapshot(dir string) (restore func()) {
	s.t.Helper()
	kept := s.EmptyDir()
	rigtest.Output(s.t, exec.Command("cp", "-aT", dir, kept))
	return func() {
		rigtest.Output(s.t, exec.Command("mv", "-T", dir, s.EmptyDir()))
		rigtest.Output(s.t, exec.Command("mv", "-T", kept, dir))
	}
}

// wantAsDeployed insists that the fleet is whole, with every voter at its home.
func (s *scene) wantAsDeployed() {
	s.t.Helper()
	s.Settle()
	for _, g := range s.look() {
		for slot, p := range g.Slots {
			if home := s.Config.Addr(g.Number, slot); p.Addr != home {
				s.t.Errorf("slot %d of group %d is at %s, and not at %s", slot, g.Number, p.Addr, home)
			}
		}
	}
	if len(s.Config.Sites)+len(s.Config.SecondHomes) > 0 {
		s.t.Errorf("fleet.toml still has %v and %v", s.Config.Sites, s.Config.SecondHomes)
	}
}
