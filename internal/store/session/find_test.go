package session

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"example.com/muster/internal/store/keyspace"
)

func newestStore() *Store {
	s := New()
	s.RaiseLevel(NewestLevel)
	return s
}

// tagged returns the labels that add values, which are given as name=value.
func tagged(values ...string) (ls Labels) {
	for _, pair := range values {
		name, value, _ := strings.Cut(pair, "=")
		ls = ls.Append(Label{Kind: AddTag, Name: []byte(name), Value: []byte(value)})
	}
	return ls
}

func where(text string) []byte { return AppendFilter(nil, bytes.Split([]byte(text), []byte(" "))) }

// findAll follows a search to its end. It returns the keys, or the count, and the cursor of each page.
func findAll(s *Store, op Op) (keys []string, count int64, cursors []uint64) {
	for more := true; more; more = op.Cursor != 0 {
		res := do(s, op)
		for _, found := range res.Page {
			keys = append(keys, string(found.Key))
		}
		op.Cursor, count, cursors = res.Cursor, count+res.N, append(cursors, res.Cursor)
	}
	return keys, count, cursors
}

// A plainFilter is a filter's text, and its meaning as written without the filter package.
type plainFilter struct {
	text  string
	holds func(key string, tags []string) bool
}

type searchModel struct {
	*rand.Rand
	s    *Store
	keys int
	tags map[string][]string // as name=value
}

func (m *searchModel) key() string {
	n := m.IntN(m.keys)
	return fmt.Sprintf([]string{"{%d}:%d", "k%d:%d"}[n%2], n%7, n)
}

// tag gives values that a posting cuts short, or pads with their own bytes. Only "many" is ever given twice.
func (m *searchModel) tag(names ...string) (name, value string) {
	stem := []string{"", "\x00", strings.Repeat("v", 21), strings.Repeat("v", 30), "\xff"}[m.IntN(5)]
	return names[m.IntN(len(names))], stem + []string{"", "\x00", fmt.Sprint(m.IntN(3)), fmt.Sprint(m.IntN(m.keys))}[m.IntN(4)]
}

func (m *searchModel) filter(depth int) plainFilter {
	name, value := m.tag("many", "one", "one", "rare")
	compare := func(operator string, test func(string) bool) plainFilter {
		return plainFilter{operator + " " + name + " " + value, func(_ string, tags []string) bool {
			return slices.ContainsFunc(tags, func(tag string) bool {
				v, named := strings.CutPrefix(tag, name+"=")
				return named && test(v)
			}) != (operator == "NE")
		}}
	}
	switch choice := m.IntN(7 + 7*min(depth, 1)); choice {
	case 0, 1:
		return compare([]string{"EQ", "NE"}[choice], func(v string) bool { return v == value })
	case 2:
		return compare("GT", func(v string) bool { return v > value })
	case 3:
		return compare("GE", func(v string) bool { return v >= value })
	case 4:
		return compare("LT", func(v string) bool { return v < value })
	case 5:
		return compare("LE", func(v string) bool { return v <= value })
	case 6:
		wanted := m.key()
		return plainFilter{"KEY " + wanted, func(key string, _ []string) bool { return key == wanted }}
	case 7:
		f := m.filter(depth - 1)
		return plainFilter{"NOT " + f.text, func(key string, tags []string) bool { return !f.holds(key, tags) }}
	case 8, 9:
		f, g := m.filter(depth-1), m.filter(depth-1)
		return plainFilter{"OR 2 " + f.text + " " + g.text, func(key string, tags []string) bool { return f.holds(key, tags) || g.holds(key, tags) }}
	default:
		f, g := m.filter(depth-1), m.filter(depth-1)
		return plainFilter{"AND 2 " + f.text + " " + g.text, func(key string, tags []string) bool { return f.holds(key, tags) && g.holds(key, tags) }}
	}
}

// write changes one session in the store and in the model, and returns its key.
func (m *searchModel) write() string {
	key := m.key()
	var tags []string
	for _, name := range []string{"one", "many", "many", "many", "rare"}[:m.IntN(6)] {
		_, value := m.tag(name)
		tags = append(tags, name+"="+value)
	}
	switch old, exists := m.tags[key]; {
	case exists && m.IntN(4) == 0:
		do(m.s, Op{Kind: Erase, Key: []byte(key)})
		delete(m.tags, key)
	case exists && m.IntN(8) == 0:
		do(m.s, Op{Kind: Patch, Key: []byte(key), TTL: 1})
		m.s.Advance(m.s.Now() + 1)
		delete(m.tags, key)
	case exists && m.IntN(3) == 0 && len(old) < 20:
		do(m.s, Op{Kind: Patch, Key: []byte(key), Labels: tagged(tags...).Append(Label{Kind: Untag, Name: []byte("one")})})
		m.tags[key] = append(slices.DeleteFunc(old, func(tag string) bool { return strings.HasPrefix(tag, "one=") }), tags...)
	default:
		do(m.s, Op{Kind: Put, Key: []byte(key), Labels: tagged(tags...)})
		m.tags[key] = tags
	}
	return key
}

// Between pages, sessions change and the store is loaded from a snapshot, which leaves its index half built.
func TestSearchesAgreeWithAPlainModel(t *testing.T) {
	for seed := range uint64(8) {
		m := &searchModel{rand.New(rand.NewPCG(seed, 1)), newestStore(), []int{20, 300, 5000}[seed%3], map[string][]string{}}
		for range m.keys {
			m.write()
		}
		for range 150 {
			f, prefix := m.filter(m.IntN(4)), []string{"", "", "", "k", "{3}", "{3}:1"}[m.IntN(6)]
			matches := func(key string) bool {
				tags, exists := m.tags[key]
				return exists && strings.HasPrefix(key, prefix) && f.holds(key, tags)
			}
			always := map[string]bool{}
			for key := range m.tags {
				if matches(key) {
					always[key] = true
				}
			}
			op := Op{Kind: Find, Key: []byte(prefix), Value: where(f.text)}
			if _, count, _ := findAll(m.s, op); count != int64(len(always)) {
				t.Fatalf("[search] seed %d: %q with the prefix %q counts %d, not %d", seed, f.text, prefix, count, len(always))
			}
			found := map[string]int{}
			op.Limit = 1 + m.keys/10
			for more := true; more; more = op.Cursor != 0 {
				if seed >= 6 {
					op.Flags ^= small
				}
				res := do(m.s, op)
				for _, s := range res.Page {
					found[string(s.Key)]++
					if !matches(string(s.Key)) {
						t.Fatalf("[search] seed %d: %q finds %s, which has %q", seed, f.text, s.Key, m.tags[string(s.Key)])
					}
				}
				op.Cursor = res.Cursor
				for range 3 {
					if key := m.write(); !matches(key) {
						delete(always, key)
					}
				}
				if before := m.s.Memory(); m.IntN(8) == 0 {
					m.s = reload(t, m.s)
					if m.s.Memory() != before {
						t.Fatalf("seed %d: the store counts %d bytes, and %d after loading", seed, before, m.s.Memory())
					}
				}
			}
			for key := range always {
				if found[key] != 1 {
					t.Fatalf("[search] seed %d: %q finds %s %d times, though it has %q", seed, f.text, key, found[key], m.tags[key])
				}
			}
		}
		for _, key := range slices.Sorted(maps.Keys(m.tags)) {
			do(m.s, Op{Kind: Erase, Key: []byte(key)})
		}
		if x := &m.s.sessions.tags; x.postings != 0 || x.tree != nil && x.tree.Len() != 0 || x.repeats != [256]int32{} {
			t.Errorf("seed %d: the index of an empty store is not empty", seed)
		}
	}
}

// subscribers returns a store in which each subscriber has two sessions with four tags.
func subscribers(sessions int) *Store {
	s := newestStore()
	for i := range sessions {
		do(s, Op{Kind: Put, Key: fmt.Appendf(nil, "{%s}:%d", key(i/2), i%2), Value: make([]byte, 1024),
			Labels: tagged("supi="+string(key(i/2)), fmt.Sprintf("seen=%07d", i*7919%sessions), fmt.Sprint("amf=", i%8), "dnn=internet")})
	}
	return s
}

var searches = []struct {
	name         string
	op           Op
	found, pages int // among 22,500
}{
	{"hash tag", Op{Kind: FindInHashSlot, Key: fmt.Appendf(nil, "{%s}:", key(9000))}, 2, 1},
	{"rare value", Op{Kind: Find, Value: where("EQ supi " + string(key(9000)))}, 2, 1},
	{"list by tag", Op{Kind: Scan, Labels: Labels{}.Append(Label{Name: []byte("supi"), Value: key(9000)})}, 2, 1},
	{"common and rare", Op{Kind: Find, Value: where("AND 2 EQ dnn internet EQ supi " + string(key(9000)))}, 2, 1},
	{"either", Op{Kind: Find, Value: where("OR 2 LT seen 0000005 EQ supi " + string(key(9000)))}, 7, 1},
	{"between", Op{Kind: Find, Value: where("AND 2 GE seen 0011000 LT seen 0011050")}, 50, 1},
	{"not", Op{Kind: Find, Value: where("NOT EQ dnn internet")}, 0, 49},
}

func TestTheIndexSparesASearchThePagesThatHaveNoMatch(t *testing.T) {
	s := subscribers(22500)
	for _, search := range searches {
		search.op.Limit = 100
		if keys, _, cursors := findAll(s, search.op); len(keys) != search.found || len(cursors) != search.pages {
			t.Errorf("%s: %d sessions in %d pages, want %d in %d", search.name, len(keys), len(cursors), search.found, search.pages)
		}
	}
}

func TestAPageEndsEvenIfTwoCommonValuesNeverMeet(t *testing.T) {
	s := newestStore()
	for i := range 2 * maxRangePostings {
		do(s, Op{Kind: Put, Key: key(i), Labels: tagged(fmt.Sprint("side=", i%2))})
	}
	if res := do(s, Op{Kind: Find, Value: where("AND 2 EQ side 0 EQ side 1"), Limit: 1}); res.Cursor == 0 || res.Cursor > maxSteps {
		t.Errorf("the first page ends at row %d", res.Cursor)
	}
	if _, count, _ := findAll(s, Op{Kind: Find, Value: where("GE side 0")}); count != 2*maxRangePostings {
		t.Errorf("a range with more postings than a page reads counts %d sessions", count)
	}
}

func TestEntriesFinishTheIndexOfALoadedStore(t *testing.T) {
	s := reload(t, subscribers(1000))
	if s.sessions.tags.tree != nil {
		t.Error("loading has built the index")
	}
	for range 5*1000/postingsPerAdvance + 1 {
		s.Advance(time.Second)
	}
	if x := &s.sessions.tags; x.building || x.tree.Len() != 4000 || x.prefixes.tree.Len() < 500 {
		t.Errorf("the index has %d postings", x.tree.Len())
	}
}

func TestSessionsWithoutTagsAreNotIndexed(t *testing.T) {
	s := newestStore()
	create(s, 1, 10, 0)
	before := s.Memory()
	do(s, Op{Kind: Find, Value: where("EQ a b"), Limit: 1})
	if s.sessions.tags.tree != nil || s.sessions.tags.postings != 0 {
		t.Error("there is an index")
	}
	do(s, Op{Kind: Patch, Key: key(1), Fence: 1, Labels: tagged("a=1", "a=2")})
	if grown := s.Memory() - before; grown < 2*postingBytes {
		t.Errorf("two values count for %d bytes", grown)
	}
}

func TestCursorsTellAUserNothingOfOthersTags(t *testing.T) {
	pages := func(foreign string, op Op) string {
		s := newestStore()
		for i := range 6000 {
			if i%50 == 0 {
				do(s, Op{Kind: Put, Key: fmt.Appendf(nil, "own:{a}%d", i), Labels: tagged(fmt.Sprint("t=", i/50%2))})
			} else {
				do(s, Op{Kind: Put, Key: key(i), Labels: tagged(foreign)})
			}
		}
		op.Keys, op.Limit = [][]byte{[]byte("own:")}, 25
		keys, _, cursors := findAll(s, op)
		if len(keys) != 60 {
			t.Errorf("found %d", len(keys))
		}
		return fmt.Sprint(cursors)
	}
	for _, text := range []string{"EQ t 1", "GT t 0", "AND 2 EQ t 1 NE t 2"} {
		for _, prefix := range []string{"", "own:{a}"} {
			op := Op{Kind: Find, Key: []byte(prefix), Value: where(text)}
			if with, without := pages("t=1", op), pages("t=0", op); with != without {
				t.Errorf("[leak] %s: the cursors are %s if others' sessions match, and otherwise %s", text, with, without)
			}
		}
	}
}

func TestACursorFromAnotherEpochOfItsHashSlotIsStale(t *testing.T) {
	op := Op{Kind: FindInHashSlot, Key: []byte("{a}"), Limit: 1, Cursor: 1<<(CursorRowBits+NarrowTagBits) | 1}
	if status := do(subscribers(4), op).Status; status != Stale {
		t.Errorf("[search] status %d", status)
	}
	s, moved := subscribers(4), *keyspace.FirstOwnership(1, 0)
	moved.Map = moved.Map.With(keyspace.Range{Last: keyspace.HashSlots - 1, Epoch: 2})
	s.Adopt(&moved, nil, nil)
	op.Cursor = 1
	if status := do(s, op).Status; status != Stale {
		t.Errorf("[search] once the hash slot has come back, status %d", status)
	}
}

func BenchmarkFind(b *testing.B) {
	for _, sessions := range []int{22500, 225000} {
		s := subscribers(sessions)
		for _, search := range searches {
			b.Run(fmt.Sprint(sessions, "/", search.name), func(b *testing.B) {
				search.op.Limit = 100
				var cursors []uint64
				for b.Loop() {
					_, _, cursors = findAll(s, search.op)
				}
				b.ReportMetric(float64(len(cursors)), "pages")
			})
		}
	}
}

func BenchmarkBuildIndex(b *testing.B) {
	t := &subscribers(22500).sessions
	var before, after runtime.MemStats
	for b.Loop() {
		b.StopTimer()
		t.tags = tagIndex{postings: t.tags.postings, building: true}
		runtime.GC()
		runtime.ReadMemStats(&before)
		b.StartTimer()
		t.buildIndex(1 << 30)
	}
	runtime.GC()
	runtime.ReadMemStats(&after)
	b.ReportMetric(float64(after.HeapAlloc-before.HeapAlloc)/float64(t.tags.tree.Len()), "B/posting")
}
