// Package routes keeps the routing map: every voter's idea of who leads each
// group, of where its members are, and of which hash slots it owns.
//
// The map is a hint and never authority. A wrong entry costs a client a
// redirect; nothing here can seat a voter or answer a request.
//
// Every process starts from the same map, the one in fleet.toml, and only
// departures from it travel. They do so in UDP datagrams, in three ways:
//
//   - Rumour (node.go). A voter passes news on to four fixed neighbours, in
//     batches. With no news, nothing is sent.
//   - Repair (repair.go). Every few seconds a voter compares a digest with one
//     other, chosen at random. That mends whatever a rumour missed.
//   - Rendezvous (rendezvous.go). Processes that have lost their group leave
//     their addresses with the voters of the next two, and so find each other.
//
// Those three files have no socket or clock; gossip.go supplies both, and
// signature.go sees that only a group itself can say where it is.
package routes

import (
	"cmp"
	"slices"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
)

// slots are those of a data group. Witnesses are not in the map.
const slots = roster.DataSlots

// A Stamp orders what is said about one group, without any clock.
type Stamp struct {
	Era    uint64
	Term   uint64 // the Raft term in which the leader leads
	Roster uint64 // any number that grows with each change of roster in an era
	Moves  uint64 // any number that grows with each change of the group's hash slots in an era
}

// A Route says where to find one group.
type Route struct {
	Stamp   Stamp         // zero for a route from fleet.toml
	Leader  int           // a slot
	Members [slots]string // client addresses, host:port; empty for a vacant slot
	Claims  Claims

	deed signature // the operator's, of the claims
	// unproven means that the deed is bad, so that the claims are passed on but not believed.
	unproven  bool
	signature signature      // zero if this voter made the route
	deferred  *deferredCheck // nil if the signature was checked on arrival
}

// LeaderAddr returns the client address of the group's leader.
func (r *Route) LeaderAddr() string { return r.Members[r.Leader] }

func (r *Route) samePlaces(o *Route) bool {
	return r.Leader == o.Leader && r.Members == o.Members && r.Claims == o.Claims && r.deed == o.deed
}

// supersedes is a total order, so that voters who have heard the same routes
// in any order agree, even on two that carry one stamp.
func (r *Route) supersedes(o *Route) bool {
	return cmp.Or(
		cmp.Compare(r.Stamp.Era, o.Stamp.Era),
		cmp.Compare(r.Stamp.Term, o.Stamp.Term),
		cmp.Compare(r.Stamp.Roster, o.Stamp.Roster),
		cmp.Compare(r.Stamp.Moves, o.Stamp.Moves),
		cmp.Compare(r.Leader, o.Leader),
		slices.Compare(r.Members[:], o.Members[:]),
		cmp.Compare(r.Claims, o.Claims),
		slices.Compare(r.deed[:], o.deed[:]),
	) > 0
}

// usable reports whether r has a leader, fits in a datagram, and has only addresses that clients can be given.
func (r *Route) usable() bool {
	malformed := func(addr string) bool {
		return addr != "" && (len(addr) > maxAddr || fleet.HostOf(addr) == "" || roster.Process{Addr: addr}.Check() != nil)
	}
	return r.Leader >= 0 && r.Leader < slots && r.LeaderAddr() != "" &&
		!slices.ContainsFunc(r.Members[:], malformed)
}

// A Map holds a route for every group. It never changes, so any goroutine may
// read it, and so must nobody write to its routes.
type Map struct {
	// Version differs between any two maps from one Gossip that differ, and is
	// never zero. Replies built from a map can be cached under it.
	Version uint64
	// Keyspace says which group owns each hash slot. The highest epoch that a group has
	// claimed wins, and a hash slot that nobody claims any more keeps its last owner, unless a new era has given it up. So
	// there is never a gap or an overlap, at which stock clients would give up.
	Keyspace keyspace.Map

	listed  []*Route // by group; only their Members and Claims may be used without a check
	retired int      // see Layout.Retired
}

// Owners lists the groups that clients should know: those that own a hash slot. Some clients
// connect to every master that they are told of, and the others may not be running.
func (m *Map) Owners() (groups []int) {
	for _, r := range m.Keyspace.Ranges() {
		groups = append(groups, r.Group)
	}
	slices.Sort(groups)
	return slices.Compact(groups)
}

// OwnersAreThoseThatRun reports whether every group owns a hash slot, except for the retired ones, which own none.
func (m *Map) OwnersAreThoseThatRun() bool {
	owners, running := m.Owners(), m.Groups()-m.retired
	return len(owners) == running && owners[running-1] == running-1
}

// Groups returns the number of groups that have a route, retired ones included.
func (m *Map) Groups() int { return len(m.listed) }

// Route returns a group's route. It may first have to check a signature, which takes about 50 µs.
func (m *Map) Route(group int) *Route { return m.listed[group].checked() }

// NewMap returns a map of the given routes, which it keeps.
func NewMap(routes []Route) *Map {
	m := &Map{Version: 1, listed: make([]*Route, len(routes)), Keyspace: keyspace.Even(len(routes))}
	for group := range routes {
		m.listed[group] = &routes[group]
	}
	return m
}
