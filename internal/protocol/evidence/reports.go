package evidence

import "example.com/muster/internal/protocol/roster"

// Reports holds the latest that each slot has told this process.
//
// A process must often rely on its peers for something that its own roster
// cannot show. But a certificate is stored on a disk, and whoever has copied one
// can invent a whole era and say anything from it. So one slot is never believed:
//
//	"you are admitted"              two slots' rosters must name it as the learner
//	"I am newer than your roster"   another slot's roster must name the speaker
//	"you no longer count"           two slots' rosters must refuse it
//	"my other era refuses you"      three slots' rosters must be of that era
//	"your own era refuses you"      its log or another slot's roster must name the speaker, if it has records
//	"your era has forked"           two slots must say so, if it has records
//	"this is the era you promised"  all promisers but one, and three slots, must have said so
//
// What is true has been committed by three slots, so a second report is easy to
// get. The exception is word of a fork in a group with no records, since one survivor may be all that knows of it.
type Reports [roster.MaxSlots]Statement

// A Statement is the last roster that a slot sent, the last term that it said it had promised, and the last fork that it told of.
type Statement struct {
	Roster   *roster.Roster
	Promised uint64
	Fork     Fork
}

// Confirm reports whether r, which has been recorded, and another slot's roster both pass a test.
func (rs *Reports) Confirm(r *roster.Roster, test func(*roster.Roster) bool) bool {
	return test(r) && rs.count(func(said Statement) bool { return said.Roster != nil && test(said.Roster) }) > 1
}

// Vouch reports whether a slot other than p's own knows p as the incarnation i.
func (rs *Reports) Vouch(p roster.Process, i roster.Incarnation) bool {
	others := *rs
	others[p.Slot] = Statement{}
	return others.count(func(said Statement) bool { return said.Roster != nil && said.Roster.Names(p, i) }) > 0
}

// Knows reports whether a slot other than p's own has p in its roster of an era.
func (rs *Reports) Knows(p roster.Process, era roster.Founding) bool {
	others := *rs
	others[p.Slot] = Statement{}
	return others.count(func(said Statement) bool {
		return said.Roster != nil && said.Roster.Founding().Is(era) && said.Roster.Includes(p)
	}) > 0
}

// Forked reports whether two slots have told of a fork.
func (rs *Reports) Forked(f Fork) bool {
	return rs.count(func(said Statement) bool { return said.Fork == f }) > 1
}

// Running reports whether a quorum of slots have answered from an era.
func (rs *Reports) Running(era roster.Founding) bool {
	shape := roster.Five
	inEra := func(said Statement) bool { return said.Roster != nil && said.Roster.Founding().Is(era) }
	for _, said := range rs {
		if inEra(said) {
			shape = max(shape, said.Roster.Shape())
		}
	}
	return shape.Commits(rs.count(inEra))
}

// Promised reports whether enough slots have promised a ballot's term. It allows for one lost message.
func (rs *Reports) Promised(b *Ballot) bool {
	return rs.count(func(said Statement) bool { return said.Promised == b.Term }) >= max(b.Shape().Quorum(), len(b.Present())-1)
}

func (rs *Reports) count(test func(Statement) bool) (count int) {
	for _, said := range rs {
		if test(said) {
			count++
		}
	}
	return count
}
