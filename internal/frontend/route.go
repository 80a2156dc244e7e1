package frontend

import (
	"example.com/muster/internal/frontend/resp"
	"example.com/muster/internal/routes"
)

// elsewhere returns the route to a hash slot's group, or nil if commands for it should go to
// this group's voter. That is no promise that it is served: the group judges that at apply.
//
// What the voter has applied beats the routing map, unless the map has a later epoch.
// A frozen hash slot stays here until its target is known to serve it.
func (s *Service) elsewhere(hashSlot int) *routes.Route {
	if hashSlot == resp.NoHashSlot {
		return nil
	}
	m, applied := s.cfg.Routes(), s.cfg.Backend.Ownership()
	owner := m.Keyspace.Owner(hashSlot)
	if applied != nil && applied.Map.Owner(hashSlot) != owner && applied.Map.Epoch(hashSlot) >= m.Keyspace.Epoch(hashSlot) {
		if applied.IsFrozen(hashSlot) {
			return nil
		}
		owner = applied.Map.Owner(hashSlot)
	}
	if owner == s.cfg.Group || owner >= m.Groups() {
		return nil
	}
	return m.Route(owner)
}

// ownHashSlot stands for the hash slot of a command that has no key, in a redirect to this group's leader.
func (s *Service) ownHashSlot() int {
	if ranges := s.cfg.Routes().Keyspace.RangesOf(s.cfg.Group); len(ranges) > 0 {
		return ranges[0].First
	}
	return 0
}
