package server

import (
	"context"
	"net"

	"example.com/muster/internal/roster"
	"example.com/muster/internal/routes"
)

func (s *server) newGossip(conn *net.UDPConn) (*routes.Gossip, error) {
	f := s.cfg.Fleet
	defaults := make([]routes.Route, f.Groups)
	for group := range defaults {
		defaults[group] = routes.Route{Leader: f.Preference(group)[0], Members: f.Peers(group)}
	}
	return routes.New(routes.Config{
		Defaults: defaults, Key: s.credentials.HintKey,
		GroupKey: s.credentials.GroupKey, GroupKeys: s.credentials.GroupKeys,
		Group: s.cfg.Group, Slot: s.cfg.Slot, Addr: s.cfg.addr(),
		Found: func(addrs []string) { s.loop.Post(func() { s.voter.Discover(addrs...) }) },
	}, conn)
}

func (s *server) spreadHints(ctx context.Context) {
	if err := s.gossip.Run(ctx); err != nil && ctx.Err() == nil {
		s.log.Error("routing hints have stopped, so clients may need more redirects; restart this voter", "error", err)
	}
}

// announce tells the routing map who leads this group, or that this process
// is looking for them.
func (s *server) announce() {
	leader, term, r := s.voter.Leadership()
	s.gossip.Seek(r == nil)
	if r == nil {
		return
	}
	route := routes.Route{Stamp: routes.Stamp{Era: r.Era, Term: term}, Leader: leader}
	var members [roster.Slots]roster.Process
	for slot := range r.Seats {
		seat := &r.Seats[slot]
		route.Stamp.Roster += seat.Version << revisionBits
		if members[slot] = seat.Voter.Process; seat.Retired {
			members[slot] = seat.Learner.Process // it is certain to be seated next
		}
		route.Members[slot] = members[slot].Addr
	}
	route.Members[leader] = s.voter.ClientAddr(members[leader])
	if leader == s.cfg.Slot {
		route.Stamp.Roster += s.revision.of(route.Members[leader])
	}
	s.gossip.Publish(route)
}

// revisionBits is the room for revisions below the roster's part of a stamp.
const revisionBits = 20

// A revision counts the changes of the address at which a leader wants clients.
// Voters may disagree on whether its name leads to it, and with the revision in
// its stamp, the leader's latest word outranks all others.
type revision struct {
	addr  string
	count uint64
}

func (r *revision) of(addr string) uint64 {
	if addr != r.addr {
		r.addr, r.count = addr, r.count%(1<<revisionBits-1)+1
	}
	return r.count
}
