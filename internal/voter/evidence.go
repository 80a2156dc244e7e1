package voter

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/muster/internal/roster"
	"example.com/muster/internal/storage"
)

// evidence is what a survey has gathered.
type evidence struct {
	witnesses []witness
	// found is what probes have shown of the processes that have not answered.
	found map[roster.Process]roster.Presence
}

// A witness is a process that has answered.
type witness struct {
	roster.Process
	*Answer
}

func (e *evidence) answered(boot roster.BootKey) bool {
	return slices.ContainsFunc(e.witnesses, func(w witness) bool { return w.Boot == boot })
}

// accountedFor reports whether p is known not to be voting out of sight.
func (e *evidence) accountedFor(p roster.Process) bool {
	tookLeave := func(w witness) bool { return anyFrom(w.Holding.Farewells, p.Boot) }
	return e.answered(p.Boot) || e.found[p] == roster.Gone || slices.ContainsFunc(e.witnesses, tookLeave)
}

// A verdict is what follows from the evidence.
type verdict struct {
	// chosen is the process that would stand for each slot; nil if none answered.
	chosen [roster.Slots]*candidate
	// doubts are the ways in which the evidence is ambiguous. With any, only
	// an operator may call the roll.
	doubts []string
	// unaccounted are the incumbents and promisers that may be alive unseen.
	unaccounted []roster.Process
	// alive are those of them that a probe has reached.
	alive []roster.Process

	// live counts incumbents that answered, and lost those known to be gone
	// or to have a claimant.
	live, lost int
	deadlocked bool // nobody has had a leader for a long time
	blank      bool // no storage shows a trace of the group
	forked     bool
}

// A candidate is a witness, judged by the best roster.
type candidate struct {
	witness
	condition Condition
	live      bool
}

// better orders a slot's processes: the live incarnation, then the best
// storage, then the best log.
func (c *candidate) better(than *candidate) bool {
	rank := func(c *candidate) int {
		if c.live {
			return -1
		}
		return slices.Index([]Condition{Current, Damaged, Empty, Superseded, Foreign}, c.condition)
	}
	return than == nil || cmp.Or(
		cmp.Compare(rank(than), rank(c)),
		c.Holding.Last.Compare(than.Holding.Last),
		slices.Compare(c.Boot[:], than.Boot[:]),
	) > 0
}

// weigh applies the rule: three live incarnations, or all five slots. Seals
// and incumbents are judged by the roster at the end of the best log surveyed.
func (v *Voter) weigh(e *evidence) verdict {
	verdict := verdict{blank: true, deadlocked: true}
	best := &Holding{Roster: &roster.Roster{}}
	for _, w := range e.witnesses {
		if w.Holding.Roster != nil && w.Holding.Last.Compare(best.Last) > 0 {
			best = &w.Holding
		}
		verdict.blank = verdict.blank && w.Holding.blank()
		verdict.deadlocked = verdict.deadlocked && w.Leaderless >= v.timing.Deadlock+2*v.slack()+v.groupSlack()
	}
	verdict.choose(e, best.Roster, v.cfg.RebuildSuperseded)
	verdict.doubtSlots()
	verdict.doubtAbsentees(e, best)
	verdict.doubtForks(e, best.Roster)
	if v.cfg.ManualRollCall {
		verdict.doubt(`fleet.toml has roll_call = "manual"`)
	}
	return verdict
}

func (v *verdict) doubt(format string, args ...any) {
	if doubt := fmt.Sprintf(format, args...); !slices.Contains(v.doubts, doubt) {
		v.doubts = append(v.doubts, doubt)
	}
}

// choose picks the best process for each slot, and counts the live and the lost.
func (v *verdict) choose(e *evidence, r *roster.Roster, rebuildSuperseded bool) {
	for _, w := range e.witnesses {
		seat := r.Seats[w.Slot]
		seal := seat.Voter.Seal
		if seat.Retired && w.Holding.holds(seat.Learner.Seal) {
			seal = seat.Learner.Seal // it had caught up, and may have been seated
		}
		live := r.Judge(w.Live) == roster.Seated
		c := &candidate{witness: w, condition: w.Holding.condition(seal, rebuildSuperseded), live: live}
		if c.better(v.chosen[w.Slot]) {
			v.chosen[w.Slot] = c
		}
	}
	for slot, c := range v.chosen {
		switch {
		case c != nil && c.live:
			v.live++
		case c != nil || e.accountedFor(r.Seats[slot].Voter.Process):
			v.lost++
		}
	}
}

// doubtSlots requires a process in every slot, and all but one of them on current storage.
func (v *verdict) doubtSlots() {
	var bare []int
	for slot, c := range v.chosen {
		switch {
		case c == nil:
			v.doubt("slot %d has no process that answers", slot)
		case c.condition == Superseded || c.condition == Foreign:
			v.doubt("slot %d has only %s storage, at %s", slot, c.condition, c.Addr)
		case c.condition != Current:
			bare = append(bare, slot)
		}
	}
	if len(bare) > 1 {
		v.doubt("slots %v are empty or damaged", bare)
	}
}

// doubtAbsentees requires that no quorum can be hiding: neither of the last
// incumbents, nor of any five who have promised since and may have gone on.
func (v *verdict) doubtAbsentees(e *evidence, best *Holding) {
	check := func(who string, processes []roster.Process) {
		var slots []int
		silent := true
		for _, p := range processes {
			if p != (roster.Process{}) && !e.accountedFor(p) {
				v.unaccounted = append(v.unaccounted, p)
				slots = append(slots, p.Slot)
				if e.found[p] == roster.Alive {
					silent = false
					if !slices.Contains(v.alive, p) {
						v.alive = append(v.alive, p)
					}
				}
			}
		}
		slots = slices.Compact(slots) // a voter and its learner are one slot
		switch {
		case len(slots) < roster.Quorum:
		case silent:
			v.doubt("%s of slots %v are silent, and could still be a quorum if paused or cut off", who, slots)
		default:
			v.doubt("%s of slots %v could still be a quorum: they do not answer the survey, but not all are dead", who, slots)
		}
	}
	check("the incumbents", best.Roster.Processes())
	for _, w := range e.witnesses {
		for _, pledge := range w.Holding.Pledges {
			if pledge.Term > best.Last.Term {
				check(fmt.Sprintf("term %d's promisers", pledge.Term), pledge.Promisers[:])
			}
		}
	}
}

// doubtForks requires that an operator has settled every fork on record.
func (v *verdict) doubtForks(e *evidence, r *roster.Roster) {
	for _, w := range e.witnesses {
		for _, fork := range w.Holding.Forks {
			if !r.WritesOff(fork.Older) {
				v.forked = true
				v.doubt("%s", fork)
			}
		}
	}
}

// complete reports whether every slot has a process.
func (v *verdict) complete() bool { return !slices.Contains(v.chosen[:], nil) }

// quorate reports whether the live incarnations can be left to elect a leader.
func (v *verdict) quorate() bool { return v.live >= roster.Quorum && !v.deadlocked }

// needsRollCall reports whether waiting cannot help: three incumbents are lost,
// or three are alive and deadlocked.
func (v *verdict) needsRollCall() bool {
	return v.lost >= roster.Quorum || v.live >= roster.Quorum && v.deadlocked
}

// pledge names the five chosen, and a term above all of theirs.
func (v *verdict) pledge(caller int) Pledge {
	p := Pledge{Term: termAbove(v.term(), caller)}
	for slot, c := range v.chosen {
		p.Promisers[slot] = c.Process
	}
	return p
}

// term returns the highest among the chosen.
func (v *verdict) term() (highest uint64) {
	for _, c := range v.chosen {
		if c != nil {
			highest = max(highest, c.Holding.Term)
		}
	}
	return highest
}

// termAbove returns the next term that belongs to a slot. Callers that picked
// the same term would split the promises, and all fail.
func termAbove(floor uint64, slot int) uint64 {
	term := floor + 1
	for term%roster.Slots != uint64(slot) {
		term++
	}
	return term
}

// logs returns where each chosen process's log ends.
func (v *verdict) logs() (ends [roster.Slots]storage.Position) {
	for slot, c := range v.chosen {
		ends[slot] = c.Holding.Last
	}
	return ends
}
