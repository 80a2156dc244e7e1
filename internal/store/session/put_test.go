package session

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"example.com/muster/internal/store/keyspace"
)

func withLookup(name, value string, key []byte, token uint64) Labels {
	alias := LookupAlias([]byte(name), []byte(value), key)
	return tagged(name + "=" + value).Append(Label{Kind: Alias, Name: alias, Slot: uint16(keyspace.HashSlot(alias)), Token: token})
}

// Reservations are stored under these names, so they must never change.
func TestALookupsAliasIsInItsValuesHashSlot(t *testing.T) {
	for hashSlot := range keyspace.HashSlots {
		if keyspace.HashSlot(keyspace.TagOf(hashSlot)) != hashSlot {
			t.Fatalf("hash slot %d has no tag", hashSlot)
		}
	}
	alias := LookupAlias([]byte("supi"), []byte("imsi-7"), []byte("ue:1"))
	if string(alias) != "supi{OBGA}lookup:8Z6G5yzFkNw:FTUgH2YC7SkJwl9n" || keyspace.HashSlot(alias) != keyspace.HashSlot([]byte("imsi-7")) {
		t.Errorf("the alias is %s", alias)
	}
}

func TestARepeatedPutMayHaveOtherTokens(t *testing.T) {
	s := newestStore()
	put := func(token uint64) Result {
		return do(s, Op{Kind: Put, Key: key(1), ID: []byte("id"), Labels: withLookup("supi", "7", key(1), token)})
	}
	if status := put(0).Status; status != Needs {
		t.Fatalf("without a token: status %d", status)
	}
	first := put(5)
	if again := put(6); first.Status != OK || !again.Repeated || again.Version != first.Version || again.N != 1 {
		t.Errorf("[repeated-id] first %+v, and then %+v", first, again)
	}
}

func TestOnlyAFenceChangesAnOwnersSession(t *testing.T) {
	s := newestStore()
	create(s, 1, 1, 0)
	for _, kind := range []Kind{Put, Erase, Patch} {
		if status := do(s, Op{Kind: kind, Key: key(1)}).Status; status != Fenced {
			t.Errorf("[fence] kind %d gets status %d", kind, status)
		}
	}
}

func TestAPutEndsEveryKindOfExpiryAndKeepsOtherTimers(t *testing.T) {
	s := newestStore()
	alarm := Labels{}.Append(Schedule{Due: time.Hour, Absolute: true}.Label([]byte("alarm")))
	do(s, Op{Kind: Put, Key: key(1), TTL: time.Hour, Labels: alarm.Append(Schedule{Due: time.Hour, Absolute: true, Expires: true}.Label([]byte("end")))})
	do(s, Op{Kind: Put, Key: key(1)})
	if got := do(s, Op{Kind: Get, Key: key(1)}); got.TTL != Forever || string(got.Labels) != string(alarm) {
		t.Errorf("it has the TTL %v and the labels %q", got.TTL, got.Labels)
	}
}

func TestALookupListsItsKeysUntilTheyAreTooMany(t *testing.T) {
	s, name, value := newestStore(), []byte("supi"), []byte("7")
	do(s, Op{Kind: Reserve, Key: LookupAlias(name, []byte("{7}other"), key(0)), Value: key(0)})
	for i := range MaxLookupKeys + 1 {
		s = reload(t, s)
		if res := do(s, Op{Kind: Lookup, Key: keyspace.AppendLookup(nil, name, value)}); res.Status != OK || len(res.Page) != i {
			t.Fatalf("with %d reserved: status %d, and %d keys", i, res.Status, len(res.Page))
		}
		do(s, Op{Kind: Reserve, Key: LookupAlias(name, value, key(i)), Value: key(i)})
	}
	if status := do(s, Op{Kind: Lookup, Key: keyspace.AppendLookup(nil, name, value)}).Status; status != TooMany {
		t.Errorf("with too many: status %d", status)
	}
	s.CloseAliases(0, 2, 1)
	if status := do(s, Op{Kind: Lookup, Key: keyspace.AppendLookup(nil, name, []byte("8"))}).Status; status != AliasesClosed {
		t.Errorf("[alias] before the repair: status %d", status)
	}
}

func TestNewWritesNeedTheirLevel(t *testing.T) {
	ops := []Op{{Kind: Put}, {Kind: Erase}, {Kind: Patch}, {Kind: Create, Labels: tagged("a=b")}, {Kind: Reserve, Key: LookupAlias(nil, nil, nil)}}
	for _, part := range ops[2:4] {
		atomic := Op{Kind: Atomic}
		atomic.AddPart(&part)
		ops = append(ops, atomic)
	}
	for i, op := range ops {
		if op.Level() != SearchLevel {
			t.Errorf("op %d, of kind %d, has level %d", i, op.Kind, op.Level())
		}
	}
}

func TestManyValuesCountInTheWorkOfAnOpAndOfAnEntry(t *testing.T) {
	s := newestStore()
	var values Labels
	for i := range MaxValues {
		values = append(values, tagged(fmt.Sprint("t=", i))...)
	}
	for i := range 100 {
		do(s, Op{Kind: Put, Key: key(i), Labels: values, TTL: time.Second})
	}
	if weight := (&Op{Kind: Erase, Key: key(0)}).Weight(s.RecordBytes); weight < MaxValues*valueWeight {
		t.Errorf("removing one weighs %d", weight)
	}
	s.Advance(time.Second)
	if left := s.sessions.len(); left < 50 || left == 100 {
		t.Errorf("one entry has expired %d of them", 100-left)
	}
}

// BenchmarkPatch changes 16 bytes of a session, by a Patch and by an Update.
func BenchmarkPatch(b *testing.B) {
	const sessions = 2000
	for _, size := range []int{1 << 10, 64 << 10} {
		for name, op := range map[string]Op{"update": {Kind: Update, Value: make([]byte, size)}, "patch": {Kind: Patch, Value: AppendSplice(nil, 100, 16, make([]byte, 16))}} {
			b.Run(fmt.Sprint(size, "/", name), func(b *testing.B) {
				s, batches := newestStore(), make([]Batch, sessions)
				for i := range batches {
					op.Key, op.Fence = key(i), create(s, i, size, 0).Fence
					batches[i].Add(&op)
				}
				for i := 0; b.Loop(); i++ {
					s.Apply(batches[i*7919%sessions].Writes())
				}
				b.ReportMetric(float64(batches[0].Size()), "B/entry")
			})
		}
	}
}

// BenchmarkManyValues compares the time of the costliest ops on tags with their weight, whose unit is about a nanosecond.
func BenchmarkManyValues(b *testing.B) {
	var values, lookups Labels
	for i := range MaxValues - 2 {
		values = append(values, tagged(fmt.Sprint("t=", i))...)
		if i%2 == 0 {
			lookups = append(lookups, withLookup("t", fmt.Sprint(i), key(0), 1)...)
		}
	}
	for name, c := range map[string]struct {
		has Labels
		op  Op
	}{
		"put":              {values, Op{Kind: Put, Key: key(0), Labels: values}},
		"put lookups":      {lookups, Op{Kind: Put, Key: key(0), Labels: lookups}},
		"add all":          {values, Op{Kind: Patch, Key: key(0), Labels: values}},
		"retag":            {values, Op{Kind: Patch, Key: key(0)}},
		"retag by lookups": {lookups, Op{Kind: Patch, Key: key(0)}},
		"search":           {values, Op{Kind: Find, Value: where("AND 127" + strings.Repeat(" NE t x", 127))}},
		"ranges":           {values, Op{Kind: Find, Value: where("AND 127" + strings.Repeat(" GT u x", 127))}},
		"wide range":       {values, Op{Kind: Find, Value: where("GT t 0")}},
	} {
		b.Run(name, func(b *testing.B) {
			s := newestStore()
			for i := range 500 {
				do(s, Op{Kind: Put, Key: key(i), Labels: c.has})
			}
			for i := 0; b.Loop(); i++ {
				if strings.HasPrefix(name, "retag") {
					c.op.Labels = Labels{}.Append(Label{Name: []byte("other"), Value: key(i)})
				}
				do(s, c.op)
			}
			b.ReportMetric(float64(c.op.Weight(s.RecordBytes)), "weight")
		})
	}
}

func TestAPlainWriteThatReplacesTheExpiryCancelsOneAtAnInstant(t *testing.T) {
	for name, c := range map[string]struct {
		op       Op
		survives bool
	}{
		"SET":         {Op{Kind: Set, Key: key(1), TTL: Forever}, true},
		"SET EX":      {Op{Kind: Set, Key: key(1), TTL: time.Minute}, true},
		"MSET":        {Op{Kind: SetMany, Keys: [][]byte{key(1), nil}}, true},
		"PERSIST":     {Op{Kind: Expire, Key: key(1), TTL: Forever}, true},
		"EXPIRE":      {Op{Kind: Expire, Key: key(1), TTL: time.Minute}, true},
		"SET KEEPTTL": {Op{Kind: Set, Key: key(1)}, false},
		"EXPIRE LT":   {Op{Kind: ExpireIf, Key: key(1), TTL: time.Minute, Flags: IfSooner}, false},
	} {
		s := newestStore()
		alarm := Labels{}.Append(Schedule{Due: 2 * time.Hour, Absolute: true}.Label([]byte("alarm")))
		do(s, Op{Kind: Put, Key: key(1), Labels: alarm.Append(Schedule{Due: time.Hour, Absolute: true, Expires: true}.Label([]byte("end")))})
		s.Advance(time.Second)
		do(s, c.op)
		do(s, *DateOp(time.Hour))
		if got := do(s, Op{Kind: Get, Key: key(1)}); (got.Status == OK) != c.survives || c.survives && string(got.Labels) != string(alarm) {
			t.Errorf("after %s: status %d, labels %q", name, got.Status, got.Labels)
		}
	}
}

// A build below SearchLevel refuses an entry with more, and would then never catch up.
func TestAWriteWithManyLabelsWaitsForTheUpgrade(t *testing.T) {
	write := Op{Kind: Update, Key: key(1)}
	for n := 1; n <= MaxLabelChanges; n++ {
		write.Labels = write.Labels.Append(Label{Kind: Untag, Name: key(n)})
		atomic := Op{Kind: Atomic}
		atomic.AddPart(&write)
		if waits := n > 64; write.Level() >= SearchLevel != waits || atomic.Level() >= SearchLevel != waits {
			t.Fatalf("%d labels need level %d, and %d in a transaction", n, write.Level(), atomic.Level())
		}
	}
}

func TestAPutThatInheritsIsRepeatedAcrossAnUpgrade(t *testing.T) {
	s, alias := New(), []byte("ip")
	s.RaiseLevel(InheritAsTokenLevel - 1)
	token, inherit := Label{Kind: Alias, Name: alias, Slot: uint16(keyspace.HashSlot(alias)), Token: 5}, Label{Kind: Alias, Name: alias, Inherited: true}
	op := func(id string, l Label) *Op {
		return &Op{Kind: Put, Key: key(1), ID: []byte(id), Labels: Labels{}.Append(l)}
	}
	put := func(id string, l Label, repeated bool) {
		t.Helper()
		if res := do(s, *op(id, l)); res.Status != OK || res.Repeated != repeated {
			t.Errorf("[repeated-id] the put %s got %+v", id, res)
		}
	}
	put("a", token, false)
	put("a", inherit, true)
	put("b", inherit, false)
	b := &decodedOp{op: *op("b", inherit), id: s.replyIDOf(op("b", inherit))}
	if s.remembered(b).arguments&^statusMask != xxh3.Hash(appendOp(nil, &b.op))&^statusMask {
		t.Error("a voter of the last release remembers other arguments")
	}
	s.RaiseLevel(InheritAsTokenLevel)
	put("b", inherit, true)
	put("c", inherit, false)
	put("c", token, true)
}
