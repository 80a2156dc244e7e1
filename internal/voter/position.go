package voter

import (
	"cmp"
	"math"
	"slices"
	"time"

	"example.com/muster/internal/marks"
	"example.com/muster/internal/roster"
	"example.com/muster/internal/storage"
)

// Position returns the last entry that this process has applied, or zero if it is in
// no era. Within [Client.Answer] of a write, that is the entry which holds the write.
func (v *Voter) Position() marks.Position {
	if m := v.member(); m != nil {
		return m.history().Position()
	}
	return marks.Position{}
}

// Judge tells a client whether the group still has the entry at a position that it was
// once given. Nothing latches, whatever the verdict. It calls done once, then or later.
//
// "Held" is true of this process's present era, and needs no quorum if the caller
// serves that client in no other era. Any other verdict is a linearizable read.
func (v *Voter) Judge(now time.Duration, p marks.Position, done func(marks.Verdict, *Refusal)) {
	v.now = now
	switch m := v.member(); {
	case m == nil || m.standing() != roster.Seated:
		done("", cmp.Or(v.certainRefusal(), &Refusal{Kind: TryAgain, Reason: errNotSeated.Error()}))
	case m.judge(p) == marks.Held:
		done(marks.Held, nil)
	default:
		m.readiness.join(func(err error) {
			if err != nil {
				done("", &Refusal{Kind: TryAgain, Reason: err.Error()})
			} else {
				done(m.judge(p), nil)
			}
		})
	}
}

// judge says whether this node's era includes an entry that a client was once told of.
// An entry of the era itself is always held, even if this node has yet to apply
// it, since the incarnations that committed it never forget.
func (n *node) judge(p marks.Position) marks.Verdict {
	// Unlike a mark, a client's position is not written off by a recovery.
	all := marks.History{
		Foundings: slices.Concat(n.Roster.Earlier, n.Roster.Foundings),
		End:       storage.Position{Term: math.MaxUint64, Index: math.MaxUint64},
	}
	if verdict := all.Judge(p); verdict != marks.Unknown || all.Foundings[0].Index > 1 {
		return verdict
	}
	return marks.Lost // the oldest founding began an empty log
}
