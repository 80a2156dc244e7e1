package target

import (
	"math"
	"strings"
	"testing"
)

func TestOnlyASessionsOwnAliasesPass(t *testing.T) {
	const key, other = 1 << 63, 1<<63 + 1 // their hashes
	for _, life := range []uint64{1, 36, 1 << 60, math.MaxUint64} {
		right := []string{alias(2, key, life), alias(0, key, life), alias(1, key, life)}
		if got, ok := lifeOf(key, right); got != life || !ok {
			t.Errorf("%q gave %d, %v", right, got, ok)
		}
		for name, spoil := range map[string]func(n int) string{
			"another key's":  func(n int) string { return alias(n, other, life) },
			"two lives":      func(n int) string { return alias(n, key, life^uint64(n/2)<<1) },
			"one kind twice": func(n int) string { return alias(n%2, key, life) },
			"a leading zero": func(n int) string { return strings.Replace(right[n], "-", "-0", 1) },
			"another sign":   func(n int) string { return right[n] + "!" },
			"no life":        func(n int) string { return right[n][:strings.IndexByte(right[n], '-')+1] },
			"an overflow":    func(n int) string { return right[n][:strings.IndexByte(right[n], '-')+1] + "3w5e11264sgsh" },
		} {
			if _, ok := lifeOf(key, []string{spoil(0), spoil(1), spoil(2)}); ok {
				t.Errorf("with the life %d, aliases passed that have %s", life, name)
			}
		}
	}
}

func TestOnlyAnOwnersOwnNamePasses(t *testing.T) {
	for name, want := range map[string]int{"amf-0": 0, "amf-63": 63, "amf-64": 64, "amf-07": 64, "smf-7": 64, "amf-": 64, "": 64, "amf-65537": 64} {
		if got := ownerNamed(name); int(got) != want {
			t.Errorf("%q gave %d", name, got)
		}
	}
}
