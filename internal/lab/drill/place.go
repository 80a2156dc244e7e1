package drill

import (
	"time"

	"example.com/muster/internal/lab/drill/record"
	"example.com/muster/internal/lab/rig"
)

// Where new processes start. On a network every process of a slot has the same
// name, which DNS gives to the newest of them, often late. On loopback a process
// can only keep its ports or get new ones.

// longestNameLag outlasts a handoff and an election.
const longestNameLag = 1500 * time.Millisecond

// placeRestart gives half of all restarts a new IP address.
func (s *stage) placeRestart(old rig.Place) rig.Place {
	if s.Network != nil && (s.placing.IntN(2) == 0 || s.Taken(old)) {
		old = s.Elsewhere(old)
	}
	return old.Lagging(s.nameLag())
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
