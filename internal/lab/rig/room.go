package rig

import (
	"fmt"
	"slices"
	"strconv"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/roster"
)

// Commands choose ports by themselves, and know nothing of other rigs: a new group, a moved voter and an
// heir get the ports above their host's highest, and a new witness those below its lowest. So each run of
// a fleet's ports is reserved with room at both ends, and a script that needs more fails whenever it is run alone.
const (
	roomForGroups    = 3
	roomForWitnesses = 2
)

// PortsAround returns how many ports a fleet needs below its base port, and from there on, with that room.
func PortsAround(groups, witnesses int) (below, above int) {
	return (witnesses + roomForWitnesses) * roster.Six.Slots() * fleet.PortsPerVoter, (groups + roomForGroups) * blockPorts
}

// reserveWithRoom returns the base port of a new run.
func (f *Fleet) reserveWithRoom(groups, witnesses int) int {
	f.t.Helper()
	below, above := PortsAround(groups, witnesses)
	return f.reserve(below+above) + below
}

// CheckPorts returns an error if fleet.toml has come to name a port that was not reserved.
func (f *Fleet) CheckPorts() error {
	config, err := fleet.Load(f.Config.Dir)
	if err != nil {
		return nil // the script has broken or removed the folder
	}
	addrs := slices.Concat(slices.Concat(config.Voters, config.WitnessVoters)...)
	for v := range config.Everyone() {
		addrs = append(addrs, config.Heir(v))
	}
	return f.checkReserved(addrs)
}

// checkRoomFor covers a grow that is refused or only planned, which tries its ports all the same.
func (f *Fleet) checkRoomFor(subcommand string, args []string) error {
	flag := slices.Index(args, "--groups")
	if subcommand != "resize" || flag < 0 || flag+1 == len(args) {
		return nil
	}
	groups, _ := strconv.Atoi(args[flag+1])
	config, err := fleet.Load(f.Config.Dir)
	if err != nil || fleet.CheckGroups(groups) != nil {
		return nil // the command refuses at once
	}
	return f.checkReserved(slices.Concat(config.Extend(groups, config.Hosts())...))
}

// checkReserved allows the ports of any fleet of this process, since a script may put one fleet at another's addresses.
func (f *Fleet) checkReserved(addrs []string) error {
	if Isolated() || len(f.ports) == 0 { // it has a network to itself, or its caller has chosen the ports
		return nil
	}
	for _, addr := range addrs {
		host, port, _ := fleet.SplitAddr(addr)
		if fleet.IsLoopback(host) && !(wasReserved(port) && wasReserved(port+fleet.PortsPerVoter-1)) {
			return fmt.Errorf("%s is not reserved, so another test could have it: call Enlarge, or raise the rig's room", addr)
		}
	}
	return nil
}
