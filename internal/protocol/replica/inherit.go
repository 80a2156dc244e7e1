package replica

import (
	pb "go.etcd.io/raft/v3/raftpb"

	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/witness"
)

// This file has what a founder takes from the group's records.

// AppendTails adds the entries that follow the log in the records' tails. It never cuts the log.
// If it stops at an entry of which no copy can be decrypted, it returns that entry with the error.
func (r *Replica) AppendTails(records []*witness.Record) (unreadable witness.Position, err error) {
	r.applyTail(^uint64(0)) // an enrolment there would bring the key
	next := r.Position()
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
// then given out again, and no ID of theirs is taken for new. It reads no clock.
func (r *Replica) RiseAbove(c witness.Ceilings) {
	r.Sessions.RaiseCounter(min(c.Counter, session.MaxFloor))
	for _, births := range c.Born.Spans() {
		r.Sessions.BeginDatingIDs() // the log may be from before the group began to
		r.Sessions.RaiseHorizon(births)
	}
}
