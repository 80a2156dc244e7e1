package evidence

import (
	"fmt"
	"slices"

	"example.com/muster/internal/store/storage"
	"example.com/muster/internal/store/witness"
)

// No disk records which of two histories the clients used. So where a recover would have to give
// one up, and nothing outside the disks decides, an operator names the one to keep.

// A Side is one of several histories.
type Side struct {
	// Name is made from its last founding.
	Name  string          `json:"name"`
	Slots []int           `json:"slots"`
	Last  storage.EntryID `json:"last"`
	// Addrs are those of the processes that hold it. Two sides may have the same slots.
	Addrs []string `json:"addrs,omitempty"`
}

// side returns the name of the history that the storage's log is in, if it has a log.
func (s *Summary) side() string {
	if s.Roster == nil {
		return ""
	}
	f := s.Roster.Founding()
	return fmt.Sprintf("%d-%x", f.Era, f.ID[:2])
}

// namedLog is bestLog for a survey in which an operator has named the side. It returns nil if nobody is on that.
func (s *Survey) namedLog() (best *Summary, outvoted []Respondent) {
	named := those(s.Respondents, func(r *Respondent) bool { return s.Side != "" && r.Storage.side() == s.Side })
	if len(named) == 0 {
		return nil, nil
	}
	best = longest(named)
	return best, those(s.Respondents, func(r *Respondent) bool { return best.lacks(&r.Storage) && !best.seats(r) })
}

// seats reports whether a respondent has the seal that this log gives its slot. Whatever else
// its own log holds was then left behind by a roll call in which it took part.
func (s *Summary) seats(r *Respondent) bool {
	return r.Storage.Holds(s.Roster.Seats[r.Slot].Voter.Seal) && r.Storage.CompareLog(s) < 0
}

// findSides lists the histories between which an operator must choose, if there are several.
func (v *Verdict) findSides(s *Survey) {
	best := v.bestChosen()
	v.Side = best.side()
	if best.Roster == nil || v.Side == s.Side {
		return
	}
	rivals := those(s.Respondents, func(r *Respondent) bool {
		diverged := !v.vouchedFor(best) && best.lacks(&r.Storage) && r.Storage.lacks(best)
		// That may be a trial of the group's snapshots, or else the records are stale.
		isBeyond := r.Storage.CompareLog(best) > 0 && r.Storage.side() != v.Side &&
			r.Storage.hasOutgrown(v.Records, func(r *witness.Record) witness.Position { return r.Base })
		return (diverged || isBeyond) && !best.seats(r) && !s.ruledOut(r)
	})
	if len(rivals) > 0 {
		v.Sides = []Side{s.describeSide(best)}
	}
	for len(rivals) > 0 {
		next := new(slices.MaxFunc(rivals, func(a, b Respondent) int { return a.Storage.CompareLog(&b.Storage) }).Storage)
		v.Sides = append(v.Sides, s.describeSide(next))
		rivals = those(rivals, func(r *Respondent) bool { return next.lacks(&r.Storage) && r.Storage.side() != next.side() })
	}
}

func (s *Survey) describeSide(log *Summary) Side {
	on := those(s.Respondents, func(r *Respondent) bool { return r.Storage.side() == log.side() })
	side := Side{Name: log.side(), Slots: slotsOf(on), Last: log.Last}
	for _, r := range on {
		side.Addrs = append(side.Addrs, r.Addr)
	}
	slices.Sort(side.Addrs)
	return side
}
