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
	groups := pick(w.dice, 2, 2, 3)
	f := NewFleet(w, 1+w.dice.IntN(groups), groups)
	f.BatchBytes = pick(f.dice, 1, 1<<20)
	var adversaries []*mischief
	for _, w := range f.Groups {
		m := newMischief(w)
		m.gap, m.aimed = 2*m.gap, max(m.aimed, 0.02) // a move needs two groups that work
		w.AddHolders(pick(w.dice, 0, 0, 2))
		adversaries, w.referee.promises = append(adversaries, m), map[uint64]int{}
	}
	f.FormAll()
	f.StartLoad(pick(f.dice, 100*ms, 300*ms))
	f.operating = true
	for range 1 + f.dice.IntN(3) {
		f.operate(pick(f.dice, 100*ms, second))
	}
	for _, m := range adversaries {
		m.begin()
	}

	f.Run(f.dice.upTo(5 * second))
	victim := pick(f.dice, f.Groups...)
	var backups [roster.Slots]*Directory
	if f.dice.odds(0.7) {
		backups = victim.BackUp()
	}
	f.Run(f.dice.span(100*ms, 5*second))
	if f.dice.odds(0.25) {
		f.Disaster(victim, backups)
	}
	f.Run(3*second + f.dice.upTo(7*second))
	f.Settle()
}

// operate is an operator whose command is killed and run again at random. It records
// new moves, works on unfinished ones, and now and then repeats an order long after.
func (f *Fleet) operate(pause time.Duration) {
	again := func() { f.After(f.dice.upTo(pause), func() { f.operate(pause) }) }
	if !f.operating {
		return
	}
	if len(f.ledger.Unfinished) == 0 || f.dice.odds(0.2) {
		if m := f.Record(f.dice.IntN(len(f.Groups)), f.someHashSlots()...); m != nil && f.dice.odds(0.3) {
			f.After(f.dice.upTo(10*second), func() { f.Instruct(m, m.Source, func(keyspace.Stage) {}) })
		}
	}
	if len(f.ledger.Unfinished) == 0 {
		again()
		return
	}
	f.attempt(new(pick(f.dice, f.ledger.Unfinished...)), again)
}

// someHashSlots returns one hash slot that clients use, or the range around it, or all that its group has.
func (f *Fleet) someHashSlots() []keyspace.Range {
	key := pick(f.dice, keyName(f.dice.IntN(keys)), keyName(f.dice.IntN(keys)), counterKey, alias.Name,
		rivalKeys[f.dice.IntN(len(rivalKeys))], residentKey(f.dice.IntN(residents)))
	one := hashSlotOf(key)
	all := f.ledger.Finished.RangesOf(f.ledger.Finished.Owner(one.First))
	if f.dice.odds(0.15) {
		return all
	}
	for _, r := range all {
		if r.First <= one.First && one.First <= r.Last && f.dice.odds(0.3) {
			return []keyspace.Range{r}
		}
	}
	return []keyspace.Range{one}
}
