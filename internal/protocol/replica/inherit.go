package replica

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
	"example.com/muster/internal/store/writeid"
)

// This file has what a founder takes from the group's records.

// AppendTails adds the entries that follow the log in the records' tails. It never cuts the log.
// If it stops at an entry of which no copy can be decrypted, it returns that entry with the error.
func (r *Replica) AppendTails(records []*witness.Record) (unreadable witness.Position, err error) {
	next := r.Position()
	if n := len(r.Tail); n > 0 {
		next.Term, next.Index = r.Tail[n-1].GetTerm(), r.Tail[n-1].GetIndex()
	}
	cipher := r.NewTailCipher(next.Term)
	for {
		next.Index++
		e, err := cipher.decryptAny(next, records)
		if err != nil {
			return next, err
		} else if e == nil {
			return witness.Position{}, nil
		}
		r.Tail = append(r.Tail, e)
	}
}

// decryptAny returns the first sound copy of an entry, or nil if no tail has that entry.
func (c *TailCipher) decryptAny(at witness.Position, records []*witness.Record) (e *pb.Entry, err error) {
	for _, record := range records {
		if record.HasInTail(at) {
			e, err = c.Decrypt(at.Index, record.Tail[at.Index-record.Base.Index-1])
			if err == nil {
				break
			}
		}
	}
	return e, err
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
