// Package clienttest starts a throw-away fleet for an application's tests, on Linux.
//
// The voters are real: each is a process with its own files and ports, so a test can kill or freeze one.
// No muster program is needed, because each is a copy of the test's own executable, which this package
// turns into a voter before any test begins. So import it only from tests.
package clienttest

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"testing"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/operate/recovery"
	"example.com/muster/internal/serve/server"
	"example.com/muster/internal/store/witness"
)

// A Fleet lasts until its test ends. Call its methods from the test's own goroutine.
type Fleet struct {
	t      testing.TB
	rig    *rig.Fleet
	voters [][]*rig.Process // by group and slot
}

// Start returns a fleet of so many groups, once all serve. One is enough
// for most tests. It is on loopback, with no TLS or password.
func Start(t testing.TB, groups int) *Fleet {
	t.Helper()
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	r := rig.New(t, rig.Options{Binary: self, Root: t.TempDir(), Groups: groups, Env: []string{voterEnv + "=1"}})
	t.Cleanup(r.Close)
	f := &Fleet{t: t, rig: r, voters: make([][]*rig.Process, r.Groups)}
	r.StartWitnesses()
	for group := range f.voters {
		f.voters[group] = r.StartGroup(group)
	}
	ctx, cancel := context.WithTimeout(t.Context(), r.Patience)
	defer cancel()
	if err := recovery.Form(ctx, admin.NewClient(r.Config), func(*health.Report) error { return r.Crashes() }); err != nil {
		t.Fatalf("clienttest: forming the fleet: %v", err)
	}
	return f
}

// Options returns what [client.Dial] needs.
func (f *Fleet) Options() client.Options {
	addrs := f.rig.Config.Peers(0)
	return client.Options{Addrs: addrs}
}

// Dial returns a client that is closed when the test ends.
func (f *Fleet) Dial() *client.Client {
	f.t.Helper()
	c, err := client.Dial(f.t.Context(), f.Options())
	if err != nil {
		f.t.Fatal(err)
	}
	f.t.Cleanup(func() { c.Close() })
	return c
}

// Failover kills the leader of a key's group, starts it again, and waits until the group is whole.
func (f *Fleet) Failover(key string) {
	f.t.Helper()
	group := f.groupOf(key)
	leader := f.rig.Leader(group...)
	group[leader.Slot] = leader.Restart()
	f.rig.AwaitReady(group...)
}

// Freeze stops all the voters of a key's group, so that calls to it run out of time, until thaw is called.
func (f *Fleet) Freeze(key string) (thaw func()) {
	f.t.Helper()
	group := slices.Clone(f.groupOf(key))
	rig.Pause(group...)
	return func() { rig.Resume(group...) }
}

func (f *Fleet) groupOf(key string) []*rig.Process {
	return f.voters[f.rig.Config.Keyspace().OwnerOfKey([]byte(key))]
}

// voterEnv is set in the copies of the executable that are to be voters.
const voterEnv = "MUSTER_CLIENTTEST_VOTER"

func init() {
	if os.Getenv(voterEnv) != "" {
		fmt.Fprintln(os.Stderr, serve(os.Args[2:]))
		os.Exit(1)
	}
}

// serve takes the flags of `muster serve`, and returns only if the voter cannot start.
func serve(args []string) (err error) {
	config := server.Config{Log: slog.New(slog.NewTextHandler(os.Stderr, nil))}
	flags := flag.NewFlagSet("serve", flag.ExitOnError)
	dir := flags.String("dir", "", "")
	flags.IntVar(&config.Group, "group", 0, "")
	w := flags.Int("witness", -1, "")
	flags.IntVar(&config.Slot, "slot", 0, "")
	flags.StringVar(&config.Data, "data", "", "")
	flags.StringVar(&config.Host, "host", "", "")
	flags.IntVar(&config.Port, "port", 0, "")
	_ = flags.Parse(args) // it exits on an error
	if *w >= 0 {
		config.Group = witness.Group(*w)
	}
	config.Fleet, err = fleet.Load(*dir)
	if err != nil {
		return err
	}
	return server.Run(context.Background(), config)
}
