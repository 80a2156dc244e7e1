package voter

import (
	"slices"

	"example.com/muster/internal/roster"
)

// Often a process must take another's word for something that its own roster
// cannot show. A certificate lies on a disk, so whoever has copied one can say
// any of these things, and make up a whole era to say them from. Therefore one
// slot's word is never enough:
//
//	"you are admitted"              two slots' rosters must name it as the learner
//	"I am newer than your roster"   another slot's roster must name the speaker
//	"you no longer count"           two slots' rosters must refuse it
//	"this is the era you promised"  four slots must have said that they promised
//
// What is true has been committed by three slots, so a second is easy to find:
// the process sends an Inquiry to everyone, and each member gives its Opinion.
//
// The exception is word of a fork (fork.go), which it is safer to believe.

// hearsay is the latest that the holders of one slot's certificate have said.
type hearsay struct {
	roster   *roster.Roster
	promised uint64
}

// slotsSaying counts the slots whose word passes a test.
func (v *Voter) slotsSaying(test func(hearsay) bool) (count int) {
	for _, h := range v.heard {
		if test(h) {
			count++
		}
	}
	return count
}

// inquire asks everyone for their roster. It sets no timer, since whoever was
// not believed will speak again.
func (v *Voter) inquire() {
	if v.now >= v.nextInquiry {
		v.nextInquiry = v.now + v.timing.Heartbeat/2
		v.tellEveryone(&Inquiry{})
	}
}

func (v *Voter) giveOpinion(to roster.Process) {
	if n := v.node; n != nil && n.hasRoster() {
		r := n.roster
		r.History, r.Former = nil, nil
		v.tell(to, &Opinion{Roster: r})
	}
}

// hearOpinion acts on a roster if another slot's bears it out, or if it shows a fork.
func (v *Voter) hearOpinion(from roster.Process, r *roster.Roster) {
	v.heard[from.Slot].roster = r
	v.learnRoster(r)
	seconded := func(agrees func(*roster.Roster) bool) bool {
		return agrees(r) && v.slotsSaying(func(h hearsay) bool { return h.roster != nil && agrees(h.roster) }) > 1
	}
	if n := v.node; n != nil {
		if r.Lacks(n.roster.Founding(), n.applied.Term, n.applied.Index) {
			v.latchFork(&Fork{Older: n.me.Era, Newer: r.Era})
		} else if seconded(func(o *roster.Roster) bool { return o.Judge(n.me).Refused() }) {
			n.fenced(from, r)
		}
		return
	}
	seat := &r.Seats[v.cfg.Slot]
	me := r.Incarnation(seat.Learner)
	if v.promise == nil && seconded(func(o *roster.Roster) bool { return o.Names(v.self, me) }) {
		if err := v.join(me, seat.Basis); err != nil {
			v.diskFailed(err)
		}
	}
}

// vouchedFor reports whether another slot knows the sender as what it says that it is.
func (v *Voter) vouchedFor(m Message) bool {
	others := v.heard
	others[m.From.Slot] = hearsay{}
	return slices.ContainsFunc(others[:], func(h hearsay) bool { return h.roster != nil && h.roster.Names(m.From, m.Sender) })
}
