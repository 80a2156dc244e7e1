//go:build full

package witnesses

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/muster/client"
	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/require"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/lab/rig/rigtest"
	"example.com/muster/internal/store/keyspace"
)

var must = require.NoError

// aWhile is how long a test watches for something that must not happen. It outlasts a roll call's wait for five slots.
const aWhile = 4 * time.Second

// A witnessed fleet has witnesses, and remembers what was saved in it.
type witnessed struct {
	*rig.Fleet
	t      *testing.T
	groups [][]*rig.Process
	saved  map[string]client.Stamp
}

// boot returns a serving fleet that has saved a session in each group.
func boot(t *testing.T, groups int) *witnessed {
	t.Parallel()
	f := adopt(t, rigtest.New(t, rig.Options{Groups: groups, Settings: fleet.Settings{Witnesses: 2}}))
	f.groups = f.Boot()
	f.expectWhole()
	return f
}

func adopt(t *testing.T, f *rig.Fleet) *witnessed {
	return &witnessed{Fleet: f, t: t, saved: map[string]client.Stamp{}}
}

// dial returns a new client, which remembers nothing that could expose a rollback.
func (f *witnessed) dial(group int) *client.Store[[]byte] {
	return client.Bytes(rigtest.Dial(f.t, client.Options{Addrs: f.Config.Voters[group]}))
}

func (f *witnessed) groupOf(key string) int {
	return keyspace.Even(f.Groups).Owner(keyspace.HashSlot([]byte(key)))
}

// save creates a session in a group, and returns its key.
func (f *witnessed) save(group int) string {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), f.Patience)
	defer cancel()
	for n := 0; ; n++ {
		if key := fmt.Sprint("session:", len(f.saved), ":", n); f.groupOf(key) == group {
			stamp, err := f.dial(group).Create(ctx, key, "smf", []byte(key))
			must(f.t, err)
			f.saved[key] = stamp
			return key
		}
	}
}

// expectServing insists that a group takes writes, and has lost none.
func (f *witnessed) expectServing(group int) {
	f.t.Helper()
	f.save(group)
	ctx, cancel := context.WithTimeout(f.t.Context(), f.Patience)
	defer cancel()
	store := f.dial(group)
	for key, stamp := range f.saved {
		if f.groupOf(key) != group {
			continue
		}
		if got, err := store.Get(ctx, key); err != nil || got.Stamp != stamp || string(got.Value) != key {
			f.t.Fatalf("%s was saved as %v, but reads as %v, %v", key, stamp, got, err)
		}
	}
}

// expectWhole insists that every group serves with five voters, and has its records at witnesses that do.
func (f *witnessed) expectWhole() {
	f.t.Helper()
	f.MustRun("status", "--wait", f.Patience.String(), "--only", "voters,witnesses")
	for group := range f.Groups {
		f.expectServing(group)
	}
}

func (f *witnessed) expectLatched(voters []*rig.Process) {
	f.t.Helper()
	f.Await("the group latches", func() error {
		must(f.t, rig.NoneReady(voters...)())
		return rig.AreIn(rig.RecoveryRequired, voters...)()
	})
	f.Throughout(aWhile, "none is ready", rig.NoneReady(voters...))
}

func (f *witnessed) status(p *rig.Process) (status adminapi.Status) {
	f.t.Helper()
	f.Await("it tells its status", func() error {
		text, err := f.Get(p.Addr(), adminapi.StatusPath)
		if err != nil {
			return err
		}
		return json.Unmarshal(text, &status)
	})
	return status
}

// withNoCallFailing runs faults while a client of each of some groups writes and reads. They may call
// progress, which waits until each client has been answered many times more.
func (f *witnessed) withNoCallFailing(groups []int, faults func(progress func())) {
	f.t.Helper()
	var clients errgroup.Group
	var stop atomic.Bool
	defer stop.Store(true)
	calls := make([]atomic.Int64, len(groups))
	for i, group := range groups {
		key, store := f.save(group), f.dial(group)
		stamp := f.saved[key]
		defer func() { f.saved[key] = stamp }()
		call := func() (err error) {
			ctx, cancel := context.WithTimeout(f.t.Context(), f.Patience)
			defer cancel()
			stamp, err = store.Update(ctx, key, stamp.Fence, []byte(key), client.IfVersion(stamp.Version))
			if err != nil {
				return err
			}
			if got, err := store.Get(ctx, key); err != nil || got.Stamp != stamp {
				return fmt.Errorf("%s was saved as %v, but reads as %v, %v", key, stamp, got, err)
			}
			return nil
		}
		clients.Go(func() (err error) {
			for ; err == nil && !stop.Load(); time.Sleep(5 * time.Millisecond) {
				err = call()
				calls[i].Add(1)
			}
			stop.Store(true)
			return err
		})
	}
	progress := func() {
		f.t.Helper()
		for i := range calls {
			before := calls[i].Load()
			require.Eventually(f.t, f.Patience, "a client is answered", func() bool { return calls[i].Load() > before+20 || stop.Load() })
		}
	}
	progress()
	faults(progress)
	progress()
	stop.Store(true)
	must(f.t, clients.Wait())
}

func running(processes []*rig.Process) []*rig.Process {
	return slices.DeleteFunc(slices.Clone(processes), func(p *rig.Process) bool { return !p.Running() })
}
