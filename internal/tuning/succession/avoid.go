package succession

import (
	"slices"
	"time"

	"example.com/muster/internal/protocol/roster"
)

// A record is what a member remembers of how well an incarnation has led.
type record struct {
	who roster.Incarnation
	// slowUntil ends the time for which it is passed over as slow.
	slowUntil time.Duration
	// lapses counts the terms in which it led and fell silent, the last being lapsedIn. It was last unwell at unwellAt.
	lapses   int
	lapsedIn uint64
	unwellAt time.Duration
}

// A voter that has been well for memory times Timing.Avoid is forgiven its lapses. No probation is as long.
const memory, mostDoublings = 60, 4

func (p *Pinger) recordOf(i roster.Incarnation) *record {
	r := &p.records[i.Slot]
	if r.who != i {
		*r = record{who: i}
	}
	return r
}

// avoid keeps this member from handing leadership to an incarnation for a while, because it is slow.
func (p *Pinger) avoid(i roster.Incarnation) { p.recordOf(i).slowUntil = p.Now + p.Timing.Avoid }

// Lapsed records that the leader of a term has fallen silent.
func (p *Pinger) Lapsed(leader roster.Incarnation, term uint64) {
	r := p.recordOf(leader)
	if p.Now-r.unwellAt > memory*p.Timing.Avoid {
		r.lapses = 0
	}
	if term != r.lapsedIn {
		r.lapses, r.lapsedIn, r.unwellAt = r.lapses+1, term, p.Now
	}
}

// onProbation reports whether a voter has yet to show that its stalls are over. One lapse may be chance.
// After the second it must be well for Timing.Avoid, and after each further one for four times as long.
func (p *Pinger) onProbation(r *record) bool {
	return r.lapses > 1 && p.Now < r.unwellAt+p.Timing.Avoid<<min(2*(r.lapses-2), mostDoublings)
}

// prolongProbations begins those afresh whose voters are unwell again.
func (p *Pinger) prolongProbations(healthy []roster.Incarnation) {
	for slot := range p.records {
		if r := &p.records[slot]; p.onProbation(r) && !slices.Contains(healthy, r.who) {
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
	r := &p.records[i.Slot]
	return r.who == i && (p.Now < r.slowUntil || p.onProbation(r))
}
