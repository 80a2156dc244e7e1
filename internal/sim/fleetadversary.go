package sim

import (
	"time"

	"example.com/muster/internal/keyspace"
	"example.com/muster/internal/roster"
)

// RandomMoves is the script of a random run of a fleet. Each group has an adversary of its
// own, with every fault of [Random], while operators move the hash slots that clients use.
// In some runs one group is also lost, and recovered from backups or from nothing.
func RandomMoves(w *World) {
	groups := pick(w.rng, 2, 2, 3)
	f := NewFleet(w, 1+w.rng.IntN(groups), groups)
	f.BatchBytes = pick(f.rng, 1, 1<<20)
	var adversaries []*adversary
	for _, w := range f.Groups {
		m := newAdversary(w)
		m.gap, m.aimed = 2*m.gap, max(m.aimed, 0.02) // a move needs two groups that work
		w.AddHolders(pick(w.rng, 0, 0, 2))
		adversaries, w.referee.promises = append(adversaries, m), map[uint64]int{}
	}
	f.FormAll()
	f.StartLoad(pick(f.rng, 100*ms, 300*ms))
	f.operating = true
	for range 1 + f.rng.IntN(3) {
		f.operate(pick(f.rng, 100*ms, second))
	}
	for _, m := range adversaries {
		m.begin()
	}

	f.Run(f.rng.upTo(5 * second))
	victim := pick(f.rng, f.Groups...)
	var backups [roster.Slots]*Directory
	if f.rng.chance(0.7) {
		backups = victim.BackUp()
	}
	f.Run(f.rng.span(100*ms, 5*second))
	if f.rng.chance(0.25) {
		f.Disaster(victim, backups)
	}
	f.Run(3*second + f.rng.upTo(7*second))
	f.Settle()
}

// operate is an operator whose command is killed and run again at random. It records
// new moves, works on unfinished ones, and now and then repeats an order long after.
func (f *Fleet) operate(pause time.Duration) {
	again := func() { f.After(f.rng.upTo(pause), func() { f.operate(pause) }) }
	if !f.operating {
		return
	}
	if len(f.ledger.Unfinished) == 0 || f.rng.chance(0.2) {
		if m := f.Record(f.rng.IntN(len(f.Groups)), f.someHashSlots()...); m != nil && f.rng.chance(0.3) {
			f.After(f.rng.upTo(10*second), func() { f.Instruct(m, m.Source, func(keyspace.Stage) {}) })
		}
	}
	if len(f.ledger.Unfinished) == 0 {
		again()
		return
	}
	f.attempt(new(pick(f.rng, f.ledger.Unfinished...)), again)
}

// someHashSlots returns one hash slot that clients use, or the range around it, or all that its group has.
func (f *Fleet) someHashSlots() []keyspace.Range {
	key := pick(f.rng, keyName(f.rng.IntN(keys)), keyName(f.rng.IntN(keys)), counterKey, alias.Name,
		rivalKeys[f.rng.IntN(len(rivalKeys))], residentKey(f.rng.IntN(residents)))
	one := hashSlotOf(key)
	all := f.ledger.Finished.RangesOf(f.ledger.Finished.Owner(one.First))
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
