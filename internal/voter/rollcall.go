package voter

import (
	"errors"
	"slices"
	"time"

	"example.com/muster/internal/roster"
	"example.com/muster/internal/storage"
)

// A roll call restarts a group that has lost its majority of incarnations. It
// is a Raft election whose quorum is all five slots: a saved write is on three
// of them, so five together hold it even if two are old copies.
//
//	caller ── Promise ──▶ all five   stop for good; write the term and a new seal
//	caller ── Report ───▶ all five   look at the directory again; say where the log ends
//	caller ── Found ────▶ best log   apply all of it; add the entry that seats the five
//	best log ── Chunk ──▶ the rest   install it, and start a new Raft node

// A Pledge is what five processes promise, and what each writes down.
type Pledge struct {
	Term      uint64                       `json:"term"`
	Promisers [roster.Slots]roster.Process `json:"promisers"`
}

// rollCall is the caller's side.
type rollCall struct {
	pledge Pledge
	// surveyed is where each promiser's log ended when the evidence was weighed.
	surveyed [roster.Slots]storage.Position
	order    *Order

	reporting bool
	nonce     uint64
	askedAt   time.Duration
	answers   [roster.Slots]*Answer
}

// promise is the promiser's side.
type promise struct {
	term       uint64
	byOperator bool
	heardAt    time.Duration
	founding   inbound
}

func (v *Voter) beginRollCall(pledge Pledge, surveyed [roster.Slots]storage.Position, order *Order) {
	v.log.Info("calling the roll", "term", pledge.Term, "by_operator", order != nil)
	v.counters.RollCalls++
	rc := &rollCall{pledge: pledge, surveyed: surveyed, order: order, nonce: v.dice.Uint64()}
	v.caller.rollCall = rc
	v.askAllFive(rc, &Promise{Nonce: rc.nonce, Pledge: pledge, Order: order})
}

func (v *Voter) askAllFive(rc *rollCall, question Body) {
	rc.answers, rc.askedAt = [roster.Slots]*Answer{}, v.now
	for _, p := range rc.pledge.Promisers {
		v.tell(p, question)
	}
}

// roundWait allows for late surveys too: each round has the same logs read again.
func (v *Voter) roundWait() time.Duration {
	return v.stretch(v.timing.Promise, v.caller.failed+v.caller.late, 4)
}

func (v *Voter) advanceRollCall(rc *rollCall, from roster.Process, a *Answer) {
	if from.Boot != rc.pledge.Promisers[from.Slot].Boot {
		return
	}
	if rc.answers[from.Slot] = a; slices.Contains(rc.answers[:], nil) {
		return
	}
	if !rc.reporting {
		// A promise can outlive its maker. Hearing from the same five boot keys
		// again proves an instant at which all were alive and all were stopped.
		rc.reporting, rc.nonce = true, v.dice.Uint64()
		v.askAllFive(rc, &Report{Nonce: rc.nonce, Term: rc.pledge.Term})
		return
	}
	v.abandonCall()
	found, winner := &Found{Term: rc.pledge.Term}, 0
	for slot, a := range rc.answers {
		if grew := a.Holding.Last.Compare(rc.surveyed[slot]); grew < 0 || grew > 0 && rc.order != nil {
			v.log.Warn("roll call abandoned: a log has changed since the evidence was weighed", "of_slot", slot)
			return
		}
		found.Voters[slot] = roster.Holder{Process: rc.pledge.Promisers[slot], Seal: a.Seal}
		if a.Holding.Last.Compare(found.Last) > 0 {
			found.Last, winner = a.Holding.Last, slot
		}
	}
	v.tell(rc.pledge.Promisers[winner], found)
}

// makePromise stops this process's Raft node for good, and makes the roll
// call's term its own. It has to be the Raft term, so that whoever next starts
// on this storage is bound by it too.
func (v *Voter) makePromise(caller roster.Process, p *Promise) {
	if p.Promisers[v.cfg.Slot].Boot != v.self.Boot || v.led() || v.resignBy != 0 || !v.authorized(p) {
		return
	}
	if rc := v.caller.rollCall; rc != nil && rc.pledge.Term > p.Term {
		return // its own call will win, and would be abandoned below
	}
	held, err := v.checkAndLook()
	if err != nil {
		v.diskFailed(err)
		return
	}
	if p.Term <= held.Term || v.node != nil && p.Term <= v.node.term || p.Order != nil && p.Order.Kind == Form && !held.blank() {
		return
	}
	v.stopNode()
	if rc := v.caller.rollCall; rc == nil || rc.nonce != p.Nonce {
		v.abandonCall()
	}
	if err := v.begin(note{Term: p.Term, Seals: []roster.Seal{v.newSeal()}, Pledge: &p.Pledge}); err != nil {
		v.diskFailed(err)
		return
	}
	v.promise = &promise{term: p.Term, byOperator: p.Order != nil}
	v.extendPromise()
	v.log.Info("promised", "term", p.Term)
	v.observe(Event{Kind: Promised, Term: p.Term})
	v.tell(caller, &Answer{Nonce: p.Nonce})
}

func (v *Voter) authorized(p *Promise) bool {
	if p.Order == nil {
		return !v.cfg.ManualRollCall
	}
	return p.Order.Pledge == p.Pledge && v.verify(p.Order) == nil
}

func (v *Voter) extendPromise() { v.promise.heardAt = v.now }

// awaitFounding makes a claimant of a promiser whose founding does not come.
func (v *Voter) awaitFounding() {
	if v.due(v.promise.heardAt + 2*v.roundWait()) {
		v.log.Warn("no founding followed the promise", "term", v.promise.term)
		v.caller.failed++
		v.becomeClaimant()
	}
}

func (v *Voter) promised(term uint64) bool { return v.promise != nil && v.promise.term == term }

func (v *Voter) report(caller roster.Process, r *Report) {
	if !v.promised(r.Term) {
		return
	}
	held, err := v.checkAndLook()
	if err != nil {
		v.diskFailed(err)
	} else if held.Term == r.Term {
		v.extendPromise()
		v.tell(caller, &Answer{Nonce: r.Nonce, Seal: v.note.newest(), Holding: Holding{Last: held.Last}})
	}
}

// found begins the era, on the process that reported the best log.
func (v *Voter) found(f *Found) {
	if !v.promised(f.Term) {
		return
	}
	byOperator := v.promise.byOperator
	n, err := v.install(func(held *Holding) (*replica, error) {
		if held.Last.Compare(f.Last) < 0 {
			return nil, errors.New("the log is shorter than when it was reported")
		}
		r := newReplica(0)
		if held.log != nil {
			var err error
			if r, err = v.load(held.log); err != nil {
				return nil, err
			}
		}
		r.found(f.Term, byOperator, f.Voters, v.cfg.Wall())
		v.observe(Event{Kind: Founded, Term: f.Term, Roster: &r.roster})
		return r, nil
	})
	if err != nil {
		v.diskFailed(err)
		return
	}
	for slot, seat := range n.roster.Seats {
		if slot != v.cfg.Slot {
			n.beginTransfer(n.roster.Incarnation(seat.Voter))
		}
	}
}

// found applies the whole log, committed or not, and then the founding entry.
func (r *replica) found(term uint64, byOperator bool, voters [roster.Slots]roster.Holder, wall time.Time) {
	r.catchUp(r.last().Index)
	r.roster.Found(roster.Founding{Era: term, Index: r.applied.Index + 1, LastTerm: r.applied.Term, ByOperator: byOperator}, voters)
	r.applied = storage.Position{Term: term, Index: r.applied.Index + 1}
	// After a recover, a lost log may have issued any version so far.
	r.sessions.RaiseCounter(uint64(max(wall.UnixMicro(), 0)))
}

func (v *Voter) receiveFounding(m Message, c *Chunk) {
	if !v.promised(m.Sender.Era) {
		return
	}
	v.extendPromise()
	founded := v.receiveChunk(&v.promise.founding, m.From, c)
	if founded == nil || founded.roster.Seats[v.cfg.Slot].Voter.Boot != v.self.Boot {
		return
	}
	if _, err := v.install(func(*Holding) (*replica, error) { return founded, nil }); err != nil {
		v.diskFailed(err)
	}
}

// install starts a Raft node in the new era, if the promised term is still
// this storage's term. The node takes over the promise's subdirectory. A new one
// might be younger than a successor's, which this node would then delete.
func (v *Voter) install(founding func(*Holding) (*replica, error)) (*node, error) {
	p := v.promise
	held, err := v.checkAndLook()
	if err != nil {
		return nil, err
	}
	if held.Term != p.term {
		return nil, errors.New("another process has promised a later term on this storage")
	}
	r, err := founding(&held)
	if err != nil {
		return nil, err
	}
	v.abandonCall()
	v.fork = nil
	v.log.Info("roster changed", "step", string(roster.Found), "era", r.roster.Era, "index", r.applied.Index)
	v.counters.RosterChanges[roster.Found]++
	n := v.startNode(r.roster.Incarnation(r.roster.Seats[v.cfg.Slot].Voter), r, p.term, p.byOperator && !held.blank())
	if v.cfg.Slot != v.cfg.Preference[0] {
		// All five have just answered, so let the preferred one lead. Any other
		// would hand over to it, and both changes would be told to the whole fleet.
		n.awaitLeader(v.slack())
	}
	return n, nil
}
