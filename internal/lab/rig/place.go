package rig

import (
	"cmp"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/kube"
	"example.com/muster/internal/store/witness"
)

// A Place is where a voter starts, and all that it is told.
type Place struct {
	Group, Slot int
	Data        string
	// Host is the address at which the rig reaches it. Node is its machine's,
	// which is the same unless it is a pod with an address of its own.
	Host, Node string
	Port       int

	// DNSName is the name that it gives to clients and peers. Every process of a
	// slot has the same one. Off a Network it is empty, and Host is given instead.
	DNSName string
	// NameLag is how long DNS takes to learn of its start, and of its exit.
	NameLag time.Duration
	// Wildcard makes it listen on 0.0.0.0 instead of Host.
	Wildcard bool
}

// Addr is a client address that leads to this place and no other.
func (p Place) Addr() string { return fleet.JoinAddr(p.Host, p.Port) }

// NamedAddr is the client address that the voter gives out.
func (p Place) NamedAddr() string { return fleet.JoinAddr(cmp.Or(p.DNSName, p.Host), p.Port) }

func (p Place) voter() fleet.Voter { return fleet.Voter{Group: p.Group, Slot: p.Slot} }

// Flags are the arguments of `muster serve` that put a voter here.
func (p Place) Flags() []string {
	flags := append(strings.Fields(witness.GroupFlag(p.Group)),
		"--slot", strconv.Itoa(p.Slot), "--data", p.Data,
		"--host", cmp.Or(p.DNSName, p.Host), "--port", strconv.Itoa(p.Port))
	switch {
	case p.Wildcard:
		return append(flags, "--bind", "0.0.0.0")
	case p.DNSName != "":
		return append(flags, "--bind", p.Host)
	}
	return flags
}

// Lagging returns the same place with another NameLag.
func (p Place) Lagging(lag time.Duration) Place {
	p.NameLag = lag
	return p
}

// On returns the same place with another data directory.
func (p Place) On(data string) Place {
	p.Data = data
	return p
}

// layOut returns the addresses of the groups from first up to end, and notes each voter's home machine.
func (f *Fleet) layOut(first, end int) [][]string {
	voters := f.settle(first, f.spread(end-first))
	if f.Pods {
		return kube.Addresses(end, "core", fleet.DefaultBasePort)[first:]
	}
	return voters
}

func (f *Fleet) machines() []fleet.Host {
	names := []string{cmp.Or(f.Host, loopback)}
	if f.Network != nil {
		names = f.Network.Hosts[:fleet.Slots]
	}
	hosts, err := fleet.ParseHosts(names)
	f.must(err)
	return hosts
}

// settle notes the home machines of the groups from first on. On a Network it puts names in their place.
func (f *Fleet) settle(first int, voters [][]string) [][]string {
	for group, addrs := range voters {
		for slot, addr := range addrs {
			v := fleet.Voter{Group: first + group, Slot: slot}
			host, port, _ := fleet.SplitAddr(addr)
			if f.homes[v] = host; f.Network != nil {
				addrs[slot] = fleet.JoinAddr(v.String()+".muster.test", port)
			}
		}
	}
	return voters
}

// spread places the voters on machines. A large fleet gets several runs of
// ports, since other rigs may have left no one run that is long enough.
func (f *Fleet) spread(total int) (voters [][]string) {
	const groupsInARun = 8
	for len(voters) < total {
		groups, witnesses := min(groupsInARun, total-len(voters)), 0
		if f.basePort == 0 {
			witnesses = f.witnessCount()
		}
		base := f.reserveWithRoom(groups, witnesses)
		f.basePort = cmp.Or(f.basePort, base)
		voters = append(voters, fleet.Place(groups, f.machines(), base)...)
	}
	return voters
}

// Home returns where a voter starts out.
func (f *Fleet) Home(group, slot int) Place {
	f.t.Helper()
	host, port, err := fleet.SplitAddr(f.Config.Addr(group, slot))
	f.must(err)
	place := Place{Group: group, Slot: slot, Data: f.Config.DataDir(group, slot), Host: host, Node: host, Port: port}
	if f.Network == nil {
		return place
	}
	place.DNSName = host
	return f.OnNode(place, f.homes[place.voter()])
}

// IsHome reports whether a place has the address that fleet.toml and its home machine give it.
func (f *Fleet) IsHome(p Place) bool {
	return p.Host == f.homes[p.voter()] && p.NamedAddr() == f.Config.Addr(p.Group, p.Slot)
}

// Elsewhere returns a place with the same name and ports, on the next of its
// slot's machines where those are free. No two slots of a group share a machine.
// If all are taken, or there is no Network, it returns a place Beside the given one.
func (f *Fleet) Elsewhere(place Place) Place {
	f.t.Helper()
	if f.Network != nil {
		all := f.Network.Hosts
		for step := fleet.Slots; step < len(all); step += fleet.Slots {
			next := f.OnNode(place, all[(slices.Index(all, place.Node)+step)%len(all)])
			if !f.Taken(next) {
				return next
			}
		}
	}
	return f.Beside(place)
}

// Taken reports whether a running process has a place's address.
func (f *Fleet) Taken(place Place) bool {
	return slices.ContainsFunc(f.processes, func(p *Process) bool { return p.Running() && p.Host == place.Host && p.Port == place.Port })
}

// Beside returns a place like the given one, on other ports.
func (f *Fleet) Beside(place Place) Place {
	f.t.Helper()
	if f.lent == len(f.spare) {
		first := f.reserve(blockPorts)
		for port := first; port < first+blockPorts; port += fleet.PortsPerVoter {
			f.spare = append(f.spare, port)
		}
	}
	place.Port = f.spare[f.lent]
	f.lent++
	return place
}

// EmptyDir makes a data directory with nothing in it.
func (f *Fleet) EmptyDir() string {
	f.t.Helper()
	for {
		f.dirs++
		dir := filepath.Join(f.Root, "disks", strconv.Itoa(f.dirs))
		if _, err := os.Stat(dir); err != nil { // an earlier rig may have made some
			f.must(os.MkdirAll(dir, 0o700))
			return dir
		}
	}
}

// Sweep deletes the directories that no running process has, and takes back the
// ports of Beside. Every running process must be at its home address.
func (f *Fleet) Sweep() {
	f.t.Helper()
	inUse := map[string]bool{}
	for _, p := range f.processes {
		inUse[p.Data] = inUse[p.Data] || p.Running()
	}
	dirs, _ := filepath.Glob(filepath.Join(f.Root, "disks", "*"))
	for _, dir := range dirs {
		if !inUse[dir] {
			f.must(os.RemoveAll(dir))
		}
	}
	f.lent = 0
}

func (f *Fleet) reserve(n int) int {
	f.t.Helper()
	ports, err := ReservePorts(n)
	f.must(err)
	f.ports = append(f.ports, ports)
	return ports.First
}
