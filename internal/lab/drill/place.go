package drill

import (
	"slices"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/drill/record"
	"example.com/muster/internal/lab/rig"
)

// Where new processes start. On a network every process of a slot has the same
// name, which DNS gives to the newest of them, often late. On loopback a process
// can only keep its ports or get new ones.

// longestNameLag outlasts a handoff and an election.
const longestNameLag = 1500 * time.Millisecond

// placeRestart gives half of all restarts a new IP address, as far as they may leave.
func (s *stage) placeRestart(dead *rig.Process) rig.Place {
	place := dead.Place
	if s.Network != nil && (s.placing.IntN(2) == 0 && s.letLeave(dead) || s.Taken(place)) {
		place = s.Elsewhere(place)
	}
	return place.Lagging(s.nameLag())
}

// letLeave reports whether a group still restarts unaided if a voter that is killed moves to another machine,
// and takes it that the voter then does. Its death can be confirmed by any voter that stays on the old machine.
// A group can do without that for two slots.
func (s *stage) letLeave(p *rig.Process, alsoLeaving ...*rig.Process) bool {
	if s.canConfirm(p, group(s.Processes()).without(alsoLeaving...)) {
		return true
	}
	slots := map[int]bool{p.Slot: true}
	for _, q := range s.unconfirmed {
		if q.Group == p.Group {
			slots[q.Slot] = true
		}
	}
	if len(slots) > fleet.Slots/2 {
		return false
	}
	s.unconfirmed = append(s.unconfirmed, p)
	return true
}

// canConfirm reports whether one of some processes is where it can confirm the death of p.
func (s *stage) canConfirm(p *rig.Process, among group) bool {
	return slices.ContainsFunc(among, func(q *rig.Process) bool {
		_, homePort, _ := fleet.SplitAddr(s.Config.Addr(q.Group, q.Slot))
		return q != p && q.Running() && q.Host == p.Host && q.Port == homePort && !q.Wildcard
	})
}

// placeMove gives a process a new address: mostly another IP, sometimes only other ports.
func (s *stage) placeMove(old rig.Place) rig.Place {
	if s.placing.IntN(4) == 0 {
		return s.Beside(old).Lagging(s.nameLag())
	}
	return s.Elsewhere(old).Lagging(s.nameLag())
}

// placeCopy is placeMove, except that DNS never learns of some copies.
func (s *stage) placeCopy(original rig.Place) rig.Place {
	return s.sometimesNameless(s.placeMove(original))
}

// placeCopyElsewhere is placeCopy for a copy that must not share its original's machine.
func (s *stage) placeCopyElsewhere(original rig.Place) rig.Place {
	return s.sometimesNameless(s.Elsewhere(original).Lagging(s.nameLag()))
}

func (s *stage) sometimesNameless(place rig.Place) rig.Place {
	if s.Network != nil && s.placing.IntN(4) == 0 {
		place.NameLag = rig.Never
	}
	return place
}

func (s *stage) nameLag() time.Duration {
	return max(0, time.Duration(s.placing.Int64N(int64(2*longestNameLag)))-longestNameLag)
}

// moveTo stops a voter in good order, and waits until it is ready in another place.
func (s *stage) moveTo(p *rig.Process, place rig.Place) *rig.Process {
	s.Term(p)
	moved := s.startHolder(place)
	s.mark(record.Note, "move %v to %s, as %v", p, moved.Addr(), moved)
	s.expectRejoin(moved)
	return moved
}
