package recovery

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/aliases"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/keyspace"
	"example.com/muster/internal/store/session"
)

// An aliasWorld has one alias that is handed from session to session, in a fleet whose groups go back and swap hash slots.
type aliasWorld struct {
	*AliasRepair
	rng *rand.Rand
	era uint64
	// state has, by hash tag, the key of the session that carries the alias. Under the alias it has the reservation.
	state map[string]string
	past  []map[string]string
	// gaveUp has the sessions that have given the alias up, whatever their groups remember.
	gaveUp map[string]bool
	story  []string
}

const modelAlias = "alias"

var modelTags = []string{"a", "b", "c", "d", "e"}

func newAliasWorld(seed uint64) *aliasWorld {
	w := &aliasWorld{
		AliasRepair: &AliasRepair{Map: keyspace.Even(3), finished: keyspace.Even(3)},
		rng:         rand.New(rand.NewPCG(seed, 0)), era: 1, state: map[string]string{}, gaveUp: map[string]bool{},
	}
	for number := range 3 {
		g := groupWithPast(4-w.rng.IntN(2)*int(seed%2), "o")
		if g.Number = number; seed%4 < 2 && knowsRepairs(g) { // otherwise it has been upgraded
			g.Roster.BeganAccounted = true
		}
		w.groups = append(w.groups, g)
	}
	return w
}

func (w *aliasWorld) say(words ...any) { w.story = append(w.story, fmt.Sprintln(words...)) }

func (w *aliasWorld) groupOf(name string) *admin.Group {
	return w.groups[w.Map.OwnerOfKey([]byte(name))]
}

func (w *aliasWorld) carriers() (keys []string) {
	for _, tag := range modelTags {
		if w.state[tag] != "" {
			keys = append(keys, w.state[tag])
		}
	}
	return keys
}

func (w *aliasWorld) end(key string) {
	w.gaveUp[key] = true
	maps.DeleteFunc(w.state, func(name, carrier string) bool { return carrier == key && name != modelAlias })
}

// handOver ends the session that has the reservation, and gives the alias to a new one.
func (w *aliasWorld) handOver() {
	tag, old := modelTags[w.rng.IntN(len(modelTags))], w.state[modelAlias]
	isClosed := func(name string) bool { return len(w.groupOf(name).Unrepaired()) > 0 }
	if isClosed(modelAlias) || isClosed(tag) || isClosed(old) || w.state[tag] != "" {
		return
	}
	w.past = append(w.past, maps.Clone(w.state))
	w.end(old)
	key := fmt.Sprintf("{%s}%d", tag, len(w.past))
	w.state[tag], w.state[modelAlias] = key, key
	w.say("the alias passes from", old, "to", key)
}

func (w *aliasWorld) recover(g *admin.Group, lossy bool) {
	w.era++
	emptied := lossy && !knowsRepairs(g) && w.rng.IntN(3) == 0
	if emptied {
		g.Roster = roster.Roster{Level: g.Roster.Level}
	}
	if knowsRepairs(g) && !g.MayHideReturn() {
		g.Roster.AccountedEra = w.era
	}
	g.Roster.Found(roster.Founding{Era: w.era, ByOperator: true}, roster.BySlot[roster.Occupant]{})
	if lossy {
		then := w.past[w.rng.IntN(len(w.past))]
		if emptied {
			then = nil
		}
		for _, name := range append([]string{modelAlias}, modelTags...) {
			if w.groupOf(name) == g && w.state[name] != then[name] {
				if name != modelAlias {
					w.end(w.state[name])
				}
				w.state[name] = then[name]
			}
		}
	}
	if status := g.Leader().Status; lossy && knowsRepairs(g) {
		status.Unrepaired = append(status.Unrepaired, session.Recovery{Group: g.Number, Era: w.era})
	}
	w.say("group", g.Number, "at level", g.Roster.Level, "is recovered to", w.state)
}

func (w *aliasWorld) move(name string, target *admin.Group) {
	source, hashSlot := w.groupOf(name), keyspace.HashSlot([]byte(name))
	if source == target || len(source.Unrepaired()) > 0 && !knowsRepairs(target) {
		return
	}
	target.Leader().Status.Unrepaired = slices.Concat(target.Unrepaired(), source.Unrepaired())
	w.Map = w.Map.With(keyspace.Range{First: hashSlot, Last: hashSlot, Group: target.Number, Epoch: w.Map.Epoch(hashSlot) + 1})
	w.finished = w.Map
	w.say(name, "moves to group", target.Number)
}

// repair covers every alias, and may be killed after any step. It returns the pairs that it decided, and an error if it chose wrongly.
func (w *aliasWorld) repair() (decided int, _ error) {
	for _, g := range w.groups { // it refuses any other fleet
		g.Roster.Level = session.RecoveriesLevel
	}
	for w.rng.IntN(6) > 0 {
		carriers := w.carriers()
		w.rng.Shuffle(len(carriers), func(i, j int) { carriers[i], carriers[j] = carriers[j], carriers[i] })
		holder := w.state[modelAlias]
		others := slices.DeleteFunc(slices.Clone(carriers), func(key string) bool { return key == holder })
		switch {
		case len(others) == 0:
			for _, g := range w.groups {
				g.Leader().Status.Unrepaired, g.Leader().Status.RepairedEra = nil, g.Roster.LastOperatorEra()
			}
			delete(w.gaveUp, holder) // it is the rightful one from now on
			w.say("the repair ends")
			return decided, nil
		case len(others) == len(carriers):
			w.state[modelAlias] = others[0]
			w.say("a repair reserves it for", others[0])
		default:
			loser, known := aliases.Contest{Alias: modelAlias, Holder: holder, Other: others[0]}.Loser(w)
			if !known {
				continue
			} else if !w.gaveUp[loser] && (w.gaveUp[holder] || w.gaveUp[others[0]]) {
				return decided, fmt.Errorf("of %s and %s, the live %s loses", holder, others[0], loser)
			}
			w.end(loser)
			w.say("a repair takes it from", loser)
			decided++
		}
	}
	return decided, nil
}

func TestInAnyOrderOfRollbacksMovesAndUpgradesNoLiveSessionLosesAnAliasToOneThatHadEnded(t *testing.T) {
	decided := 0
	for seed := range uint64(2000) {
		w := newAliasWorld(seed)
		for range 40 {
			switch step, g := w.rng.IntN(12), w.groups[w.rng.IntN(len(w.groups))]; {
			case step < 4 || len(w.past) == 0:
				w.handOver()
			case step < 7:
				w.recover(g, step < 6)
			case step < 9:
				w.move(append([]string{modelAlias}, modelTags...)[w.rng.IntN(len(modelTags)+1)], g)
			case step == 9:
				g.Roster.Level = session.RecoveriesLevel
				w.say("group", g.Number, "is upgraded")
			default:
				count, err := w.repair()
				if decided += count; err != nil {
					t.Fatalf("[alias] seed %d: %v:\n%s", seed, err, strings.Join(w.story, ""))
				}
			}
		}
	}
	if t.Logf("%d pairs were decided", decided); decided < 100 {
		t.Error("that shows too little")
	}
}

// Here a group is set back below the feature level and recovered. It gives hash slots away, and then loses its disks with their record of that.
func TestNoLiveSessionLosesAnAliasThoughAGroupLosesTheRecordOfItsRecovery(t *testing.T) {
	decided := 0
	for seed := range uint64(4000) {
		w := newAliasWorld(4 * seed) // it was formed at the level
		anyGroup := func() *admin.Group { return w.groups[w.rng.IntN(len(w.groups))] }
		for range 3 {
			w.handOver()
		}
		g := anyGroup()
		g.Roster.Level = session.RecoveriesLevel - 1
		w.recover(g, true)
		g.Roster.Level = session.RecoveriesLevel
		for _, name := range append([]string{modelAlias}, modelTags...) {
			if w.groupOf(name) == g || w.rng.IntN(4) == 0 {
				w.move(name, anyGroup())
			}
		}
		past := w.past
		g.Roster, w.past = groupWithPast(4, "a").Roster, []map[string]string{nil}
		w.say("group", g.Number, "loses its disks")
		w.recover(g, true)
		w.past = append(past, maps.Clone(w.state))
		w.recover(anyGroup(), true)
		count, err := w.repair()
		if decided += count; err != nil {
			t.Fatalf("[alias] seed %d: %v:\n%s", seed, err, strings.Join(w.story, ""))
		}
	}
	if t.Logf("%d pairs were decided", decided); decided < 20 {
		t.Error("that shows too little")
	}
}

// knowsRepairs is false for a group whose past the model is making as an earlier release would have.
func knowsRepairs(g *admin.Group) bool { return g.Roster.Level >= session.RecoveriesLevel }
