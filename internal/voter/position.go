package voter

import (
	"cmp"
	"time"

	"example.com/muster/internal/marks"
	"example.com/muster/internal/roster"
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
