// Package threezones is the network on which a store is measured across zones: six hosts, two in each of three.
// The load comes from the router, which has no delay to any host, as if each call came from its leader's zone.
package threezones

import (
	"time"

	"example.com/muster/internal/lab/rig"
)

// Zones has the zone of each of the network's first hosts. Any five in a row have at most two in a zone.
var Zones = []string{"east", "west", "north", "east", "west", "north"}

// Enter is [rig.EnterNetwork], with the round trip between any two zones. The round trip may be zero.
func Enter(program rig.Program, roundTrip time.Duration) *rig.Network {
	network := rig.EnterNetwork(program)
	hostsOf := func(zone int) []string { return []string{network.Hosts[zone%3], network.Hosts[zone%3+3]} }
	for zone := range 3 {
		program.Must(network.Separate(hostsOf(zone), hostsOf(zone+1), roundTrip))
	}
	return network
}
