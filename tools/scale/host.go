package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/protocol/roster"
)

// A host is a rig for this machine's voters. Its processes outlive each command,
// and the next adopts them from a file.
type host struct {
	*rig.Fleet
	rig.Program
	// voters are the processes that should hold a slot, and strays those that should not.
	voters, strays []*rig.Process
	nextPort       int
	// where is the same on every host, since each plans every drain.
	where placement
}

// A state is a host as it is kept between commands.
type state struct {
	Voters, Strays []savedProcess
	NextPort       int
	Where          placement
}

type savedProcess struct {
	rig.Place
	PID int // zero if it has never run
}

func stateFile() string { return filepath.Join(cli.Dir, "processes-"+cli.Host+".json") }

// openHost runs the muster program that lies beside this one.
func openHost(config *fleet.Config) *host {
	h := &host{Program: rig.Program{Ctx: context.Background()}}
	binary := filepath.Join(filepath.Dir(os.Args[0]), "muster")
	h.Fleet = rig.Open(h.Program, config, rig.Options{Binary: binary, Root: cli.Data, Logs: cli.Logs, Detach: true})

	s := h.saved()
	adopt := func(saved []savedProcess) (processes []*rig.Process) {
		for _, p := range saved {
			processes = append(processes, h.Adopt(p.Place, p.PID))
		}
		return processes
	}
	h.voters, h.strays, h.nextPort, h.where = adopt(s.Voters), adopt(s.Strays), s.NextPort, s.Where
	h.addNewGroups()
	return h
}

func (h *host) saved() state {
	s := state{Where: placement{}}
	if saved, err := os.ReadFile(stateFile()); !errors.Is(err, fs.ErrNotExist) {
		h.Must(errors.Join(err, json.Unmarshal(saved, &s)))
	}
	return s
}

// addNewGroups takes on this host's voters of the groups that it has not seen before.
func (h *host) addNewGroups() {
	for v := range h.Config.Everyone() {
		group := v.Group
		if _, seen := h.where[group]; seen {
			continue
		}
		var hosts roster.BySlot[string]
		for slot := range h.Config.Shape(group).Slots() {
			home := h.Home(group, slot)
			if hosts[slot] = home.Host; home.Host == cli.Host {
				data := filepath.Join(cli.Data, fleet.Voter{Group: group, Slot: slot}.String())
				h.voters = append(h.voters, h.Adopt(home.On(data), 0))
				h.nextPort = max(h.nextPort, home.Port+fleet.PortsPerVoter)
			}
		}
		h.where[group] = hosts
	}
}

func (h *host) save() {
	describe := func(processes []*rig.Process) (saved []savedProcess) {
		for _, p := range processes {
			saved = append(saved, savedProcess{p.Place, p.Pid()})
		}
		return saved
	}
	running := slices.DeleteFunc(slices.Clone(h.strays), func(p *rig.Process) bool { return !p.Running() })
	text, err := json.Marshal(state{describe(h.voters), describe(running), h.nextPort, h.where})
	next := stateFile() + ".next" // a probe may be reading it
	h.Must(errors.Join(err, os.WriteFile(next, text, 0o644), os.Rename(next, stateFile())))
}

// moved returns a place like the given one, on ports that this host has never used.
func (h *host) moved(place rig.Place) rig.Place {
	place.Port = h.nextPort
	h.nextPort += fleet.PortsPerVoter
	return place
}

// startStray starts a process that should not get its slot. Like startVoter it
// saves the state at once, so that no failure can leave a process unrecorded.
func (h *host) startStray(place rig.Place) *rig.Process {
	p := h.Start(place)
	h.strays = append(h.strays, p)
	h.save()
	return p
}

// startVoter starts a process that is to hold its slot.
func (h *host) startVoter(place rig.Place) *rig.Process {
	p := h.Start(place)
	h.voters = append(h.voters, p)
	h.save()
	return p
}

// release notes that a process is no longer to hold its slot.
func (h *host) release(old *rig.Process) {
	if h.voters = slices.DeleteFunc(slices.Clone(h.voters), func(p *rig.Process) bool { return p == old }); old.Running() {
		h.strays = append(h.strays, old)
	}
}

// startHeir starts the process that is to hold old's slot from now on.
func (h *host) startHeir(old *rig.Process, place rig.Place) *rig.Process {
	h.release(old)
	return h.startVoter(place)
}

// awaitReady prints how long after a moment the last of the processes was ready.
func (h *host) awaitReady(processes []*rig.Process, since time.Time, limit time.Duration) {
	h.Patience = limit - time.Since(since)
	h.AwaitReady(processes...)
	fmt.Printf("%d ready after %.1fs\n", len(processes), time.Since(since).Seconds())
}
