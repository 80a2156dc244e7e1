package proxy

import (
	"slices"

	"example.com/muster/internal/store/keyspace"
)

// A reach is where a command takes effect. The command waits for the orphans there, and others wait
// for it there once its program has hung up. Jobs, wills and writes that run alone all take it from reachOf.
type reach struct {
	everywhere bool
	// routes has a key for each hash slot. It begins with the command's own keys, and goes on with what it reserves.
	routes [][]byte
	keys   int
	// reserving is set if the Go client would have to reserve those.
	reserving *reserving
}

// reachOf takes a command with enough words, which have their database's prefix.
func (s *Server) reachOf(cmd *command, words [][]byte) (r reach) {
	if cmd.rules&(everyHashSlot|noHashSlot) != 0 {
		return reach{everywhere: cmd.rules&everyHashSlot != 0}
	}
	for i, word := range words {
		if cmd.isKey(i) {
			r.routes = append(r.routes, word)
		}
	}
	r.keys = len(r.routes)
	if cmd.Name == "LOOKUP.RESERVE" {
		r.routes = append(r.routes, words[1])
	} else if cmd.writes() && cmd.reserves(words) {
		if v := (&reserving{server: s}); v.parse(cmd, words) && len(v.routes) > 0 {
			r.routes, r.reserving = append(r.routes, v.routes...), v
		}
	}
	return r
}

// hashSlotsOf has each once.
func hashSlotsOf(routes [][]byte) []int {
	hashSlots := make([]int, len(routes))
	for i, route := range routes {
		hashSlots[i] = keyspace.HashSlot(route)
	}
	slices.Sort(hashSlots)
	return slices.Compact(hashSlots)
}
