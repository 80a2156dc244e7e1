package succession

import (
	"slices"
	"time"

	"example.com/muster/internal/protocol/roster"
)

// A record is what a member remembers of how well a slot has led. Only losses and unwellAt outlast an incarnation.
type record struct {
	who roster.Incarnation
	// slowUntil ends the time for which it is passed over as slow.
	slowUntil time.Duration
	// lapses counts the terms in which it led and fell silent, the last being lapsedIn. It was last unwell at unwellAt.
	lapses   int
	lapsedIn uint64
	unwellAt time.Duration
	// losses counts the slot's incarnations that have died or fallen silent as leader. isLost means that this is one.
	losses int
	isLost bool
}

// A voter that has been well for memory times Timing.Avoid is forgiven its lapses. No probation is as long.
const memory, mostDoublings = 60, 4

func (p *Pinger) recordOf(i roster.Incarnation) *record {
	r := &p.records[i.Slot]
	*r = r.passedTo(i)
	return r
}

func (r record) passedTo(i roster.Incarnation) record {
	if r.who == i {
		return r
	}
	return record{who: i, losses: r.losses, unwellAt: r.unwellAt}
}

// avoid keeps this member from handing leadership to an incarnation for a while, because it is slow.
func (p *Pinger) avoid(i roster.Incarnation) { p.recordOf(i).slowUntil = p.Now + p.Timing.Avoid }

// Lapsed records that the leader of a term has fallen silent.
func (p *Pinger) Lapsed(leader roster.Incarnation, term uint64) {
	p.Lost(leader)
	if r := p.recordOf(leader); term != r.lapsedIn {
		r.lapses, r.lapsedIn, r.unwellAt = r.lapses+1, term, p.Now
	}
}

// Lost records that a leader has closed its links or fallen silent, as in a crash.
func (p *Pinger) Lost(leader roster.Incarnation) {
	r := p.recordOf(leader)
	if p.Now-r.unwellAt > memory*p.Timing.Avoid {
		r.lapses, r.losses, r.isLost = 0, 0, false
	}
	if !r.isLost {
		r.losses, r.isLost, r.unwellAt = r.losses+1, true, p.Now
	}
}

// onProbation reports whether a voter has yet to show that its stalls are over. One lapse may be chance.
// After the second it must be well for Timing.Avoid, and after each further one for four times as long.
// A restart often mends a fault, so crashes count in the same way from the third.
func (p *Pinger) onProbation(r *record) bool {
	faults := max(r.lapses, r.losses-1)
	return faults > 1 && p.Now < r.unwellAt+p.Timing.Avoid<<min(2*(faults-2), mostDoublings)
}

// prolongProbations begins those afresh whose voters are unwell again.
func (p *Pinger) prolongProbations(healthy []roster.Incarnation) {
	for slot := range p.records {
		inSlot := func(i roster.Incarnation) bool { return i.Slot == slot }
		if r := &p.records[slot]; p.onProbation(r) && !slices.ContainsFunc(healthy, inSlot) {
			r.unwellAt = p.Now
		}
	}
}

func (p *Pinger) countSlow() (n int) {
	for _, r := range p.records {
		if p.Now < r.slowUntil {
			n++
		}
	}
	return n
}

func (p *Pinger) avoids(i roster.Incarnation) bool {
	r := p.records[i.Slot].passedTo(i)
	return p.Now < r.slowUntil || p.onProbation(&r)
}
