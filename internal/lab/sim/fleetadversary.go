package sim

import (
	"slices"
	"time"

	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
)

// RandomMoves is the script of a random run of a fleet. Each group and witness has an adversary of its own, with the faults
// of [RandomWithWitnesses], while operators who share nothing move hash slots, shrink the fleet and grow it again.
// In some runs, groups are also lost, and recovered in any order from backups or from nothing. In a few, so is one of two witnesses.
func RandomMoves(w *World) {
	groups := pick(w.rng, 2, 2, 3)
	f := NewFleet(w, 1+w.rng.IntN(groups), groups)
	f.BatchBytes = pick(f.rng, 1, 1<<20)
	var adversaries []*adversary
	for _, w := range f.Groups {
		m := newAdversary(w)
		w.TwoSites = f.Groups[0].TwoSites
		m.gap, m.aimed = 2*m.gap, max(m.aimed, 0.02) // a move needs two groups that work
		m.addWitnessFaults(pick(f.rng, 1, 1, 8))
		w.FencedRollCall = f.rng.chance(0.4)
		adversaries, w.referee.promises = append(adversaries, m), map[uint64]int{}
	}
	adversaries[0].addWitnesses(f.rng.chance(0.6))
	f.FormAll()
	f.clients.passAliases = true
	f.StartLoad(pick(f.rng, 100*ms, 300*ms))
	f.operating = true
	resizes := pick(f.rng, 0, 0.1, 0.6)
	for range 1 + f.rng.IntN(3) {
		f.operate(pick(f.rng, 100*ms, second), resizes)
	}
	for _, m := range adversaries {
		m.begin()
	}

	f.Run(f.rng.upTo(5 * second))
	victims := slices.Clone(f.Groups)
	f.rng.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
	victims = victims[:pick(f.rng, 1, len(victims))]
	backups := make([][roster.DataSlots]*Directory, len(victims))
	for i, w := range victims {
		if f.rng.chance(0.7) {
			backups[i] = w.BackUp()
		}
	}
	f.Run(f.rng.span(100*ms, 5*second))
	if len(f.Witnesses) > 1 && f.rng.chance(0.1) {
		adversaries[0].loseWitness(nil)
	}
	if f.rng.chance(0.4) {
		eras := make([]uint64, len(victims))
		for i, w := range victims {
			f.Destroy(w, backups[i])
			eras[i] = w.Roster().Era
		}
		for i, w := range victims {
			if w.Roster().Era == eras[i] || w.Leader() == nil { // a grow may have founded it while the others were recovered
				f.Recover(w)
			}
		}
	}
	f.Run(3*second + f.rng.upTo(7*second))
	f.Settle()
}

// operate is an operator who runs one command after another, of which that share are resizes.
// Many are killed at random, and now and then one of their steps is taken again long after.
func (f *Fleet) operate(pause time.Duration, resizes float64) {
	var c *Command
	if target := f.rng.IntN(len(f.Groups)); f.rng.chance(resizes) {
		c = f.Resize(target + 1)
	} else {
		c = f.command(0, func(m keyspace.Map) []keyspace.Transfer { return m.Gather(target, f.someHashSlots(m)) })
	}
	c.Hold = func(_ moves.Step, take func()) bool {
		if f.operating && f.rng.chance(0.2) {
			f.takeAgainAfter(f.rng.upTo(10*second), take)
		}
		return !f.operating
	}
	killedAt := f.now + f.rng.span(100*ms, 3*second, 20*second)
	var watch func()
	watch = func() {
		c.Ended = c.Ended || f.now > killedAt || !f.operating
		if !c.Ended {
			f.After(f.rng.upTo(pause), watch)
		} else if f.operating {
			f.operate(pause, resizes)
		}
	}
	watch()
}

func (f *Fleet) takeAgainAfter(d time.Duration, take func()) {
	f.late++
	f.After(d, func() {
		f.note("operator", "fault: a step is taken again, late")
		take()
		f.After(2*timeout, func() { f.late-- })
	})
}

// someHashSlots returns one hash slot that clients use, or the range around it, or all that its group has.
func (f *Fleet) someHashSlots(m keyspace.Map) []keyspace.Range {
	key := pick(f.rng, keyName(f.rng.IntN(keys)), keyName(f.rng.IntN(keys)), counterKey, alias.Name,
		rivalKeys[f.rng.IntN(len(rivalKeys))], residentKey(f.rng.IntN(residents)))
	one := hashSlotOf(key)
	all := m.RangesOf(m.Owner(one.First))
	if f.rng.chance(0.15) {
		return all
	}
	for _, r := range all {
		if r.First <= one.First && one.First <= r.Last && f.rng.chance(0.3) {
			return []keyspace.Range{r}
		}
	}
	return []keyspace.Range{one}
}
