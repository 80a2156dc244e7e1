package session

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

// The model's transactions share no idea with the store's. A watch is a flag that
// any change sets, as in Redis, and an atomic op is tried on a copy.

type modelWatch struct {
	key     string
	version uint64 // what the store returned, which only the store can judge
	broken  bool
}

// watch follows the counter too, from which a newly watched absent key takes a version.
func (m *model) watch(key string) {
	if _, found := m.sessions[key]; !found && !slices.ContainsFunc(m.watches, func(w modelWatch) bool { return w.key == key && !w.broken }) {
		m.counter++
	}
	m.watches = append(m.watches, modelWatch{key: key})
}

func (m *model) breakWatches(key string) {
	for i := range m.watches {
		m.watches[i].broken = m.watches[i].broken || m.watches[i].key == key
	}
}

// noticeChanges returns a function that breaks the watches of every key that has changed since.
func (m *model) noticeChanges() func() {
	before := maps.Clone(m.sessions)
	return func() {
		for _, w := range m.watches {
			if before[w.key].version != m.sessions[w.key].version {
				m.breakWatches(w.key)
			}
		}
	}
}

func (m *model) atomic(op Op) (o outcome) {
	var parts []Op
	for i, part := range op.Parts() {
		clashes := func(earlier Op) bool {
			return string(earlier.Key) == string(part.Key) && !(earlier.IsCounter() && part.IsCounter())
		}
		if slices.ContainsFunc(parts, clashes) {
			return outcome{Status: RepeatedKey, N: int64(i)}
		}
		parts = append(parts, *part)
	}
	trial := model{now: m.now, counter: m.counter, sessions: map[string]modelSession{}}
	for key, s := range m.sessions {
		s.tags, s.hash = maps.Clone(s.tags), maps.Clone(s.hash)
		trial.sessions[key] = s
	}
	for i, part := range op.Parts() {
		written := trial.perform(*part)
		if written.Status != OK {
			return outcome{Status: written.Status, N: int64(i)}
		}
		if part.IsCounter() {
			written.Fence = uint64(written.N)
		}
		o.Parts += fmt.Sprintln(written.Version, written.Fence)
	}
	m.counter, m.sessions = trial.counter, trial.sessions
	return o
}

func (m *model) drawAtomic(t *rapid.T) Op {
	op := Op{Kind: Atomic, ID: []byte(rapid.SampledFrom([]string{"", "x", "y", "z"}).Draw(t, "id"))}
	for range rapid.IntRange(1, 3).Draw(t, "parts") {
		part := m.drawOf(t, Create, Update, Handover, Touch, Delete, Increment)
		part.ID = nil
		op.AddPart(&part)
		if part.Kind != Increment {
			continue
		}
		for range rapid.IntRange(0, 4).Draw(t, "counters") {
			counter := Op{Kind: Increment, Key: []byte(rapid.SampledFrom([]string{"c", "n"}).Draw(t, "key")), Delta: rapid.Int64().Draw(t, "delta")}
			if field := rapid.SampledFrom([]string{"", "up", "down"}).Draw(t, "field"); field != "" {
				counter.Kind, counter.Fence, counter.Value = Edit, uint64(IncrementField), AppendElements(nil, []byte(field))
				counter.Key = []byte(rapid.SampledFrom([]string{"h", "d"}).Draw(t, "hash"))
			}
			op.AddPart(&counter)
		}
	}
	return op
}

// drawGuard returns a Guard for some of the watches so far, and whether it should pass.
func (m *model) drawGuard(t *rapid.T) (guard Op, passes bool) {
	guard, passes = Op{Kind: Guard}, true
	for range min(len(m.watches), rapid.IntRange(1, 2).Draw(t, "watches")) {
		w := m.watches[len(m.watches)-1-rapid.IntRange(0, len(m.watches)-1).Draw(t, "watch")]
		guard.AddWatched([]byte(w.key), w.version)
		passes = passes && !w.broken
	}
	return guard, passes
}

func guardOf(s *Store, key []byte, version uint64) Status {
	guard := Op{Kind: Guard}
	guard.AddWatched(key, version)
	return do(s, guard).Status
}

func TestOnlyTheOldestAbsencesAreForgotten(t *testing.T) {
	const extra = 10
	s, versions := New(), []uint64{}
	watch := func(stores ...*Store) {
		version := uint64(0)
		for _, s := range stores {
			version = do(s, Op{Kind: Watch, Key: key(len(versions))}).Version
		}
		versions = append(versions, version)
	}
	for range MaxAbsences + extra {
		watch(s)
	}
	create(s, 3*extra, 1, 0)
	loaded := reload(t, s)
	for range extra {
		watch(s, loaded)
	}
	if !slices.Equal(snapshot(s), snapshot(loaded)) {
		t.Fatal("a store that was loaded from a snapshot forgot other absences")
	}
	for i, version := range versions {
		if passes := guardOf(loaded, key(i), version) == OK; passes != (i >= 2*extra && i != 3*extra) {
			t.Fatalf("the guard on key %d passes: %v", i, passes)
		}
	}
}

func TestAGuardSeesAnExpiryThatIsStillInTheBacklog(t *testing.T) {
	s := New()
	for i := range 2 * expiriesPerAdvance {
		create(s, i, 1, 1)
	}
	last := key(2*expiriesPerAdvance - 1)
	version := do(s, Op{Kind: Watch, Key: last}).Version
	if s.Advance(1); guardOf(s, last, version) != Conflict {
		t.Error("the guard passed")
	}
}

// Tokens and the number of labels are not in the model.
func TestAnAtomicOpChecksLabelsBeforeItWrites(t *testing.T) {
	var many Labels
	for i := range MaxLabels + 1 {
		many = many.Append(Label{Kind: Tag, Name: key(i)})
	}
	revoked := Labels{}.Append(Label{Kind: Alias, Name: []byte("ip"), Token: 1})
	for want, labels := range map[Status]Labels{TooMany: many, Revoked: revoked} {
		s, op := New(), Op{Kind: Atomic}
		s.RaiseCounter(1)
		do(s, Op{Kind: Revoke, Key: key(1), Labels: revoked})
		op.AddPart(&Op{Kind: Create, Key: key(0)})
		op.AddPart(&Op{Kind: Create, Key: key(1), Labels: labels})
		if res := do(s, op); res.Status != want || res.N != 1 || s.Len() != 0 {
			t.Errorf("status %d at part %d left %d sessions, want %d at 1 and none", res.Status, res.N, s.Len(), want)
		}
	}
}
