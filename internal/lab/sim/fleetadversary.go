package sim

import (
	"slices"
	"time"

	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
)

// RandomMoves is the script of a random run of a fleet. Each group has an adversary of its
// own, with every fault of [Random], while operators move the hash slots that clients use.
// In some runs there are two folders, or the only one is lost. In some, one group is also lost, and
// recovered from backups or from nothing, or several are rolled back together, and recovered in any order.
func RandomMoves(w *World) {
	groups := pick(w.rng, 2, 2, 3)
	f := NewFleet(w, 1+w.rng.IntN(groups), groups)
	f.BatchBytes = pick(f.rng, 1, 1<<20)
	var adversaries []*adversary
	for _, w := range f.Groups {
		m := newAdversary(w)
		m.gap, m.aimed = 2*m.gap, max(m.aimed, 0.02) // a move needs two groups that work
		adversaries, w.referee.promises = append(adversaries, m), map[uint64]int{}
	}
	f.FormAll()
	f.clients.passAliases = true
	f.StartLoad(pick(f.rng, 100*ms, 300*ms))
	f.operating = true
	for range 1 + f.rng.IntN(3) {
		f.operate(f.Folder, pick(f.rng, 100*ms, second))
	}
	folders := []*Folder{f.Folder}
	if f.rng.chance(0.25) {
		folders = append(folders, f.CopyFolder(), f.CopyFolder()) // the last is never used, so it falls behind
		f.operate(folders[1], pick(f.rng, 100*ms, second))
	}
	if f.rng.chance(0.2) {
		f.loseFolderAfter(f.rng.upTo(12 * second))
	}
	for _, m := range adversaries {
		m.begin()
	}

	f.Run(f.rng.upTo(5 * second))
	victims := slices.Clone(f.Groups)
	f.rng.Shuffle(len(victims), func(i, j int) { victims[i], victims[j] = victims[j], victims[i] })
	if f.astray || f.rng.chance(0.5) {
		victims = victims[:1] // or no trace of a move might be left anywhere
	}
	backups := make([][roster.Slots]*Directory, len(victims))
	for i, w := range victims {
		if f.rng.chance(0.7) {
			backups[i] = w.BackUp()
		}
	}
	f.Run(f.rng.span(100*ms, 5*second))
	if f.rng.chance(0.4) {
		f.Folder = pick(f.rng, folders...)
		for i, w := range victims {
			f.Destroy(w, backups[i])
		}
		for _, w := range victims {
			f.Recover(w)
		}
	}
	f.Run(3*second + f.rng.upTo(7*second))
	f.Settle()
}

// operate is an operator whose command is killed and run again at random. It records
// new moves, works on unfinished ones, and now and then repeats an order long after.
func (f *Fleet) operate(folder *Folder, pause time.Duration) {
	again := func() { f.After(f.rng.upTo(pause), func() { f.operate(folder, pause) }) }
	if !f.operating {
		return
	}
	work := func(*keyspace.Evidence) {
		l := &folder.ledger
		if f.operating && !folder.planned && (len(l.Unfinished) == 0 || f.rng.chance(0.2)) {
			if m := f.record(folder, f.rng.IntN(len(f.Groups)), f.someHashSlots(l)...); m != nil && f.rng.chance(0.3) {
				f.orderAgainAfter(f.rng.upTo(10*second), m)
			}
		}
		if len(l.Unfinished) == 0 {
			again()
			return
		}
		f.attempt(folder, new(pick(f.rng, l.Unfinished...)), again)
	}
	if f.rng.chance(0.3) {
		f.rebuild(folder, work)
	} else {
		work(nil) // the same command goes on
	}
}

// orderAgainAfter plans a late copy of an order.
func (f *Fleet) orderAgainAfter(d time.Duration, m *keyspace.Move) {
	f.lateOrders++
	f.After(d, func() {
		f.tracef("operator", "fault: a late order for %v", m)
		f.Instruct(m, m.Source, func(keyspace.Stage) { f.lateOrders-- })
	})
}

// someHashSlots returns one hash slot that clients use, or the range around it, or all that its group has.
func (f *Fleet) someHashSlots(l *keyspace.Ledger) []keyspace.Range {
	key := pick(f.rng, keyName(f.rng.IntN(keys)), keyName(f.rng.IntN(keys)), counterKey, alias.Name,
		rivalKeys[f.rng.IntN(len(rivalKeys))], residentKey(f.rng.IntN(residents)))
	one := hashSlotOf(key)
	all := l.Finished.RangesOf(l.Finished.Owner(one.First))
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
