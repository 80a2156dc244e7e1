package compress

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func noise(seed uint64, n int) []byte {
	b := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(b)
	return b
}

func document(seed uint64, fields int) (text []byte) {
	r := rand.New(rand.NewPCG(seed, 0))
	for i := range fields {
		text = fmt.Appendf(text, `"the field called %d":"%x",`, i, r.Uint64()>>r.IntN(40))
	}
	return text
}

func TestDecodingGivesBackTheText(t *testing.T) {
	var e Encoder
	var d Decoder
	rapid.Check(t, func(t *rapid.T) {
		var text []byte
		var spans []Span
		for range rapid.IntRange(0, 6).Draw(t, "parts") {
			from, seed, n := len(text), rapid.Uint64().Draw(t, "seed"), rapid.IntRange(0, 300).Draw(t, "n")
			text = append(text, [][]byte{noise(seed, n), document(seed, n), make([]byte, n)}[seed%3]...)
			if window := rapid.IntRange(-1, 3).Draw(t, "window"); window >= 0 {
				spans = append(spans, Span{from, len(text), 5 * window})
			}
		}
		e.Effort, e.PacksDigits = Effort(rapid.IntRange(0, 2).Draw(t, "effort")), rapid.Bool().Draw(t, "packs digits")
		compressed := e.Append(nil, text, spans)
		if got, err := d.Decode(compressed, len(text)); err != nil || !bytes.Equal(got, text) {
			t.Fatalf("got %q, %v", got, err)
		}
		if _, err := d.Decode(compressed, len(text)-1); err == nil {
			t.Fatal("a text is longer than its limit")
		}
		if _, err := d.Decode(compressed[:len(compressed)-1], len(text)); err == nil {
			t.Fatal("a text that is cut short was taken")
		}
	})
}

func TestAGuessAtAnotherWindowDoesNotChangeTheLength(t *testing.T) {
	secret := noise(1, 64)
	length := func(guess []byte, window int) int {
		padding := make([]byte, 100)
		text := slices.Concat(secret, padding, guess, padding)
		return len(new(Encoder).Append(nil, text, []Span{{0, 164, 0}, {164, len(text), window}}))
	}
	if right, wrong := length(secret, 0), length(noise(2, 64), 0); right >= wrong {
		t.Fatalf("in one window, a right guess takes %d bytes and a wrong one %d, so this test shows nothing", right, wrong)
	}
	if right, wrong := length(secret, 1), length(noise(2, 64), 1); right != wrong {
		t.Fatalf("a right guess takes %d bytes, and a wrong one %d", right, wrong)
	}
}

func checkDiff(t interface{ Fatalf(string, ...any) }, old, value []byte) (length int) {
	diff, ok := AppendDiff(nil, old, value, 2*len(value)+16)
	size, wellFormed := SizeAfter(diff)
	got, fits := AppendPatched(nil, old, diff)
	if !ok || !wellFormed || !fits || size != len(value) || !bytes.Equal(got, value) {
		t.Fatalf("the diff %q makes %q of %d bytes: %v, %v, %v", diff, got, size, ok, wellFormed, fits)
	}
	return len(diff)
}

func TestADiffMakesTheValue(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		old := document(rapid.Uint64().Draw(t, "seed"), rapid.IntRange(0, 60).Draw(t, "fields"))
		value := slices.Clone(old)
		for range rapid.IntRange(0, 8).Draw(t, "edits") {
			from := rapid.IntRange(0, len(value)).Draw(t, "from")
			to := rapid.IntRange(from, min(from+200, len(value))).Draw(t, "to")
			value = slices.Replace(value, from, to, rapid.SliceOfN(rapid.Byte(), 0, 100).Draw(t, "new")...)
		}
		checkDiff(t, old, value)
	})
}

func TestADiffIsAboutAsLongAsTheChange(t *testing.T) {
	old := noise(1, 4000)
	for name, c := range map[string]struct {
		value []byte
		most  int
	}{
		"nothing":          {old, 4},
		"a field":          {slices.Concat(old[:900], noise(2, 20), old[920:]), 32},
		"a field's length": {slices.Concat(old[:900], noise(2, 20), old[915:]), 32},
		"a new part":       {slices.Concat(old[:900], noise(2, 300), old[900:]), 316},
		"a part removed":   {slices.Concat(old[:900], old[1500:]), 16},
	} {
		if length := checkDiff(t, old, c.value); length > c.most {
			t.Errorf("%s: the diff has %d bytes", name, length)
		}
	}
	if _, ok := AppendDiff(nil, old, noise(2, 4000), 2000); ok {
		t.Error("values with nothing in common have a short diff")
	}
}

func FuzzDecode(f *testing.F) {
	text := document(1, 100)
	f.Add((&Encoder{Effort: Thorough}).Append(nil, text, []Span{{0, len(text), 0}}))
	f.Add((&Encoder{PacksDigits: true}).Append(nil, text, []Span{{0, 30, 0}, {30, 700, 1}}))
	f.Add(new(Encoder).Append(nil, text, []Span{{10, 500, 0}, {600, 900, 1}, {900, 1200, 0}}))
	diff, _ := AppendDiff(nil, text, document(2, 100), len(text))
	f.Add(diff)
	f.Fuzz(func(t *testing.T, input []byte) {
		const limit = 8 << 10
		if got, _ := new(Decoder).Decode(input, limit); len(got) > limit {
			t.Fatalf("a text has %d bytes", len(got))
		}
		if size, ok := SizeAfter(input); ok {
			if got, ok := AppendPatched(nil, text, input); ok && len(got) != size {
				t.Fatalf("a diff makes %d bytes, not %d", len(got), size)
			}
		}
	})
}
