// Package heirs is the part of a host's `muster up` that replaces dead voters, for the slots to which fleet.toml makes it heir.
//
// It has no key but the host's, and gives no order. It only starts a process, which claims the slot as any empty disk
// does. So a wrong clock or a false report can cost a rebuild, and nothing else. vigil.go decides, this file acts, and files.go has the disk.
package heirs

import (
	"context"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
)

// A Keeper says which of one host's heirs are to run. It is safe for concurrent use.
type Keeper struct {
	Host string
	// Runs reports whether the host keeps a process for a slot, as an heir or for any other reason.
	Runs func(fleet.Voter) bool
	// Say is told of each thing that is done, and Explain of what keeps it from being done.
	Say     func(format string, args ...any)
	Explain func(v fleet.Voter, what string, why error)

	mu     sync.Mutex
	vigils map[fleet.Voter]*vigil
}

// Resume is for the host's start. An heir that has files runs at once, since its group may need those to restart.
func (k *Keeper) Resume(f *fleet.Config) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.follow(f)
	for v, w := range k.vigils {
		if hasFiles(f, v) {
			w.phase = running
		}
	}
}

// Wanted returns the heirs that are to run, and Dismissed those that are to be stopped, whatever else holds.
func (k *Keeper) Wanted() []fleet.Voter    { return k.in(running) }
func (k *Keeper) Dismissed() []fleet.Voter { return k.in(dismissed) }

func (k *Keeper) in(p phase) (voters []fleet.Voter) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for v, w := range k.vigils {
		if w.phase == p {
			voters = append(voters, v)
		}
	}
	return voters
}

// follow keeps a vigil for each slot to which a file makes this host heir.
func (k *Keeper) follow(f *fleet.Config) {
	kept := map[fleet.Voter]*vigil{}
	for v := range f.Everyone() {
		if f.HeirOn(v, k.Host) == "" {
			continue
		}
		kept[v] = k.vigils[v]
		if kept[v] == nil {
			kept[v] = &vigil{nextLook: time.Now().Add(rand.N(calmInterval(f.HealAfter())))}
		}
	}
	k.vigils = kept
}

// Run watches until ctx ends. latest returns the host's fleet.toml.
func (k *Keeper) Run(ctx context.Context, latest func() *fleet.Config) {
	var f *fleet.Config
	for admin.Pause(ctx, briskInterval) {
		k.mu.Lock()
		next := latest()
		isNew := next != f
		if isNew {
			f = next
			k.follow(f)
			k.dropRecords(f)
		}
		due, isBusy := map[fleet.Voter]vigil{}, k.isBusy()
		for v, w := range k.vigils {
			if w.isDue(time.Now(), f.HealAfter(), isBusy) {
				due[v] = *w
			}
		}
		k.mu.Unlock()
		if isNew {
			k.forgetRetired(f)
		}
		if len(due) > 0 {
			k.visit(ctx, f, due)
		}
	}
}

// dropRecords forgets that it ran the heirs which have since become homes, or gone.
func (k *Keeper) dropRecords(f *fleet.Config) {
	for _, v := range f.RunningHeirs() {
		if fleet.HostOf(f.Heir(v)) != k.Host {
			_ = f.RecordHeir(v, false) // at worst a process is started, and refused
		}
	}
}

// forgetRetired is for the groups that were retired while this host was down. It leaves a process that is kept running to its host.
func (k *Keeper) forgetRetired(f *fleet.Config) {
	for v := range fleet.VotersOf(f.Groups, len(f.Voters)) {
		if k.Runs(v) || !hasFiles(f, v) {
			continue
		} else if err := Forget(f, v); err != nil {
			k.Explain(v, "has an heir's old files here: move them away", err)
		}
	}
}

func (k *Keeper) isBusy() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(k.vigils)), func(w *vigil) bool { return w.isArriving(time.Now()) })
}

// visit looks at some slots together, and then acts on each in turn.
func (k *Keeper) visit(ctx context.Context, f *fleet.Config, due map[fleet.Voter]vigil) {
	c := admin.NewClient(f)
	defer c.Close()
	voters := slices.Collect(maps.Keys(due))
	sights := make([]sight, len(voters))
	var looks sync.WaitGroup
	for i, v := range voters {
		looks.Go(func() { sights[i] = k.look(ctx, c, v, due[v]) })
	}
	looks.Wait()
	for i, v := range voters {
		k.act(f, v, sights[i])
	}
}

// look asks just one process while that serves, so that a fleet at peace pays little.
func (k *Keeper) look(ctx context.Context, c *admin.Client, v fleet.Voter, w vigil) sight {
	f := c.Config
	s, addr := sight{hasProcess: k.Runs(v), hasFiles: hasFiles(f, v)}, f.Addr(v.Group, v.Slot)
	if w.phase == running {
		addr = f.Heir(v)
	}
	if w.phase == running || !s.hasFiles && w.silence == 0 {
		brief, cancel := context.WithTimeout(ctx, admin.LookTime(ctx))
		status, err := c.Status(brief, addr, v.Group)
		cancel()
		if err == nil && w.phase == running && runsHere(status.Self) {
			s.own = &status.Status
		}
		if err == nil && status.State == voter.Serving {
			s.report = heard
			return s
		} else if w.isArriving(time.Now()) && (err != nil || status.Grounds == "") {
			return s // the silent voter would hold up a look at the group
		}
	}
	g := c.Look(ctx, v.Group)[0]
	s.readGroup(g, v.Slot, k.Host)
	if p := g.Slots[v.Slot]; s.hasFiles && p.Serves() && fleet.HostOf(p.Status.Self.Addr) != k.Host {
		s.isHeldElsewhere = c.Fetch(ctx, admin.AskTimeout, p.Addr, adminapi.ReadyPath, nil) == nil
	}
	return s
}

// runsHere reports whether a process is bound to an address of this machine. The host's name may lead to a clone.
func runsHere(p roster.Process) bool {
	bound, err := netip.ParseAddrPort(p.Bound)
	if ip := bound.Addr(); err != nil || ip.IsLoopback() || ip.IsUnspecified() {
		return true
	}
	own, _ := net.InterfaceAddrs()
	return slices.ContainsFunc(own, func(addr net.Addr) bool {
		network, ok := addr.(*net.IPNet)
		return ok && network.IP.Equal(bound.Addr().AsSlice())
	})
}

func (k *Keeper) act(f *fleet.Config, v fleet.Voter, s sight) {
	k.mu.Lock()
	w := k.vigils[v]
	next := w.see(time.Now(), s, f.HealAfter())
	mayStart := next == start && !k.isBusy()
	k.mu.Unlock()
	defer k.record(f, v)
	switch {
	case next == resume:
		k.Say("%v has files here, so its heir starts", v)
	case next == stop:
		k.Say("%v has another voter, so its heir here is stopped", v)
	case next == setAside:
		to, err := retire(f, v)
		if err != nil {
			k.Explain(v, "has superseded files here, which keep its heir out: move them away", err)
		} else if to != "" {
			k.Say("the files of %v here are superseded. They are now in %s, which you may delete", v, to)
		}
	case mayStart:
		if err := prepare(f, v, s.storeBytes); err != nil {
			k.Explain(v, "is silent, and its heir here waits", err)
			return
		}
		k.Say("%v has been silent for %v, so its heir starts here", v, f.HealAfter())
		k.mu.Lock()
		defer k.mu.Unlock()
		w.started(time.Now())
	}
}

// record has the host's folder show an heir that runs. A full disk does not keep it from running.
func (k *Keeper) record(f *fleet.Config, v fleet.Voter) {
	if !slices.Contains(k.Wanted(), v) {
		return
	} else if err := f.RecordHeir(v, true); err != nil {
		k.Explain(v, "would not be started again here if its disk were swapped", err)
	}
}
