package voter

import (
	"time"

	"example.com/muster/internal/roster"
)

// A promise is a process's part in a roll call, from when it has stopped until
// it installs the founding or gives up.
type promise struct {
	term       uint64
	byOperator bool
	heardAt    time.Duration
	founding   inbound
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
	if v.promise != nil && p.Term <= v.promise.term {
		return // without a look, which would keep the winner waiting
	}
	held, err := v.checkAndLook()
	if err != nil {
		v.diskFailed(err)
		return
	}
	if p.Term <= held.Term || v.node != nil && p.Term <= v.node.term {
		return
	}
	if p.Order != nil && p.Order.Kind == Form && !held.blank() {
		return // a form may overwrite nothing
	}
	v.stopNode()
	if rc := v.caller.rollCall; rc == nil || rc.nonce != p.Nonce {
		v.endCall()
	}
	if err := v.begin(note{Term: p.Term, Seals: []roster.Seal{v.newSeal()}, Pledge: &p.Pledge}); err != nil {
		v.diskFailed(err)
		return
	}
	v.promise = &promise{term: p.Term, byOperator: p.Order != nil}
	v.extendPromise()
	v.log.Info("promised", "term", p.Term)
	v.observe(Event{Kind: Promised, Term: p.Term})
	for _, promiser := range p.Promisers {
		v.tell(promiser, &Pledged{Term: p.Term})
	}
	v.tell(caller, &Answer{Nonce: p.Nonce})
}

// authorized takes an operator's word for exactly this pledge, or, unless roll
// calls are manual, the caller's.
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
		v.caller.countFailure(v.promise.term)
		v.becomeClaimant()
	}
}

func (v *Voter) promised(term uint64) bool { return v.promise != nil && v.promise.term == term }

// mayFound reports whether this process has promised a term, and has more than
// the caller's word that the others who did are real. It allows for one lost message.
func (v *Voter) mayFound(term uint64) bool {
	promisers := v.slotsSaying(func(h hearsay) bool { return h.promised == term })
	return v.promised(term) && (v.promise.byOperator || promisers >= roster.Slots-1)
}

// report says where the log ends, from a fresh look: a predecessor may have
// written to this directory since the survey, or a twin promised a later term.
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
