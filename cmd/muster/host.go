package main

import (
	"context"
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"example.com/muster/internal/config/build"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/heirs"
	"example.com/muster/internal/operate/mounts"
	"example.com/muster/internal/operate/supervisor"
	"example.com/muster/internal/operate/upkeep"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

const (
	// followEvery is how often fleet.toml is looked at.
	followEvery = 500 * time.Millisecond
	// askEvery is how often voters that the file has left out are asked whether they may stop.
	askEvery = time.Second
	// repeatAfter is how long `up` goes without giving the same reason twice.
	repeatAfter = 10 * time.Minute
)

// A host decides which voters `up` runs. It starts one as soon as fleet.toml puts it here and
// nothing is in its way. It stops one only if the fleet agrees with the file that it is not needed.
type host struct {
	name          string // empty for all of a fleet on loopback
	program       string
	witnessesOnly bool
	latest        atomic.Pointer[fleet.Config]
	// voters are those to keep running, each with the last fleet.toml that put it here. They belong to follow.
	voters map[fleet.Voter]*fleet.Config
	// kept is a copy of their names, for others to read.
	kept  atomic.Pointer[[]fleet.Voter]
	heirs *heirs.Keeper

	// These belong to fetch. packetsChecked means that it has once read a whole bundle here.
	complained     time.Time
	packetsChecked bool

	mu   sync.Mutex
	told map[string]time.Time // by reason
}

func newHost(name, program string, witnessesOnly bool, f *fleet.Config) *host {
	h := &host{name: name, program: program, witnessesOnly: witnessesOnly, voters: map[fleet.Voter]*fleet.Config{}, told: map[string]time.Time{}}
	h.heirs = &heirs.Keeper{Host: name, Say: say, Explain: h.explain, Runs: func(v fleet.Voter) bool { return slices.Contains(*h.kept.Load(), v) }}
	if !witnessesOnly {
		h.heirs.Resume(f)
	}
	h.adopt(f)
	return h
}

// places reports whether a file puts a voter in service on this host.
func (h *host) places(f *fleet.Config, v fleet.Voter) bool {
	if f.HasVoter(v) != nil || h.witnessesOnly && !witness.Is(v.Group) {
		return false
	}
	if f.HeirOn(v, h.name) != "" {
		return slices.Contains(h.heirs.Wanted(), v)
	}
	return f.HomeOn(v, h.name) != "" || h.name == "" && fleet.IsLoopback(fleet.HostOf(f.Addr(v.Group, v.Slot)))
}

// returns reports whether a slot is coming back at a new port, while this host still runs its last process.
func (h *host) returns(f *fleet.Config, v fleet.Voter) bool {
	was, second := h.voters[v], f.SecondHome(v)
	return was != nil && second != "" && second == f.HomeOn(v, h.name) && second != was.HomeOn(v, h.name)
}

func (h *host) adopt(f *fleet.Config) {
	h.latest.Store(f)
	for v := range f.Everyone() {
		if h.places(f, v) && !h.returns(f, v) {
			h.voters[v] = f
		}
	}
	h.kept.Store(new(h.sorted()))
}

// followHeirs starts and stops the heirs' processes, as their keeper says.
func (h *host) followHeirs() {
	f := h.latest.Load()
	for _, v := range h.heirs.Wanted() {
		if h.places(f, v) {
			h.voters[v] = f
		}
	}
	for _, v := range h.heirs.Dismissed() {
		if !h.places(f, v) {
			delete(h.voters, v)
		}
	}
}

// follow sends the voters that are to run, whenever they change. It calls restart if the host is a spare that needs one.
func (h *host) follow(ctx context.Context, changes chan<- []supervisor.Child, restart func()) {
	var seen fleet.Version
	var asked time.Time
	if h.name != "" && !h.witnessesOnly {
		go h.heirs.Run(ctx, h.latest.Load)
	}
	for ticks := time.Tick(followEvery); ; {
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
		if h.isOutdatedSpare(ctx) {
			say("another binary has been installed, and no voter runs here")
			restart()
			return
		}
		before, old := h.sorted(), h.latest.Load()
		changed := seen.Changed(old.Dir)
		if changed {
			if f, err := fleet.Load(old.Dir); err == nil && f.Name == old.Name { // it may be half written
				h.adopt(f)
				asked = time.Time{}
			} else if err != nil {
				seen = fleet.Version{}
			}
		}
		h.followHeirs()
		if time.Since(asked) > askEvery {
			h.release(ctx)
			asked = time.Now()
		}
		if !slices.Equal(h.sorted(), before) {
			h.kept.Store(new(h.sorted()))
			seen = fleet.Version{} // a voter that has stopped may be wanted at another port
			say("fleet.toml has %s now, with %s to run here",
				admin.Count(h.latest.Load().Groups, "group"), admin.Count(len(h.voters), "voter"))
			select {
			case changes <- h.children():
			case <-ctx.Done():
			}
		}
	}
}

// isOutdatedSpare reports whether the host has no voter, and another binary that runs has been installed. Commands reach a
// host only through its voters, so no upgrade would restart this one, and it might be unable to read the files that give it some.
func (h *host) isOutdatedSpare(ctx context.Context) bool {
	if h.name == "" || len(h.voters) > 0 || !build.IsReplacedAt(h.program) {
		return false
	}
	ctx, cancel := context.WithTimeout(ctx, stopGrace)
	defer cancel()
	return exec.CommandContext(ctx, h.program, "version").Run() == nil // it may be half written
}

// release drops the voters that fleet.toml has left out, unless they are still needed.
func (h *host) release(ctx context.Context) {
	latest := h.latest.Load()
	type batch struct {
		group int
		from  *fleet.Config
	}
	leaving := map[batch][]fleet.Voter{}
	for v, f := range h.voters {
		if !h.places(latest, v) || h.returns(latest, v) {
			leaving[batch{v.Group, f}] = append(leaving[batch{v.Group, f}], v)
		}
	}
	for b, voters := range leaving {
		client := admin.NewClient(b.from)
		needed := upkeep.StillNeeded(ctx, client, latest, h.name, voters...)
		client.Close()
		for _, v := range voters {
			if why := needed[v]; why != nil {
				h.explain(v, "is kept running, though fleet.toml leaves it out", why)
			} else {
				say("%v is no longer needed here. Its data stays in %s", v, latest.DataDir(v.Group, v.Slot))
				delete(h.voters, v)
				h.forgetRetiredHeir(b.from, latest, v)
			}
		}
	}
}

// forgetRetiredHeir keeps a retired group's heir from starting on its old files if a grow adds that group again.
func (h *host) forgetRetiredHeir(before, latest *fleet.Config, v fleet.Voter) {
	if before.HeirOn(v, h.name) == "" || latest.HasVoter(v) == nil {
		return
	} else if err := heirs.Forget(latest, v); err != nil {
		h.explain(v, "has an heir's old files here: move them away", err)
	}
}

// mayStart reports whether a voter could start now. If not it says why, since a crash loop would bury that.
func (h *host) mayStart(v fleet.Voter) bool {
	f := h.latest.Load()
	if !h.places(f, v) {
		return false
	}
	_, err := f.Credentials(v.Group, v.Slot)
	if addr := portInUse(f, v, h.name); err == nil && addr != "" {
		err = fmt.Errorf("%s is in use: stop the process that has the port", addr)
	}
	if err == nil && !witness.Is(v.Group) { // a witness's restart needs a process in every slot, even one with no files
		err = mounts.CheckSlot(f, v)
	}
	if err != nil {
		h.explain(v, "waits to start", err)
	}
	return err == nil
}

// explain gives a reason once, however many voters it holds for.
func (h *host) explain(v fleet.Voter, what string, why error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	if time.Since(h.told[why.Error()]) > repeatAfter {
		h.told[why.Error()] = time.Now()
		say("%v %s: %v", v, what, why)
	}
}

func (h *host) sorted() []fleet.Voter {
	return slices.SortedFunc(maps.Keys(h.voters), func(a, b fleet.Voter) int {
		if witness.Is(a.Group) != witness.Is(b.Group) {
			return b.Group - a.Group // witnesses start first, since no group can restart without them
		}
		return (a.Group-b.Group)*roster.MaxSlots + a.Slot - b.Slot
	})
}

func (h *host) children() (children []supervisor.Child) {
	f := h.latest.Load()
	for _, v := range h.sorted() {
		kind, number, _ := strings.Cut(witness.GroupFlag(v.Group), " ")
		children = append(children, supervisor.Child{
			Name: v.String(), Log: f.LogPath(v), StopsLast: witness.Is(v.Group), MayStart: func() bool { return h.mayStart(v) },
			Args: []string{h.program, "serve", "--dir", f.Dir, kind, number, "--slot", strconv.Itoa(v.Slot), "--host=" + h.name},
		})
	}
	return children
}
