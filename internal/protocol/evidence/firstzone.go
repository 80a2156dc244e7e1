package evidence

import (
	"maps"
	"slices"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

// In a fleet of two zones, the second has a quorum of each witness. If an operator gives it up while it is only cut off, those
// witnesses run on with whole records, and would vouch for any old copy of a disk. Only the first zone's disks know better.
// So no era begins by itself unless the first zone has a part in it, and a disk there takes no part in an era that it has given up.
//
// That zone has five disks for each record: three of the group's, and two of the witness's. A roll call needs three of them.
// One must be the witness's, since any number of the group's may be copies. See journal/given-up-zones.md.

// firstZoneQuorum is a majority of those five.
const firstZoneQuorum = 3

// HearsFirstZone reports whether a reading lets an era begin without an operator. needs is [Verdict.FirstZoneNeeds].
func HearsFirstZone(reading *witness.Reply, needs int) bool {
	voters, crossed := reading.FirstZone()
	return !crossed || voters >= uint64(max(needs, 1))
}

// doubtFirstZone waits until each witness has enough voters in the first zone, beside the group's own current disks there.
func (v *Verdict) doubtFirstZone(s *Survey, best *roster.Roster, inFirstZone func(roster.Process) bool) {
	there, current := 0, 0
	for slot, seat := range best.Seats.All() {
		if inFirstZone != nil && inFirstZone(seat.Successor().Process) {
			there++
			if slices.Contains(v.current(), slot) {
				current++
			}
		}
	}
	if current < there || inFirstZone == nil && s.witnessNamesFirstZone() { // a file that names none may be old
		v.FirstZoneNeeds = min(firstZoneQuorum-current, roster.SpareSlots)
	}
	for _, w := range slices.Sorted(maps.Keys(s.Readings)) {
		if reading := s.Readings[w]; reading != nil && !v.Blank && !HearsFirstZone(reading, v.FirstZoneNeeds) {
			v.doubt(FirstZoneSilent, "witness %d hears too few of its voters in the first zone, which may have been told to go on alone", w)
		}
	}
}

func (s *Survey) witnessNamesFirstZone() bool {
	for _, reading := range s.Readings {
		if reading == nil {
			continue
		}
		if _, crossed := reading.FirstZone(); crossed {
			return true
		}
	}
	return false
}

// markUnvouched keeps a witness's roll call from turning an empty disk into one that speaks for the first zone.
func (v *Verdict) markUnvouched(s *Survey, best *roster.Roster, policy Policy) {
	isUnvouched := policy.Places.IsUnvouched
	if policy.Places.InFirstZone == nil && slices.ContainsFunc(s.Respondents, func(r Respondent) bool { return r.NamesFirstZone }) {
		isUnvouched = roster.MayBeUnvouched
	}
	for slot, c := range v.Chosen {
		if c != nil && !policy.NeedsRecords {
			c.Unvouched = isUnvouched(c.Process, &best.Seats[slot], c.Condition == Current)
		}
	}
}
