package replica

import (
	"slices"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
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
	return witness.Ceilings{Counter: r.Sessions.Counter(), Born: r.Sessions.Births(), Restores: r.Sessions.RestoreNumber()}
}

// Holdings returns the group's hash slots. They are empty if it has never heard of a move, and so has what it was
// first given. Otherwise all that it neither serves nor has frozen are gone, at the last epoch that it knows of.
func (r *Replica) Holdings() *witness.Holdings {
	h, o := &witness.Holdings{}, r.Sessions.Ownership()
	if o == nil {
		return h
	}
	for _, known := range o.Map.Ranges() {
		for hashSlot := known.First; hashSlot <= known.Last; hashSlot++ {
			run := witness.Run{First: hashSlot, Last: hashSlot, Epoch: known.Epoch, State: witness.Gone}
			if o.Serves(hashSlot) {
				run.State = witness.Owned
			} else if i := slices.IndexFunc(o.Frozen, func(m keyspace.Move) bool { return m.Has(hashSlot) }); i >= 0 {
				run.State, run.Target = witness.Frozen, o.Frozen[i].Target
			}
			h.Runs = appendRun(h.Runs, run)
		}
	}
	return h
}

// appendRun adds the next hash slots, as part of the last run if they are like it.
func appendRun(runs []witness.Run, next witness.Run) []witness.Run {
	if n := len(runs) - 1; n >= 0 && runs[n].Epoch == next.Epoch && runs[n].State == next.State && runs[n].Target == next.Target {
		runs[n].Last = next.Last
		return runs
	}
	return append(runs, next)
}
