package replica

import (
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

// This file describes a replica as a witness's record does.

// Enlist follows Found. The new era answers on receipts from these records, which its founder has taken or created.
func (r *Replica) Enlist(records witness.List, key roster.TailKey) {
	r.Roster.Records, r.Roster.Joining, r.TailKey = records.With(), witness.ID{}, key
}

// Position returns the last entry that has been applied.
func (r *Replica) Position() witness.Position {
	return witness.Position{Founding: r.Roster.Founding().Name(), Term: r.Applied.Term, Index: r.Applied.Index}
}

// Ceilings returns the least that bound what has been applied.
func (r *Replica) Ceilings() witness.Ceilings {
	return witness.Ceilings{Counter: r.Sessions.Counter(), Born: r.Sessions.Births(), Restores: r.Sessions.LossCeiling()}
}

// Holdings returns the hash slots of this replica's group, in a fleet that began with so many groups.
func (r *Replica) Holdings(group, firstGroups int) *witness.Holdings {
	return witness.HoldingsOf(r.Sessions.OwnershipIn(firstGroups, group), r.Sessions.Incoming()...)
}
