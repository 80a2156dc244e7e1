package writeid

import (
	"encoding/json"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAUnionOfSetsCoversBothAndIsNotChangedByEither(t *testing.T) {
	for seed := range uint64(500) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var parts [2]Set
		births := make([]Birth, rng.IntN(80))
		for i := range births {
			births[i] = Birth(rng.Int64N(1e7))
			parts[rng.IntN(2)].Add(Span{births[i], births[i] + Birth(rng.IntN(1e5))})
		}
		union := parts[0]
		union.Include(&parts[1])
		if slices.ContainsFunc(births, func(b Birth) bool { return !union.Spans().Has(b) }) {
			t.Fatalf("seed %d: the union lacks a birth", seed)
		}
		for _, part := range parts {
			again := union
			again.Include(&part)
			part.Include(&union)
			if again != union || part != union {
				t.Fatalf("seed %d: a part has changed the union", seed)
			}
		}
		var decoded Set
		text, _ := json.Marshal(union)
		if err := json.Unmarshal(text, &decoded); err != nil || decoded != union {
			t.Fatalf("seed %d: %s does not survive JSON: %v", seed, text, err)
		}
	}
}

func BenchmarkSet(b *testing.B) {
	var full Set
	for i := range Birth(MaxSpans) {
		full.Add(Span{i * 1e6, i * 1e6})
	}
	later := full
	later.spans[MaxSpans-1].Last++
	b.Run("add", func(b *testing.B) {
		for b.Loop() {
			later.Add(full.spans[MaxSpans-1])
		}
	})
	b.Run("include", func(b *testing.B) {
		for b.Loop() {
			s := full
			s.Include(&later)
		}
	})
}
