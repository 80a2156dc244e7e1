package proxy

import (
	"slices"

	"example.com/muster/internal/store/keyspace"
)

// A reach is where a command takes effect. The command waits for departed connections' writes there, and others wait
// for it there once its program has hung up. Jobs, surveys and writes that run alone all take it from reachOf.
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

// Beside the real hash slots, a command may wait in these.
const (
	// anyHashSlot has a write if any hash slot has.
	anyHashSlot = keyspace.HashSlots + iota
	// allHashSlots has only the writes that go everywhere, which are those that change a fence or a consumer.
	allHashSlots
	// subscriptionsSlot has only those that change a consumer. A take-over waits for consumers, so their reads must not wait for it.
	subscriptionsSlot
)

var anywhere, fleetWide, subscriptions = []int{anyHashSlot}, []int{allHashSlots}, []int{subscriptionsSlot}

func (r reach) hashSlots() []int {
	if r.everywhere {
		return anywhere
	}
	return hashSlotsOf(r.routes)
}

// A hashSlotSet is the sum of some writes' reaches.
type hashSlotSet struct {
	// unseen stands for input that may write anything.
	unseen                 bool
	everywhere, subscribes bool
	bits                   []uint64 // nil while it is empty
}

func (s *hashSlotSet) add(hashSlots []int) {
	for _, hashSlot := range hashSlots {
		if s.bits == nil {
			s.bits = make([]uint64, allHashSlots/64+1)
			s.add(anywhere)
		}
		s.bits[hashSlot/64] |= 1 << (hashSlot % 64)
	}
}

func (s *hashSlotSet) has(hashSlot int) bool {
	return s.bits != nil && s.bits[hashSlot/64]&(1<<(hashSlot%64)) != 0
}

func (s hashSlotSet) clone() hashSlotSet {
	s.bits = slices.Clone(s.bits)
	return s
}

// meets reports whether a command must wait for some of these writes.
func (s *hashSlotSet) meets(p precedence) bool {
	return slices.ContainsFunc(p.hashSlots, func(hashSlot int) bool {
		switch {
		case s.unseen:
			return true
		case hashSlot == subscriptionsSlot:
			return s.subscribes
		}
		return s.everywhere && !p.onlyOnKeys || s.has(hashSlot)
	})
}
