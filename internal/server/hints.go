package server

import (
	"context"
	"net"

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
	for slot := range r.Seats {
		seat := &r.Seats[slot]
		route.Stamp.Roster += seat.Version
		route.Members[slot] = seat.Voter.Addr
		if seat.Retired {
			route.Members[slot] = seat.Learner.Addr // it is certain to be seated next
		}
	}
	s.gossip.Publish(route)
}
