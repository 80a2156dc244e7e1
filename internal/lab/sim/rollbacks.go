package sim

import (
	"slices"

	"example.com/muster/internal/protocol/marks"
	"example.com/muster/internal/protocol/message"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/storage"
)

// The guarantee of marks holds however many slots are unsound, so these checks go on
// after a run has been excused from the five promises:
//
//   - An automatic roll call never loses a marked entry, if two fixed holders of one neighbour had the mark when its
//     coordinator's survey began, whether or not they answer. Nor does it if any holder of the mark answered in time.
//   - Once the holders are back, no era that has lost a marked entry goes on serving.
//
// The other half, that there is no false alarm, is in referee.sent and mayLatch.
type rollbacks struct {
	// descent has every founding, with the one that began the era before it.
	descent map[roster.FoundingID]ancestry
	// surveyed are the marks that each process's latest survey must take into account,
	// and binding are those of the survey that led to each automatic roll call, by its term.
	surveyed map[*Process]*surveyedMarks
	binding  map[uint64][]marks.Mark
	// held are the committed entries that a leader has been unable to apply at once.
	held map[storage.EntryID]bool
	// offered has the end of the latest mark that each holder has ever taken.
	offered map[*Holder]storage.EntryID
}

type ancestry struct {
	roster.Founding
	parent roster.FoundingID
}

type surveyedMarks struct {
	nonce uint64
	asked []*Holder
	// told have reached the process.
	told []marks.Mark
	// owed are on their way from a prompt holder, and stored were on a holder's disk when the survey began.
	owed, stored map[*Holder]marks.Set
}

func newRollbacks() rollbacks {
	return rollbacks{
		descent:  map[roster.FoundingID]ancestry{},
		surveyed: map[*Process]*surveyedMarks{}, binding: map[uint64][]marks.Mark{},
		held: map[storage.EntryID]bool{}, offered: map[*Holder]storage.EntryID{},
	}
}

// loses reports whether automatic roll calls have lost a marked entry on the way to a
// founding. It follows the foundings as they were made, and shares no code with marks.Covers.
func (r *rollbacks) loses(id roster.FoundingID, m marks.Mark) bool {
	marked := m.Foundings[len(m.Foundings)-1]
	for id != marked.ID {
		f := r.descent[id]
		switch {
		case f.ByOperator || f.Era == 0:
			return f.Era <= marked.Era
		case f.parent == marked.ID:
			return f.Index <= m.End.Index || f.LastTerm < m.End.Term
		}
		id = f.parent
	}
	return false
}

func (r *referee) asked(p *Process, h *Holder, query marks.Message) {
	if query.Mark != nil {
		r.checkMark(p, *query.Mark)
		return
	}
	s := r.surveyed[p]
	if s == nil || s.nonce != query.Nonce {
		s = &surveyedMarks{nonce: query.Nonce, owed: map[*Holder]marks.Set{}, stored: map[*Holder]marks.Set{}}
		for _, holder := range r.world.holders {
			s.stored[holder] = slices.Clone(holder.Marks())
		}
		r.surveyed[p] = s
	}
	if h.prompt() && !slices.Contains(s.asked, h) {
		s.owed[h] = slices.Clone(h.Marks())
	}
	s.asked = append(s.asked, h)
}

// storedTwice returns the marks that two holders of one group had, or the only one.
func (w *World) storedTwice(had map[*Holder]marks.Set) (stored []marks.Mark) {
	for fixed := range slices.Chunk(w.holders, roster.Slots) {
		for i, h := range fixed {
			for _, m := range had[h] {
				has := func(other *Holder) bool { return had[other].Covers(m) }
				if len(fixed) == 1 || slices.ContainsFunc(slices.Concat(fixed[:i], fixed[i+1:]), has) {
					stored = append(stored, m)
				}
			}
		}
	}
	return stored
}

// hold requires of an entry that waits for its mark what commit does of one that is applied.
func (r *referee) hold(p *Process, e voter.Event) {
	slots, id := r.durableOn(e.Roster, e.Entry.GetData()), storage.EntryID{Term: e.Term, Index: e.Entry.GetIndex()}
	r.require(slots >= roster.Quorum, "thin-commit", "%v holds entry %v, which the voters of only %d slots have synced", p, id, slots)
	r.held[id] = true
}

func (r *referee) tookMark(h *Holder, m marks.Mark) {
	if m.End.Compare(r.offered[h]) > 0 {
		r.offered[h] = m.End
	}
}

// needsMarks reports whether the group must have a write's mark stored before any client learns of it.
func (r *referee) needsMarks() bool {
	w := r.world
	return len(w.holders) > 0 && w.chosen == nil && !w.AllowUnmarked
}

// isMarked reports whether two holders of one neighbour have taken a mark that reaches an entry.
func (r *referee) isMarked(at storage.EntryID) bool {
	for fixed := range slices.Chunk(r.world.holders, roster.Slots) {
		having := slices.DeleteFunc(slices.Clone(fixed), func(h *Holder) bool { return r.offered[h].Compare(at) < 0 })
		if len(having) >= min(2, len(fixed)) {
			return true
		}
	}
	return false
}

func (r *referee) answeredWrite(p *Process, at storage.EntryID) {
	r.require(!r.needsMarks() || r.isMarked(at), "unmarked-write", "%v answers the write at %v, of which no mark is stored", p, at)
}

// showedVersion requires that the entry which gave out a version is marked.
func (r *referee) showedVersion(p *Process, version uint64) {
	for i := len(r.history) - 1; r.needsMarks() && i > 0 && r.history[i].counter >= version && r.history[i-1].counter != 0; i-- {
		at := storage.EntryID{Term: r.history[i].term, Index: uint64(i)}
		if r.isMarked(at) {
			return
		}
		r.require(r.history[i-1].counter >= version, "unmarked-read", "%v shows the write at %v, of which no mark is stored", p, at)
	}
}

// checkMark requires that a mark ends at a committed entry of its signer's term.
func (r *referee) checkMark(p *Process, m marks.Mark) {
	committed := m.End.Index < uint64(len(r.history)) && r.history[m.End.Index].term == m.End.Term
	r.require((committed || r.held[m.End]) && r.leaders[termOfEra{term: m.End.Term}].Slot == p.Slot, "false-mark", "%v marks %v, which it has not committed as leader", p, m.End)
}

func (r *referee) told(p *Process, reply marks.Message) {
	if s := r.surveyed[p]; s != nil && s.nonce == reply.Nonce && reply.Mark != nil {
		s.told = append(s.told, *reply.Mark)
	}
}

// forgive forgets what a holder owes, when a fault of its own may have overtaken its reply.
func (r *referee) forgive(h *Holder) {
	for _, s := range r.surveyed {
		delete(s.owed, h)
	}
}

// holderLostMarks forgets what a holder had stored, since the surveys under way can no longer hear of it.
func (r *referee) holderLostMarks(h *Holder) {
	for _, s := range r.surveyed {
		delete(s.stored, h)
	}
}

// calledRoll binds a roll call to what its survey knew, or would have known had it waited.
func (r *referee) calledRoll(p *Process, prepare *message.Prepare) {
	if s := r.surveyed[p]; s != nil && prepare.Order == nil {
		r.binding[prepare.Term] = slices.Clone(s.told)
		for _, h := range r.world.holders {
			r.binding[prepare.Term] = append(r.binding[prepare.Term], s.owed[h]...)
		}
		live := slices.DeleteFunc(r.world.Processes(), func(p *Process) bool { return p.Status().Role == voter.NoRole })
		if len(live) < roster.Quorum { // three live voters need no fixed holders
			r.binding[prepare.Term] = append(r.binding[prepare.Term], r.world.storedTwice(s.stored)...)
		}
	}
}

func (r *referee) checkFounding(p *Process, founded *roster.Roster) {
	f := ancestry{Founding: founded.Founding()}
	f.parent = founded.Previous().ID
	r.descent[f.ID] = f
	for _, m := range r.binding[f.Era] {
		if !f.ByOperator && r.loses(f.ID, m) && r.world.genuine(m) {
			r.world.Fail("rolled-back", "%v founds era %d without the marked entry %v, of which it could have heard", p, f.Era, m.End)
		}
	}
}

// servesOldData reports whether the leader's era has lost an entry of which a holder has a mark.
func (w *World) servesOldData() bool {
	leader := w.Leader()
	if leader == nil || leader.Status().Roster == nil {
		return false
	}
	return slices.ContainsFunc(w.holders, func(h *Holder) bool {
		return slices.ContainsFunc(h.Marks(), func(m marks.Mark) bool {
			return w.referee.loses(leader.Status().Roster.Founding().ID, m) && w.genuine(m)
		})
	})
}
