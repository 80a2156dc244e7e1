package session

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/compress"
)

func randomBytes(seed byte, n int) []byte {
	b := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(b)
	return b
}

func encodeOps(ops ...Op) (writes []byte) {
	for i := range ops {
		writes = appendOp(writes, &ops[i])
	}
	return writes
}

func setOp(key string, value []byte) Op { return Op{Kind: Set, Key: []byte(key), Value: value} }

func compressibleStore(ops ...Op) *Store {
	s := New()
	s.RaiseLevel(CompressionLevel)
	s.Apply(encodeOps(ops...))
	return s
}

func allChunks(view *View) (chunks [][]byte) {
	defer view.Close()
	for chunk := view.Next(nil); chunk != nil; chunk = view.Next(nil) {
		chunks = append(chunks, chunk)
	}
	return chunks
}

func sameState(a, b *Store) bool {
	return slices.EqualFunc(allChunks(a.View()), allChunks(b.View()), bytes.Equal)
}

// Several entries are in flight, as they are at a busy leader, while sessions are rewritten, deleted, handed on and expire.
func TestCompressedEntriesHaveTheEffectOfTheirWrites(t *testing.T) {
	type entry struct {
		writes, compressed []byte
		bases              Bases
	}
	for seed := range uint64(20) {
		r, leader, follower := rand.New(rand.NewPCG(seed, 0)), compressibleStore(), compressibleStore()
		leader.RaiseLevel(CompressionLevel + int(seed/10))
		follower.RaiseLevel(leader.Level())
		var c Compressor
		var log []entry
		var applied, diffed int
		p := Proposal{Settled: true}
		if seed%2 == 1 {
			p.Audience = func(key []byte) int { return int(key[len(key)-1]) }
		}
		for round := 1; round <= 300; round++ {
			var ops []Op
			for range 1 + r.IntN(20) {
				n := r.IntN(200)
				op := setOp(fmt.Sprint("key", n), fmt.Appendf(randomBytes(byte(n), 200), "%d%0200d", r.Int64()>>r.IntN(60), n))
				switch r.IntN(300) / 10 {
				case 0:
					op = Op{Kind: Remove, Keys: [][]byte{op.Key}}
				case 1:
					op = Op{Kind: SetMany, Keys: [][]byte{op.Key, op.Value}}
				case 2, 3, 4:
					op.TTL = time.Duration(1+r.IntN(10)) * time.Second
				}
				ops = append(ops, op)
			}
			e := entry{writes: encodeOps(ops...)}
			p.Round, p.Applied, p.LogTime = uint64(round), uint64(applied), time.Duration(round)*time.Second
			e.compressed, e.bases = c.Compress(leader, e.writes, &p)
			if e.compressed == nil {
				e.compressed = e.writes
			}
			e.compressed, diffed = slices.Clone(e.compressed), diffed+min(len(e.bases), 1)
			for log = append(log, e); len(log)-applied > r.IntN(5); applied++ {
				e, now := log[applied], time.Duration(applied+1)*time.Second
				if err := CheckEntry(e.compressed); err != nil {
					t.Fatal(err)
				}
				if !leader.HasBases(e.bases) || follower.ApplyEntry(e.compressed, func() { follower.Advance(now) }) {
					t.Fatalf("seed %d: entry %d is void", seed, applied+1)
				}
				leader.Advance(now)
				leader.Apply(e.writes)
			}
		}
		if !sameState(leader, follower) || diffed < 200 {
			t.Fatalf("seed %d: the stores differ, or only %d entries had a diff", seed, diffed)
		}
	}
}

func TestAnEntryIsVoidEverywhereIfASessionIsNotAsItsLeaderForesaw(t *testing.T) {
	value := randomBytes(1, 500)
	for name, unforeseen := range map[string]Op{"rewritten": setOp("a", randomBytes(2, 500)), "deleted": {Kind: Remove, Keys: [][]byte{[]byte("a")}}} {
		s, untouched := compressibleStore(setOp("a", value)), compressibleStore(setOp("a", value), unforeseen)
		writes := encodeOps(setOp("b", []byte("new")), setOp("a", append(value, 'x')))
		compressed, bases := new(Compressor).Compress(s, writes, &Proposal{Round: 1, Settled: true})
		s.Apply(encodeOps(unforeseen))
		entered := false
		if s.HasBases(bases) || !s.ApplyEntry(compressed, func() { entered = true }) || !entered || !sameState(s, untouched) {
			t.Errorf("[void] a diff from a session that was %s took effect", name)
		}
	}
}

func TestNothingIsCompressedForBuildsThatCouldNotReadIt(t *testing.T) {
	s, writes := New(), encodeOps(setOp("a", make([]byte, 5000)))
	s.RaiseLevel(CompressionLevel - 1)
	s.Apply(writes)
	compressed, _ := new(Compressor).Compress(s, writes, &Proposal{Round: 1, Settled: true})
	view := s.View()
	view.Compress(nil, true)
	if compressed != nil || slices.ContainsFunc(allChunks(view), isCompressed) {
		t.Error("[level] an entry or a snapshot is compressed")
	}
}

// Nothing else could halve so few random digits.
func TestDigitsArePackedOnlyForBuildsThatCanReadThem(t *testing.T) {
	for level, want := range map[int]bool{PackedDigitsLevel - 1: false, PackedDigitsLevel: true} {
		s, digits := compressibleStore(), func(n int) []byte { return fmt.Appendf(nil, "%x", randomBytes(byte(n), 500)) }
		s.RaiseLevel(level)
		entry, _ := new(Compressor).Compress(s, encodeOps(setOp("a", digits(0))), &Proposal{Round: 1})
		for n := range 3 * chunkBytes / 1000 {
			s.Apply(encodeOps(setOp(fmt.Sprint(n), append(digits(n), make([]byte, 400)...))))
		}
		view, l := s.View(), NewLoader()
		view.Compress(nil, false)
		chunks := allChunks(view)
		isPacked := func(chunk []byte) bool { return bytes.HasPrefix(chunk, []byte{compressedMark, 1, 1}) }
		if (entry != nil) != want || isPacked(chunks[0]) || isPacked(chunks[1]) != want {
			t.Errorf("[level] at level %d an entry has %d bytes, and chunks begin with %x and %x", level, len(entry), chunks[0][:3], chunks[1][:3])
		}
		for _, chunk := range chunks {
			_ = l.Add(chunk)
		}
		if loaded, err := l.Done(); err != nil || !sameState(s, loaded) {
			t.Errorf("the snapshot loads as another store, or not at all: %v", err)
		}
	}
}

// Random digits have no repeats, so only Huffman codes can shorten them.
func TestOnlyAnEntryOfADiskBlockOrMoreHasHuffmanCodes(t *testing.T) {
	for digits, wantCodes := range map[int]bool{compress.LeastCoded / 2: false, 2 * compress.LeastCoded: true} {
		writes := encodeOps(setOp("a", fmt.Appendf(nil, "%x", randomBytes(1, digits/2))))
		got, want := compressibleStore(), compressibleStore()
		entry, _ := new(Compressor).Compress(got, writes, &Proposal{Round: 1})
		if hasCodes := entry != nil && len(entry) < digits*3/4; hasCodes != wantCodes {
			t.Fatalf("%d digits take %d bytes", digits, len(entry))
		}
		if want.Apply(writes); wantCodes && (CheckEntry(entry) != nil || got.ApplyEntry(entry, func() {}) || !sameState(got, want)) {
			t.Error("the entry is refused, or has another effect")
		}
	}
}

func TestNoiseIsSeldomTriedAndNeverGrows(t *testing.T) {
	s, c, tries := compressibleStore(), new(Compressor), 0
	for round := range uint64(640) {
		c.outline = nil
		if compressed, _ := c.Compress(s, encodeOps(setOp("a", randomBytes(byte(round), 8000))), &Proposal{Round: round + 1}); compressed != nil {
			t.Fatal("noise was compressed")
		}
		tries += min(len(c.outline), 1)
	}
	if tries > 20 {
		t.Errorf("%d of 640 entries were tried", tries)
	}
}

func TestShortEntriesOfNoiseAreSeldomTriedAndDoNotStopOthersFromBeingCompressed(t *testing.T) {
	s, c, tries := compressibleStore(), new(Compressor), 0
	compresses := func(value []byte) bool {
		c.outline = nil
		compressed, _ := c.Compress(s, encodeOps(setOp("a", value)), &Proposal{Round: 1})
		tries += min(len(c.outline), 1)
		return compressed != nil
	}
	for round := range 640 {
		if compresses(randomBytes(byte(round), 1000)) || !compresses(make([]byte, 1000)) {
			t.Fatalf("round %d: noise was compressed, or zeros were not", round)
		}
	}
	tries = 0
	for round := range 640 {
		compresses(randomBytes(byte(round), 1000))
	}
	if tries > 80 {
		t.Errorf("%d of 640 entries were tried", tries)
	}
}

func TestAMalformedCompressedEntryIsRefused(t *testing.T) {
	wrap := func(outline []byte, padding int) []byte {
		text := new(compress.Encoder).Append(nil, outline, []compress.Span{{To: len(outline)}})
		return append(binfmt.AppendBytes([]byte{compressedMark}, text), make([]byte, padding)...)
	}
	diffed := func(kind Kind, steps ...uint64) []byte {
		return appendOp([]byte{diffMark}, &Op{Kind: kind, Key: []byte("a"), Value: binfmt.AppendNumbers([]byte{1}, steps...)})
	}
	zeros := encodeOps(setOp("a", make([]byte, MaxValue)))
	honest, _ := new(Compressor).Compress(compressibleStore(), zeros, &Proposal{Round: 1})
	for _, good := range [][]byte{honest, wrap(diffed(Set, 0, 0, 100), 0), wrap(diffed(Set, 0, 0, MaxValue), MaxValue/maxExpansion)} {
		if err := CheckEntry(good); err != nil || !isCompressed(good) {
			t.Fatal(err)
		}
	}
	for name, entry := range map[string][]byte{
		"only a mark":                   {compressedMark},
		"cut short":                     honest[:20],
		"a read":                        wrap(encodeOps(Op{Kind: Get}), 0),
		"half an op":                    wrap(zeros[:40], 0),
		"compressed twice":              wrap(wrap(nil, 0), 0),
		"too short for its writes":      wrap(zeros, 0),
		"too short for its diffs":       wrap(diffed(Set, 0, 0, MaxValue), 0),
		"longer than any entry":         wrap(bytes.Repeat(diffed(Set, 0, 0, MaxValue), 5), MaxValue),
		"a diff to a value too long":    wrap(diffed(Set, 0, 0, MaxValue+1), MaxValue),
		"a diff that is cut short":      wrap(diffed(Set, 0, 0), 0),
		"a diff of what is not a value": wrap(diffed(Patch, 0, 0, 10), 0),
		"a diff with a padded length":   wrap(bytes.Replace(diffed(Set, 0, 0, 10), []byte{4, 1}, []byte{0x84, 0, 1}, 1), 0),
		"a mark with no op":             wrap([]byte{diffMark}, 0),
		"a diff in a plain entry":       diffed(Set, 0, 0, 10),
	} {
		if CheckEntry(entry) == nil {
			t.Errorf("[malformed] %s: the entry passed", name)
		}
	}
	s := compressibleStore(setOp("a", []byte("short")))
	if !s.ApplyEntry(wrap(diffed(Set, 0, 0, 100), 0), func() {}) {
		t.Error("a diff reached beyond its session's value")
	}
}

func TestACompressedSnapshotLoadsAsTheSameStore(t *testing.T) {
	s := compressibleStore(Op{Kind: Reserve, Key: []byte("alias"), Value: []byte("key")})
	for i := range 3000 {
		s.Apply(encodeOps(setOp(fmt.Sprint("key", i), fmt.Appendf(nil, `{"random":"%x","same":"%x"}`, randomBytes(byte(i), 20), randomBytes(0, 200)))))
	}
	for _, audience := range []Audience{nil, func(key []byte) int { return int(key[len(key)-1]) }} {
		view, l := s.View(), NewLoader()
		view.Compress(audience, true)
		chunks := allChunks(view)
		for _, chunk := range chunks {
			_ = l.Add(chunk)
		}
		if loaded, err := l.Done(); err != nil || !sameState(s, loaded) || view.Shrinkage() > 0.3 {
			t.Fatalf("it shrank to %.2f, and loads as another store, or not at all: %v", view.Shrinkage(), err)
		}
		if NewLoader().Add(chunks[0][:len(chunks[0])/2]) == nil {
			t.Error("half a chunk was taken")
		}
	}
}

// One user writes a guess at another's value, key, owner or ID.
func TestAGuessAtAnotherUsersDataDoesNotChangeAnyLength(t *testing.T) {
	secret, filler := randomBytes(1, 48), make([]byte, 200)
	lengths := func(victim Op, guess []byte, audience Audience) [2]int {
		ops := []Op{victim, setOp("thief", slices.Concat(guess, filler)), setOp("third", make([]byte, 400))}
		entry, _ := new(Compressor).Compress(compressibleStore(), encodeOps(ops...), &Proposal{Round: 1, Audience: audience})
		view := compressibleStore(ops...).View()
		view.Compress(audience, true)
		return [...]int{len(entry), len(allChunks(view)[0])}
	}
	byFirstLetter := func(key []byte) int { return int(key[0]) }
	for name, victim := range map[string]Op{
		"value": setOp("victim", slices.Concat(secret, filler)),
		"key":   setOp("v"+string(secret), nil),
		"owner": {Kind: Create, Key: []byte("victim"), Owner: secret},
	} {
		if right, wrong := lengths(victim, secret, nil), lengths(victim, randomBytes(2, 48), nil); right[0] >= wrong[0] || right[1] >= wrong[1] {
			t.Errorf("%s: with one audience, a right guess gives %v and a wrong one %v, so this test shows nothing", name, right, wrong)
		}
		if right, wrong := lengths(victim, secret, byFirstLetter), lengths(victim, randomBytes(2, 48), byFirstLetter); right != wrong || right[0] == 0 {
			t.Errorf("[leak] %s: a right guess gives the lengths %v, and a wrong one %v", name, right, wrong)
		}
	}
}

func TestNoDiffRestsOnASessionThatAnEntryInFlightWillExpire(t *testing.T) {
	value := randomBytes(1, 500)
	brief := setOp("a", value)
	brief.TTL = time.Second
	s, c := compressibleStore(brief), new(Compressor)
	c.Compress(s, nil, &Proposal{Round: 1, Settled: true, LogTime: 2 * time.Second})
	_, bases := c.Compress(s, encodeOps(setOp("a", append(value, 'x'))), &Proposal{Round: 2, Settled: true})
	s.Advance(2 * time.Second)
	if !s.HasBases(bases) {
		t.Error("the second entry is void")
	}
}

func TestOnlyKeysWithWritesInFlightLoseTheirDiffs(t *testing.T) {
	s, c, value := compressibleStore(), new(Compressor), randomBytes(1, 100)
	updates := func(from, to int) (writes []byte) {
		for n := from; n < to; n++ {
			writes = append(writes, encodeOps(setOp(fmt.Sprint(n), value))...)
		}
		return writes
	}
	diffs := func(round uint64, from, to int) (n int) {
		_, bases := c.Compress(s, updates(from, to), &Proposal{Round: round, Settled: true})
		for d := newDecoder(bases); d.More(); n++ {
			d.Bytes()
			d.Number()
		}
		return n
	}
	s.Apply(updates(0, 3000))
	diffs(1, 0, 2000) // a tenth of which share a bucket
	if n := diffs(2, 2000, 3000); n < 970 {
		t.Errorf("only %d of 1,000 other keys have diffs", n)
	}
	if n := diffs(3, 0, 3000); n > 0 {
		t.Errorf("[void] %d keys have diffs from values that are about to change", n)
	}
}

// A take changes a pool's value and not its version, so nothing would void an entry whose base it had changed.
func TestNoDiffRestsOnAPool(t *testing.T) {
	definition, _ := DefinePool([]byte("1"), []byte("9"), 0)
	s, c := compressibleStore(Op{Kind: CreatePool, Key: []byte("a"), Value: definition}), &Compressor{Eager: true}
	_, bases := c.Compress(s, encodeOps(setOp("a", definition)), &Proposal{Round: 1, Settled: true})
	if s.Len() != 1 || len(bases) > 0 {
		t.Errorf("with %d pools, the bases are %q", s.Len(), bases)
	}
}
