package frontend

import (
	"example.com/muster/internal/frontend/resp"
	"example.com/muster/internal/keyspace"
	"example.com/muster/internal/routes"
)

const crossGroup = resp.Failure("CROSSSLOT these keys are in different groups: " +
	"give them one {hash tag}, or send a command for each")

// elsewhere returns the route to a hash slot's group, or nil if that is this one.
func (s *Service) elsewhere(hashSlot int) *routes.Route {
	if m := s.cfg.Routes(); hashSlot != resp.NoHashSlot && m.Keyspace.Owner(hashSlot) != s.cfg.Group {
		return m.Routes[m.Keyspace.Owner(hashSlot)]
	}
	return nil
}

// ownHashSlot stands for the hash slot of a command that has no key.
func (s *Service) ownHashSlot() int { return s.cfg.Routes().Keyspace.RangesOf(s.cfg.Group)[0].First }

// hashSlot returns where a command belongs. Unlike Redis, it takes keys of
// different hash slots together if one group has them all.
func (s *Service) hashSlot(cmd *command, call *resp.Call, args [][]byte) int {
	if cmd.Traits&resp.Keyless != 0 {
		return s.ownHashSlot()
	}
	hashSlot := keyspace.HashSlot(args[0])
	for i := 0; i < len(call.Op.Keys); i += cmd.KeyStep() {
		if m := s.cfg.Routes().Keyspace; m.OwnerOfKey(call.Op.Keys[i]) != m.Owner(hashSlot) {
			call.Fail(crossGroup)
		}
	}
	return hashSlot
}
