package evidence

import (
	"slices"

	"example.com/muster/internal/protocol/roster"
)

// A slot may have several places: its home, a second home, and its heir's. An empty disk in one of them has lost nothing if the
// voter is in another. In a witness's roll call it would still be an unsound slot, beyond the two that an operator may count on.

// isElsewhere reports whether a witness's candidate has none of the slot's data, which may yet come back in another place.
// An operator gives that place up by naming the candidate, by marking the place lost, or by taking it out of fleet.toml.
// Any respondent's fleet.toml counts, since the coordinator's may have been restored from before the slot had that place.
func (s *Survey) isElsewhere(c *Candidate, seat *roster.Seat) bool {
	voter := seat.Successor()
	hasData := c.seated || c.Storage.Holds(seat.Voter.Seal) || c.Storage.Holds(voter.Seal)
	isInService := slices.ContainsFunc(s.Respondents, func(r Respondent) bool { return slices.Contains(r.InService, voter.Addr) })
	return !hasData && !c.Named && c.Addr != voter.Addr && isInService
}

// InService returns the addresses of the voters in the storage's log that are in service, for [Respondent].
func (s *Summary) InService(places roster.Places) (addrs []string) {
	if s.Roster == nil || places.InService == nil {
		return nil
	}
	for _, seat := range s.Roster.Seats.All() {
		if voter := seat.Successor(); places.InService(voter.Process) {
			addrs = append(addrs, voter.Addr)
		}
	}
	return addrs
}
