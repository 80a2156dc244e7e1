package rig

import (
	"net"
	"os"
	"path/filepath"
	"strconv"

	"example.com/muster/internal/fleet"
)

// A Place is all that a voter is told when it starts.
type Place struct {
	Group, Slot int
	Data        string
	Host        string
	Port        int
}

// Addr is the address for clients.
func (p Place) Addr() string { return net.JoinHostPort(p.Host, strconv.Itoa(p.Port)) }

// Flags are the arguments of `muster serve` that put a voter here.
func (p Place) Flags() []string {
	return []string{
		"--group", strconv.Itoa(p.Group), "--slot", strconv.Itoa(p.Slot), "--data", p.Data,
		"--host", p.Host, "--bind", p.Host, "--port", strconv.Itoa(p.Port),
	}
}

// On returns the same place with another data directory.
func (p Place) On(data string) Place {
	p.Data = data
	return p
}

// layOut gives every voter a home. A large fleet gets several runs of ports,
// since other rigs may have left no one run that is long enough.
func (f *Fleet) layOut() (voters [][]string) {
	const groupsInARun = 8
	hosts := []fleet.Host{{Name: loopback}}
	if f.Network != nil {
		hosts = nil
		for _, name := range f.Network.Hosts[:fleet.Slots] {
			hosts = append(hosts, fleet.Host{Name: name})
		}
	}
	for len(voters) < f.Groups {
		groups := min(groupsInARun, f.Groups-len(voters))
		voters = append(voters, fleet.Place(groups, hosts, f.reserve(groups*blockPorts))...)
	}
	return voters
}

// Home returns where fleet.toml puts a voter.
func (f *Fleet) Home(group, slot int) Place {
	f.t.Helper()
	host, port, err := fleet.SplitAddr(f.Config.Addr(group, slot))
	f.must(err)
	return Place{Group: group, Slot: slot, Data: f.Config.DataDir(group, slot), Host: host, Port: port}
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
	f.dirs++
	dir := filepath.Join(f.Root, "disks", strconv.Itoa(f.dirs))
	f.must(os.MkdirAll(dir, 0o700))
	return dir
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
