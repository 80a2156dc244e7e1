package server

import (
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
)

// In a fleet with homes or in two zones, mostRounds may be in flight, so that even the shortest interval is kept across a round trip of 48 ms.
// With the usual limit, a witness could begin only four in each round trip. See journal/homes.md.
const mostRounds = 48

// preferredBy is what the voter's preference was last worked out from.
type preferredBy struct {
	layout    *fleet.Layout
	later     *fleet.Config
	ownership *keyspace.Ownership
	seated    roster.BySlot[string]
	seats     fleet.Occupants
}

// followPreference tells the voter who should lead and who is far, whenever fleet.toml, the voters' addresses or the group's hash slots have changed. It runs in each turn.
func (s *server) followPreference() {
	by := preferredBy{s.credentials.Layout(), s.credentials.Later(), s.holdings.ownership, s.preferredBy.seated, s.preferredBy.seats}
	if _, _, r := s.voter.Leadership(); r != nil {
		for slot := range r.Slots() {
			by.seated[slot] = r.Seats[slot].Voter.Addr
			by.seats[slot] = by.layout.OccupantsOf(s.cfg.Group, &r.Seats[slot])
		}
	}
	if by == s.preferredBy {
		return
	}
	s.preferredBy = by
	var hashSlots []keyspace.Range
	if by.ownership != nil {
		hashSlots = by.ownership.Map.RangesOf(s.cfg.Group)
	} else if len(by.layout.KeyHomes) > 0 {
		hashSlots = keyspace.Even(by.layout.FirstGroups).RangesOf(s.cfg.Group)
	}
	if len(by.layout.KeyHomes) > 0 || by.layout.Crossing().Exists() {
		s.voter.AllowRounds(mostRounds)
	}
	s.voter.SetFar(by.farSites(s.cfg.Group)...)
	s.voter.SetPlaces(by.layout.RollCallPlaces(s.cfg.Group))
	s.voter.Prefer(by.layout.LeadershipAt(s.cfg.Group, hashSlots, by.seated), by.layout.NearWitnesses(s.cfg.Group, s.zone()))
}

// farSites goes by a later file that another voter has shown, if the host's own asks for no far voter.
// Otherwise three hosts whose files have gone back would be a quorum that waives them.
func (by preferredBy) farSites(group int) []func(roster.Process) bool {
	own := by.layout.FarSites(group, by.seats)
	if len(own) > 0 || by.later == nil || by.later.HasVoter(fleet.Voter{Group: group}) != nil {
		return own
	}
	return by.later.FarSites(group, fleet.Occupants{})
}
