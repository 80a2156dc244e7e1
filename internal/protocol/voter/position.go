package voter

import (
	"cmp"
	"time"

	"example.com/muster/internal/protocol/history"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
)

// Position returns the last entry that this process has applied, or zero if it is in
// no era. Within [Client.Done] of a write, that is the entry which holds the write.
func (v *Voter) Position() history.Position {
	if m := v.member(); m != nil {
		p := m.History().Position()
		if o := m.rounds.answers.giving; o != nil {
			p.Entry = o.at
		}
		return p
	}
	return history.Position{}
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

// UnaccountedEra returns [roster.Roster.UnaccountedEra], or zero if this process is in no era.
func (v *Voter) UnaccountedEra() uint64 {
	if m := v.member(); m != nil {
		return m.Roster.UnaccountedEra()
	}
	return 0
}

// Eras returns the eras of this group's log, as far as this process has applied it.
func (v *Voter) Eras() keyspace.Lineage {
	if m := v.member(); m != nil {
		return m.Lineage(v.cfg.Group)
	}
	return nil
}

// A Write is what a client remembers of a write: its hash slot, and which entry of which group held it.
type Write struct {
	HashSlot, Group int
	history.Position
}

// NotServed is the verdict on a write whose hash slot this group does not serve.
const NotServed history.Verdict = "not served"

// A Judgement is a verdict on a write. Present is the group's position, which a receipt covers. It is zero if the verdict needed no quorum.
type Judgement struct {
	Verdict history.Verdict
	Present history.Position
}

// Judge tells a client whether a hash slot's contents include a write that this group, or an
// earlier owner, once acknowledged. Nothing latches, whatever the verdict. It calls done once, then or later.
//
// "Held" is true of this process's present [Continuity], and needs no quorum if the caller
// serves that client in no other. Any other verdict, and any with the present position, is a linearizable read.
func (v *Voter) Judge(now time.Duration, w Write, withPosition bool, done func(Judgement, *Refusal)) {
	v.clock.Now = now
	switch m := v.member(); {
	case m == nil || m.standing() != roster.Seated:
		done(Judgement{}, cmp.Or(v.certainRefusal(), &Refusal{Kind: TryAgain, Reason: errNotSeated.Error()}))
	case !withPosition && m.judge(w) == history.Held:
		done(Judgement{Verdict: history.Held}, nil)
	default:
		var j Judgement
		m.readiness.join(m.notes.thenAwait(func() { j = Judgement{m.judge(w), m.History().Position()} }, func(err error) {
			if err != nil {
				done(Judgement{}, &Refusal{Kind: TryAgain, Reason: err.Error()})
			} else {
				done(j, nil)
			}
		}))
	}
}

// judge says whether this node has a write.
func (n *node) judge(w Write) history.Verdict {
	tenure, served := n.Sessions.Tenure(w.HashSlot)
	if !served {
		return NotServed
	}
	return n.JudgeWrite(n.cfg.Group, tenure, w.Group, w.Position)
}
