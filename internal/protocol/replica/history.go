package replica

import (
	"math"
	"slices"

	"example.com/muster/internal/protocol/history"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
	"example.com/muster/internal/store/storage"
)

// History describes what has been applied.
func (r *Replica) History() history.History {
	return history.History{Foundings: r.Roster.Foundings, End: r.Applied}
}

// Lineage returns the eras of the log, as far as it has been applied.
func (r *Replica) Lineage(group int) keyspace.Lineage {
	return history.Lineage(&r.Roster, group, r.Applied)
}

// Descent returns which writes the store includes.
func (r *Replica) Descent(group int) keyspace.Descent {
	return keyspace.Descent{Log: r.Lineage(group), Arrivals: r.Sessions.Arrivals(group)}
}

// JudgeWrite looks for an entry of the group writer in what a hash slot brought here, and then in this group's log.
func (r *Replica) JudgeWrite(group int, tenure session.Tenure, writer int, p history.Position) history.Verdict {
	entry := keyspace.Span{
		Group: writer, Era: p.Era, Founding: p.Founding,
		First: p.Entry.Index, Last: p.Entry.Index, LastTerm: p.Entry.Term,
	}
	switch {
	case tenure.Before.Includes(entry):
		return history.Held
	case writer == group && p.Entry.Index >= tenure.Since:
		return r.judgeOwn(p)
	case tenure.Before.Reaches(writer, p.Era):
		return history.Lost
	}
	return history.Unknown
}

// judgeOwn says whether this replica's era includes an entry of its group. An entry of the era itself is
// always held, even if it has yet to be applied, since the incarnations that committed it never forget.
func (r *Replica) judgeOwn(p history.Position) history.Verdict {
	// A client's position is not written off by a recovery.
	all := history.History{
		Foundings: slices.Concat(r.Roster.Earlier, r.Roster.Foundings),
		End:       storage.EntryID{Term: math.MaxUint64, Index: math.MaxUint64},
	}
	if verdict := all.Judge(p); verdict != history.Unknown || all.Foundings[0].Index > 1 {
		return verdict
	}
	return history.Lost // the oldest founding began an empty log
}
