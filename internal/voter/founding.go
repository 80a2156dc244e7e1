package voter

import (
	"errors"
	"time"

	"example.com/muster/internal/roster"
	"example.com/muster/internal/storage"
)

// beginEra runs on the promiser that reported the best log. It makes the
// founding, installs it, and sends it to the other four.
func (v *Voter) beginEra(f *Found) {
	if !v.mayFound(f.Term) {
		return
	}
	held, err := v.lookAsPromised()
	if err != nil {
		v.diskFailed(err)
		return
	}
	r, err := v.loadReported(&held, f.Last)
	if err != nil {
		v.diskFailed(err)
		return
	}
	r.found(f.Term, v.promise.byOperator, f.Voters, v.cfg.Wall())
	v.observe(Event{Kind: Founded, Term: f.Term, Roster: &r.roster})
	n := v.install(r, &held)
	for slot, seat := range n.roster.Seats {
		if slot != v.cfg.Slot {
			n.beginTransfer(n.roster.Incarnation(seat.Voter))
		}
	}
}

func (v *Voter) loadReported(held *Holding, reported storage.Position) (*replica, error) {
	switch {
	case held.Last.Compare(reported) < 0:
		return nil, errors.New("the log is shorter than when it was reported")
	case held.log == nil:
		return newReplica(0), nil
	}
	return v.load(held.log)
}

// found applies the whole log, committed or not, and then the founding entry.
func (r *replica) found(term uint64, byOperator bool, voters [roster.Slots]roster.Holder, wall time.Time) {
	r.catchUp(r.last().Index)
	f := roster.Founding{Era: term, Index: r.applied.Index + 1, LastTerm: r.applied.Term, ByOperator: byOperator}
	r.roster.Found(f, voters)
	r.applied = storage.Position{Term: term, Index: f.Index}
	// After a recover, a lost log may have issued any version so far.
	r.sessions.RaiseCounter(uint64(max(wall.UnixMicro(), 0)))
}

// receiveFounding runs on the other four.
func (v *Voter) receiveFounding(m Message, c *Chunk) {
	if !v.mayFound(m.Sender.Era) {
		return
	}
	v.extendPromise()
	founded := v.receiveChunk(&v.promise.founding, m.From, c)
	if founded == nil || founded.roster.Seats[v.cfg.Slot].Voter.Boot != v.self.Boot {
		return
	}
	held, err := v.lookAsPromised()
	if err != nil {
		v.diskFailed(err)
		return
	}
	v.install(founded, &held)
}

// lookAsPromised fails unless the promised term is still this storage's term.
func (v *Voter) lookAsPromised() (Holding, error) {
	held, err := v.checkAndLook()
	if err == nil && held.Term != v.promise.term {
		err = errors.New("another process has promised a later term on this storage")
	}
	return held, err
}

// install starts a Raft node in the new era. The node takes over the promise's
// subdirectory. A new one might be younger than a successor's, which this node
// would then delete.
func (v *Voter) install(r *replica, held *Holding) *node {
	v.endCall()
	v.fork = nil
	v.log.Info("roster changed", "step", string(roster.Found), "era", r.roster.Era, "index", r.applied.Index)
	v.counters.RosterChanges[roster.Found]++
	me := r.roster.Incarnation(r.roster.Seats[v.cfg.Slot].Voter)
	setAside := v.promise.byOperator && !held.blank() // a recover keeps what it may have given up
	n := v.startNode(me, r, v.promise.term, setAside)
	n.journal.found = held.Last
	if v.cfg.Slot != v.cfg.Preference[0] {
		// All five have just answered, so let the preferred one lead. Any other
		// would hand over to it, and both changes would be told to the whole fleet.
		n.awaitLeader(v.slack())
	}
	return n
}
