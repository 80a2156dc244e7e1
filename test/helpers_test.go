package test

import (
	"crypto/tls"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/drill/drilltest"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
)

// aWhile is how long a test watches for something that must not happen. It
// outlasts every timer after which a claimant could be let in.
const aWhile = 4 * time.Second

// A group is a fleet of one group, and a client that remembers what was saved.
type group struct {
	*rig.Fleet
	*saver
	t      *testing.T
	voters []*rig.Process // by slot
}

// newGroup returns a serving group that already holds some sessions.
func newGroup(t *testing.T, settings fleet.Settings) *group {
	t.Helper()
	t.Parallel()
	return bootGroup(t, rigtest.New(t, rig.Options{Settings: settings}))
}

// bootGroup is newGroup for a fleet that the test has made.
func bootGroup(t *testing.T, f *rig.Fleet) *group {
	t.Helper()
	g := &group{Fleet: f, t: t, voters: f.Boot()[0], saver: newSaver(t, f)}
	g.save(20)
	return g
}

func (g *group) follower() *rig.Process { return g.Followers(g.voters...)[0] }

func (g *group) others(some ...*rig.Process) []*rig.Process {
	return slices.DeleteFunc(slices.Clone(g.voters), func(p *rig.Process) bool { return slices.Contains(some, p) })
}

// start starts the process that is meant to hold its slot from now on.
func (g *group) start(place rig.Place) *rig.Process {
	g.voters[place.Slot] = g.Start(place)
	return g.voters[place.Slot]
}

// restart kills processes together, if they run, and starts others in their places.
func (g *group) restart(processes ...*rig.Process) {
	rig.Kill(processes...)
	for _, p := range slices.Clone(processes) {
		g.start(p.Place)
	}
}

// supersededBackup returns a backup of a voter that has been restarted since.
func (g *group) supersededBackup(slot int) string {
	backup := g.voters[slot].Backup()
	g.restart(g.voters[slot])
	g.AwaitReady(g.voters...)
	return backup
}

// expectWhole insists on five ready voters that take writes and have lost none.
func (g *group) expectWhole() {
	g.t.Helper()
	g.AwaitReady(g.voters...)
	g.save(5)
	g.verify()
}

// expectRefused insists that a process gets refused, says why, and stays so.
func (g *group) expectRefused(p *rig.Process, reason string) {
	g.t.Helper()
	g.expectTurnedAway(p, rig.Refused, reason)
}

func (g *group) expectTurnedAway(p *rig.Process, state rig.State, reason string) {
	g.t.Helper()
	g.Await(p.Name+" is "+string(state)+", and says "+reason, func() error {
		if p.Ready() == nil {
			g.t.Fatalf("%v is ready", p)
		}
		if status := g.status(p); status.State != state || !strings.Contains(status.Reason, reason) {
			return fmt.Errorf("it is %v", status)
		}
		return nil
	})
	g.Await("its log says what to do", func() error { return rig.Says(p.Log(), "muster replace") })
	g.expectNoService(p)
}

// expectNoService insists that for a while processes are not ready, and answer no read.
func (g *group) expectNoService(processes ...*rig.Process) {
	g.t.Helper()
	var clients []*redis.Client
	for _, p := range processes {
		clients = append(clients, direct(g.t, p))
	}
	g.Throughout(aWhile, "none serves", func() error {
		for _, client := range clients {
			if err := client.Do(g.t.Context(), "SESSION.GET", "session:0").Err(); err == nil || err == redis.Nil {
				return fmt.Errorf("%s answered a read", client.Options().Addr)
			}
		}
		return rig.NoneReady(processes...)()
	})
}

// status is the zero Status while a process is not yet listening.
func (g *group) status(p *rig.Process) rig.Status {
	status, _ := p.Status()
	return status
}

func (g *group) must(err error) {
	g.t.Helper()
	must(g.t, err)
}

var must = require.NoError

func expectText(t *testing.T, text string, wanted ...string) {
	t.Helper()
	must(t, rig.Says(text, wanted...))
}

// direct returns a client of one process, which never tries again.
func direct(t *testing.T, p *rig.Process) *redis.Client {
	trust, password := clientCredentials(t, p.Fleet())
	client := redis.NewClient(&redis.Options{Addr: p.Addr(), TLSConfig: trust, Password: password, MaxRetries: -1, DialerRetries: 1})
	t.Cleanup(func() { client.Close() })
	return client
}

// clientCredentials are those that a fleet on a network needs. On loopback a
// test that wants any presents them itself.
func clientCredentials(t *testing.T, f *rig.Fleet) (trust *tls.Config, password string) {
	if f.Network != nil {
		var err error
		trust, password, err = f.Config.ClientCredentials(f.Network.Hosts[0])
		must(t, err)
	}
	return trust, password
}

var underLoad = drilltest.UnderLoad
