package voter

import (
	"errors"
	"time"

	"example.com/muster/internal/protocol/replica"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/storage"
)

// This file has a voter's two parts in a salvage (session/salvage.go): it gives its copy of some
// hash slots to the operator, or keeps what the operator has brought until it founds an era with that.

// A Copy is what one process has of some hash slots. The caller must close it.
type Copy struct {
	*session.Export
	// HashSlots are all those that it has, at their epochs, and Last is where its log ends.
	HashSlots []keyspace.Range
	Last      storage.EntryID
	Descent   keyspace.Descent
}

// ExportCopy calls done with the copy in this process's log or, if its group has a leader, in the state that a quorum confirms.
func (v *Voter) ExportCopy(now time.Duration, hashSlots []keyspace.Range, done func(Copy, error)) {
	copyOf := func(r *replica.Replica) Copy {
		return Copy{r.Sessions.ExportCopy(hashSlots), r.Sessions.Claims(v.cfg.Group), r.Applied, r.Descent(v.cfg.Group)}
	}
	if !v.isLed() {
		state, _, err := v.readLog(now)
		if err != nil {
			done(Copy{}, err)
			return
		}
		state.WholeLog()
		done(copyOf(state), nil)
		return
	}
	var c Copy
	v.confirm(now, func() { c = copyOf(v.member().Replica) }, func(err error) {
		if err != nil && c.Export != nil {
			c.Close()
		}
		done(c, err)
	})
}

// AddSalvaged keeps a piece, which must have passed [session.ReadItems]. A repeat does nothing.
func (v *Voter) AddSalvaged(name string, index int, piece []byte) error {
	if v.isLed() {
		v.salvaged = salvaged{}
		return errors.New("its group has a leader")
	}
	return v.salvaged.add(name, index, piece)
}
