package replica

import (
	"time"

	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
	"example.com/muster/internal/store/writeid"
)

// This file has what a founder takes from the group's records.

// AppendTail adds what the log lacks of a record's tail, if it ends in that term and not before the base. It never cuts the log.
func (r *Replica) AppendTail(record *witness.Record) error {
	end := r.Position()
	if n := len(r.Tail); n > 0 {
		end.Term, end.Index = r.Tail[n-1].GetTerm(), r.Tail[n-1].GetIndex()
	}
	if !end.SameTerm(record.Base) || end.Index < record.Base.Index {
		return nil
	}
	cipher := r.NewTailCipher(end.Term)
	for index := end.Index + 1; index <= record.End().Index; index++ {
		e, err := cipher.Decrypt(index, record.Tail[index-record.Base.Index-1])
		if err != nil {
			return err
		}
		r.Tail = append(r.Tail, e)
	}
	return nil
}

// RiseAbove follows a founding that may have given up entries, which the ceilings cover. No version of theirs is
// then given out again, and no ID of theirs is taken for new.
//
// A birth that is ahead of the clock may be from a time when clocks were fast. Refusing every earlier birth would
// stop all writes until then, so beyond the clock the horizon takes only those that could still have been repeated.
func (r *Replica) RiseAbove(c witness.Ceilings, wall time.Time, idWindow time.Duration) {
	r.Sessions.RaiseCounter(min(c.Counter, session.MaxFloor))
	born := writeid.Birth(min(c.Born, uint64(writeid.LastBirth)))
	if born > r.Sessions.GreatestBirth() {
		r.Sessions.RaiseHorizon(writeid.Span{First: max(born.Add(-session.IDMemory(idWindow)), 0), Last: born})
	}
	r.Sessions.RaiseHorizon(writeid.UpTo(min(born, writeid.BirthAt(wall))))
}
