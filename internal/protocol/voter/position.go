package voter

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/muster/internal/protocol/marks"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/storage"
)

// Position returns the last entry that this process has applied, or zero if it is in
// no era. Within [Client.Answer] of a write, that is the entry which holds the write.
func (v *Voter) Position() marks.Position {
	if m := v.member(); m != nil {
		return m.history().Position()
	}
	return marks.Position{}
}

// A Continuity names a stretch of a group's life in which it loses nothing: a write that it
// holds at one time in that stretch, it holds whenever it serves that hash slot later in it.
type Continuity struct {
	Era      uint64
	Founding roster.FoundingID
	Setbacks uint64 // see [session.Store.Setbacks]
}

// Continuity returns that of this process's applied state, or zero if it is in no era.
func (v *Voter) Continuity() Continuity {
	if m := v.member(); m != nil {
		f := m.Roster.Founding()
		return Continuity{f.Era, f.ID, m.Sessions.Setbacks()}
	}
	return Continuity{}
}

// Eras returns the eras of this group's log, as far as this process has applied it.
func (v *Voter) Eras() (log keyspace.Lineage) {
	m := v.member()
	if m == nil {
		return nil
	}
	end := m.Applied
	for _, f := range slices.Backward(slices.Concat(m.Roster.Earlier, m.Roster.Foundings)) {
		log = append(log, keyspace.Span{Group: v.cfg.Group, Era: f.Era, Founding: f.ID, First: f.Index, Last: end.Index, LastTerm: end.Term})
		end = storage.EntryID{Term: f.LastTerm, Index: f.Index - 1}
	}
	slices.Reverse(log)
	return log
}

// A Write is what a client remembers of a write: its hash slot, and which entry of which group held it.
type Write struct {
	HashSlot, Group int
	marks.Position
}

// NotServed is the verdict on a write whose hash slot this group does not serve.
const NotServed marks.Verdict = "not served"

// Judge tells a client whether a hash slot's contents include a write that this group, or an
// earlier owner, once acknowledged. Nothing latches, whatever the verdict. It calls done once, then or later.
//
// "Held" is true of this process's present [Continuity], and needs no quorum if the caller
// serves that client in no other. Any other verdict is a linearizable read.
func (v *Voter) Judge(now time.Duration, w Write, done func(marks.Verdict, *Refusal)) {
	v.clock.Now = now
	switch m := v.member(); {
	case m == nil || m.standing() != roster.Seated:
		done("", cmp.Or(v.certainRefusal(), &Refusal{Kind: TryAgain, Reason: errNotSeated.Error()}))
	case m.judge(w) == marks.Held:
		done(marks.Held, nil)
	default:
		m.readiness.join(func(err error) {
			if err != nil {
				done("", &Refusal{Kind: TryAgain, Reason: err.Error()})
			} else {
				done(m.judge(w), nil)
			}
		})
	}
}

// judge looks for a write in what its hash slot brought here, and then in this group's own log.
func (n *node) judge(w Write) marks.Verdict {
	tenure, served := n.Sessions.Tenure(w.HashSlot)
	entry := keyspace.Span{Group: w.Group, Era: w.Era, Founding: w.Founding, First: w.Entry.Index, Last: w.Entry.Index, LastTerm: w.Entry.Term}
	switch {
	case !served:
		return NotServed
	case tenure.Before.Includes(entry):
		return marks.Held
	case w.Group == n.cfg.Group && w.Entry.Index >= tenure.Since:
		return n.judgeOwn(w.Position)
	case tenure.Before.Reaches(w.Group, w.Era):
		return marks.Lost
	}
	return marks.Unknown
}

// judgeOwn says whether this node's era includes an entry of its group. An entry of the era itself is
// always held, even if this node has yet to apply it, since the incarnations that committed it never forget.
func (n *node) judgeOwn(p marks.Position) marks.Verdict {
	// Unlike a mark, a client's position is not written off by a recovery.
	all := marks.History{
		Foundings: slices.Concat(n.Roster.Earlier, n.Roster.Foundings),
		End:       storage.EntryID{Term: math.MaxUint64, Index: math.MaxUint64},
	}
	if verdict := all.Judge(p); verdict != marks.Unknown || all.Foundings[0].Index > 1 {
		return verdict
	}
	return marks.Lost // the oldest founding began an empty log
}
