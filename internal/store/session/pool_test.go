package session

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"pgregory.net/rapid"

	"example.com/muster/internal/store/keyspace"
)

func withPool(t testing.TB, name, first, last string, quarantine time.Duration) *Store {
	s := New()
	s.RaiseLevel(PoolsLevel)
	value, err := DefinePool([]byte(first), []byte(last), quarantine)
	op := Op{Kind: CreatePool, Key: []byte(name), Value: value}
	if err != nil || op.check() != nil || do(s, op).Status != OK {
		t.Fatalf("the pool from %s to %s is refused: %v", first, last, err)
	}
	return s
}

// take returns an alias, or "".
func take(s *Store, pool string, key []byte) (alias string, token uint64) {
	res := do(s, Op{Kind: TakeFromPool, Key: []byte(pool), Value: key})
	return string(res.Key), res.Version
}

func freeIn(s *Store, pool string) int64 { return do(s, Op{Kind: ReadPool, Key: []byte(pool)}).N }

func carrying(alias string, token uint64) Labels {
	return Labels{}.Append(Label{Kind: Alias, Name: []byte(alias), Slot: uint16(keyspace.HashSlot([]byte(alias))), Token: token})
}

func TestAPoolGivesEachValueOfItsRange(t *testing.T) {
	for _, values := range [][]string{
		{"0"}, {"18446744073709551614", "18446744073709551615"}, {"10.0.0.255", "10.0.1.0"}, {"255.255.255.255"}, {"::/0"},
		{"2001:db8:0:ffff::/64", "2001:db8:1::/64"}, {"2001:db8:0:ff00::/56", "2001:db8:1::/56"}, {"2001:db8::ff/128", "2001:db8::100/128"},
		{"2001:db8:0:1:ffff::/80", "2001:db8:0:2::/80"}, {"::ffff:10.0.0.1/128"},
	} {
		s := withPool(t, "p", values[0], values[len(values)-1], 0)
		for _, value := range append(values, "") {
			want := "p{p}@pool:" + value
			if alias, _ := take(s, "p", key(0)); alias != want && (value != "" || alias != "") {
				t.Errorf("got %q in place of %q", alias, value)
			}
			s = reload(t, s)
		}
	}
	for _, bounds := range [][2]string{
		{"2", "1"}, {"-1", "1"}, {"", "1"}, {"1", "10.0.0.1"}, {"10.0.0.0/24", "10.0.1.0/24"}, {"::1", "::2"}, {"2001:db8::/56", "2001:db9::/64"},
		{"2001:db8::1/64", "2001:db9::/64"}, {"0", "9223372036854775807"}, {"::ffff:ffff:ffff:ffff/128", "0:0:0:1::/128"},
	} {
		if _, err := DefinePool([]byte(bounds[0]), []byte(bounds[1]), 0); err == nil {
			t.Errorf("%q is accepted", bounds)
		}
	}
}

func TestANumberSetAgreesWithAMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var set *numberSet
		members, leaves := map[uint64]bool{}, 0
		draw := func(t *rapid.T) uint64 {
			return rapid.SampledFrom([]uint64{0, 1 << 20, 1<<63 - 100, math.MaxUint64 - 255}).Draw(t, "near") + rapid.Uint64Range(0, 255).Draw(t, "offset")
		}
		t.Repeat(map[string]func(*rapid.T){
			"change a run": func(t *rapid.T) {
				adds, from := rapid.Bool().Draw(t, "adds"), draw(t)
				for i := range rapid.Uint64Range(1, 200).Draw(t, "length") {
					var grew, shrank bool
					if n := from + i; adds && !members[n] {
						set, grew = set.with(n, false)
						members[n] = true
					} else if !adds && members[n] {
						set, shrank = set.without(n)
						delete(members, n)
					}
					leaves += map[bool]int{true: 1}[grew] - map[bool]int{true: 1}[shrank]
				}
			},
			"": func(t *rapid.T) {
				first, last := draw(t), draw(t)
				gap := first
				for members[gap] && gap < math.MaxUint64 {
					gap++
				}
				if got, found := set.gap(first); found == members[gap] || found && got != gap {
					t.Fatalf("the gap from %d is at %d, not %d", first, got, gap)
				}
				var listed []uint64
				set.each(first, func(n uint64, _ bool) bool { listed = append(listed, n); return true })
				between, blocks := uint64(0), map[uint64]bool{}
				for n := range members {
					blocks[n/64] = true
					if first <= n && n <= last {
						between++
					}
				}
				later := slices.DeleteFunc(slices.Sorted(maps.Keys(members)), func(n uint64) bool { return n < first })
				if first <= last && set.between(first, last) != between || !slices.Equal(listed, later) || leaves != len(blocks) {
					t.Fatalf("it counts or lists wrongly from %d to %d", first, last)
				}
			},
		})
	})
}

// As in contendForAliases, any step may be taken at any time, and again.
func TestAValueStaysWithOneSession(t *testing.T) {
	type ticket struct {
		alias string
		key   []byte
		token uint64
	}
	keys := [][]byte{key(0), key(1), key(2)}
	rapid.Check(t, func(t *rapid.T) {
		home, away := New(), New()
		away.RaiseLevel(PoolsLevel)
		var tokens, receipts []ticket
		pick := func(from []ticket) ticket {
			if len(from) == 0 {
				t.Skip("none yet")
			}
			return from[len(from)-1-rapid.IntRange(0, len(from)-1).Draw(t, "age")]
		}
		define := func(t *rapid.T) {
			value, _ := DefinePool([]byte("1"), []byte(strconv.Itoa(rapid.IntRange(1, 2).Draw(t, "last"))), rapid.SampledFrom([]time.Duration{0, time.Minute}).Draw(t, "quarantine"))
			do(away, Op{Kind: Remove, Keys: [][]byte{[]byte("p")}})
			do(away, Op{Kind: CreatePool, Key: []byte("p"), Value: value})
		}
		define(t)
		t.Repeat(map[string]func(*rapid.T){
			"define again": define,
			"take": func(t *rapid.T) {
				op := Op{Kind: TakeFromPool, Key: []byte("p"), Value: rapid.SampledFrom(keys).Draw(t, "key"), ID: key(rapid.IntRange(0, 9).Draw(t, "id"))}
				if res := do(away, op); res.Status == OK && res.Version > 0 {
					tokens = append(tokens, ticket{string(res.Key), op.Value, res.Version})
				}
			},
			"add": func(*rapid.T) {
				k := pick(tokens)
				do(home, Op{Kind: Create, Key: k.key, Owner: []byte("smf"), Labels: carrying(k.alias, k.token), TTL: time.Minute})
			},
			"revoke": func(*rapid.T) {
				if k := pick(tokens); do(home, Op{Kind: Revoke, Key: k.key, Labels: carrying(k.alias, k.token)}).Status == OK {
					receipts = append(receipts, k)
				}
			},
			"release": func(*rapid.T) {
				k := pick(receipts)
				do(away, Op{Kind: Release, Key: []byte(k.alias), IfVersion: k.token})
			},
			"expire and fail over": func(t *rapid.T) {
				home.Advance(home.Now() + 40*time.Second)
				away.Advance(home.Now())
				home, away = reload(t, home), reload(t, away)
			},
			"": func(t *rapid.T) {
				for _, key := range keys {
					for l := range do(home, Op{Kind: Get, Key: key}).Labels.All() {
						if e := lookUp(&away.reservations, l.Name); string(e.value) != string(key) || e.deadline != 0 {
							t.Fatalf("%s carries %s, which is reserved for %q until %v", key, l.Name, e.value, e.deadline)
						}
					}
				}
			},
		})
	})
}

func TestAQuarantineKeepsAValueFromOthersUntilItEnds(t *testing.T) {
	s := withPool(t, "{b}p", "1", "1", time.Minute)
	alias, token := take(s, "{b}p", []byte("{b}old"))
	expectStatus(t, s, &Op{Kind: Create, Key: []byte("{b}new"), Labels: Labels{}.Append(Reserving([]byte(alias)))}, Revoked)
	do(s, Op{Kind: Release, Key: []byte(alias), IfVersion: token})
	s.Advance(59 * time.Second)
	do(s, Op{Kind: Release, Key: []byte(alias), IfVersion: token}) // which must not begin it again
	expectStatus(t, s, &Op{Kind: Reserve, Key: []byte(alias), Value: key(1)}, Taken)
	expectStatus(t, reload(t, s), &Op{Kind: Reserve, Flags: Repairs, Key: []byte(alias), Value: key(1)}, OK)
	if at, due := s.NextExpiry(); freeIn(s, "{b}p") != 0 || !due || at != time.Minute {
		t.Fatalf("the value is free, or an idle group would not free it at the right time, but at %v", at)
	}
	s.Advance(time.Minute)
	if again, _ := take(s, "{b}p", key(1)); again != alias {
		t.Fatalf("afterwards a take gets %q", again)
	}
}

func TestAPoolMovesWithItsValuesQuarantinesAndReplies(t *testing.T) {
	const pool = "b"
	source, target, m := withPool(t, pool, "1", "4", time.Minute), New(), lowerHalf()
	source.Advance(time.Hour)
	kept := &Op{Kind: TakeFromPool, Key: []byte(pool), Value: key(0), ID: []byte("id")}
	first := string(do(source, *kept).Key)
	for range 2 { // the first of these quarantines is over at the freeze
		source.Advance(source.Now() + 30*time.Second)
		alias, token := take(source, pool, key(1))
		do(source, Op{Kind: Release, Key: []byte(alias), IfVersion: token})
	}
	source.now += 30 * time.Second // as if entries had a backlog of them
	do(source, *MoveOp(Freeze, m))
	pieces, name := source.Shipment(m, nil).Pieces()
	if level := StageOp(m, name, 0, len(pieces), pieces).Level(); level != PoolsLevel {
		t.Errorf("the parcel needs level %d", level)
	}
	target.RaiseLevel(PoolsLevel)
	deliver(t, m, &source, &target, func(s **Store) { *s = reload(t, *s) })
	if again := string(do(target, *kept).Key); again != first || freeIn(target, pool) != 2 {
		t.Fatalf("a repeat gets %q in place of %q, and %d are free", again, first, freeIn(target, pool))
	}
	target.Advance(target.Now() + 30*time.Second)
	if alias, _ := take(target, pool, key(2)); alias != "b{b}@pool:4" || freeIn(target, pool) != 2 {
		t.Fatalf("the next is %q, and %d are free", alias, freeIn(target, pool))
	}
}

func TestARestoredPoolKnowsWhatItsSessionsCarry(t *testing.T) {
	s := withPool(t, "p", "1", "2", 0)
	carried, token := take(s, "p", key(0))
	do(s, Op{Kind: Create, Key: key(0), Owner: []byte("smf"), Labels: carrying(carried, token)})
	unused, token := take(s, "p", key(1))
	reservation := Item{Kind: ReservationItem, Key: []byte(carried), Value: key(0)} // as package backup makes it
	pieces := append(exported(s), reservation.Append(nil))
	if level := LoadOp(restoreID, floor, pieces[0]).Level(); level != PoolsLevel {
		t.Errorf("the backup needs level %d", level)
	}
	s = restored(t, s, pieces...)
	if alias, _ := take(s, "p", key(2)); alias != unused || freeIn(s, "p") != 0 {
		t.Fatalf("a take gets %q", alias)
	}
	expectStatus(t, s, &Op{Kind: Create, Key: key(1), Owner: []byte("smf"), Labels: carrying(unused, token)}, Revoked)
}

func TestARepeatedTakeGivesNoTokenForAnotherPoolsValue(t *testing.T) {
	s := withPool(t, "p", "1", "2", 0)
	op := &Op{Kind: TakeFromPool, Key: []byte("p"), Value: key(0), ID: []byte("id")}
	expectStatus(t, s, op, OK)
	addresses, _ := DefinePool([]byte("0.0.0.1"), []byte("0.0.0.2"), 0)
	do(s, Op{Kind: Remove, Keys: [][]byte{op.Key}})
	do(s, Op{Kind: CreatePool, Key: op.Key, Value: addresses})
	expectStatus(t, s, op, NotKept)
}

func TestAPoolWaitsForTheRepairOfAliases(t *testing.T) {
	s := withPool(t, "p", "1", "2", 0)
	s.CloseAliases(0, 2, 1)
	expectStatus(t, s, &Op{Kind: TakeFromPool, Key: []byte("p"), Value: key(0)}, AliasesClosed)
	expectStatus(t, s, &Op{Kind: ReadPool, Key: []byte("p")}, AliasesClosed)
}

func TestThePagesOfAListingHaveEachValueOnce(t *testing.T) {
	s := withPool(t, "p", "1", "1000000", time.Hour)
	empty := s.Memory()
	reserved, carried, tokens := map[string]int{}, map[string]int{}, map[string]uint64{}
	for i := range 3 * valuesPerPage {
		alias, token := take(s, "p", key(i))
		tokens[alias] = token
		switch i % 3 {
		case 0:
			do(s, Op{Kind: Release, Key: []byte(alias), IfVersion: token})
		case 1:
			other := fmt.Sprintf("{%d}q@pool:10.0.0.1", i)
			do(s, Op{Kind: Create, Key: key(i), Labels: append(carrying(alias, token), carrying(other, 1)...), TTL: time.Second})
			carried[alias] = 1
			if keyspace.HashSlot([]byte(other))%2 == keyspace.HashSlot([]byte("p"))%2 {
				carried[other] = 1
			}
			fallthrough
		default:
			reserved[alias] = 1
		}
	}
	list := func(next func([]byte) (page, next []byte)) map[string]int {
		found := map[string]int{}
		for cursor, pages := []byte(nil), 0; pages == 0 || len(cursor) > 0; pages++ {
			var page []byte
			page, cursor = next(cursor)
			err := ReadPoolValues(page, func(space PoolSpace) func(uint64) { return func(n uint64) { found[space.Alias(n)]++ } })
			if err != nil || len(page) > 2*valuesPerPage {
				t.Fatalf("a page has %d bytes: %v", len(page), err)
			}
		}
		return found
	}
	chosen := func(hashSlot int) bool { return hashSlot%2 == keyspace.HashSlot([]byte("p"))%2 }
	if !maps.Equal(list(s.ReservedPoolValues), reserved) || !maps.Equal(list(func(c []byte) ([]byte, []byte) { return s.CarriedPoolValues(c, chosen) }), carried) {
		t.Fatal("a listing is wrong")
	}
	for alias, token := range tokens {
		do(s, Op{Kind: Release, Key: []byte(alias), IfVersion: token})
	}
	entries := 0
	for _, due := s.NextExpiry(); due; _, due = s.NextExpiry() {
		s.Advance(time.Hour)
		entries++
	}
	if s.Memory() != empty || entries < len(tokens)/quarantinesPerAdvance {
		t.Errorf("after %d entries the pool takes %d bytes, and had taken %d", entries, s.Memory(), empty)
	}
}

// Each step takes a value and releases a random one, so the gaps are scattered.
func BenchmarkTakeAndRelease(b *testing.B) {
	const size = 16_000_000
	for _, used := range []int{1000, size / 2, size / 100 * 99} {
		b.Run(fmt.Sprint(used, " of ", size), func(b *testing.B) {
			s := withPool(b, "ids", "1", strconv.Itoa(size), 0)
			tokens, held := make([]uint64, size+1), make([]uint32, 0, size)
			var batch Batch
			var taking time.Duration
			takeOne := func() {
				batch.Reset()
				batch.Add(&Op{Kind: TakeFromPool, Key: []byte("ids"), Value: key(rand.N(size))})
				began := time.Now()
				s.Run(&batch, func(res *Result) { tokens[res.Fence], held = res.Version, append(held, uint32(res.Fence)) })
				taking += time.Since(began)
			}
			releaseOne := func() {
				i := rand.N(len(held))
				do(s, Op{Kind: Release, Key: []byte(modelAlias("ids", int(held[i]))), IfVersion: tokens[held[i]]})
				held[i], held = held[len(held)-1], held[:len(held)-1]
			}
			for range used {
				takeOne()
			}
			for range min(used, size/50) { // so that the nearly full one has begun its second lap
				takeOne()
				releaseOne()
			}
			taking = 0
			for b.Loop() {
				takeOne()
				releaseOne()
			}
			began := time.Now()
			for _, cursor := s.ReservedPoolValues(nil); cursor != nil; {
				_, cursor = s.ReservedPoolValues(cursor)
			}
			b.ReportMetric(float64(time.Since(began).Milliseconds()), "ms/listing")
			b.ReportMetric(float64(taking)/float64(b.N), "ns/take")
			b.ReportMetric(float64(s.Memory())/float64(used), "bytes/value")
		})
	}
}

func TestAQuarantineAddsNothingToAStoresMemory(t *testing.T) {
	s, tokens := withPool(t, "p", "1", "1000", time.Hour), map[string]uint64{}
	for range 1000 {
		alias, token := take(s, "p", key(0))
		tokens[alias] = token
	}
	before := s.Memory()
	for alias, token := range tokens {
		do(s, Op{Kind: Release, Key: []byte(alias), IfVersion: token})
	}
	if after := s.Memory(); after != before {
		t.Errorf("the store has grown from %d bytes to %d", before, after)
	}

	s.Advance(s.now + time.Hour)
	for i, alias := range slices.Sorted(maps.Keys(tokens)) { // as in release 7
		if isFree := s.ReservedFor([]byte(alias)) == nil; isFree != (i < quarantinesPerAdvance) {
			t.Fatalf("%s, which is number %d in order, is free: %t", alias, i, isFree)
		}
	}
}
