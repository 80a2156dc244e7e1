package target

import (
	"math"
	"strings"
	"testing"

	"example.com/muster/client"
)

func TestOnlyASessionsOwnAliasesPass(t *testing.T) {
	for _, life := range []uint64{1, 36, 1 << 60, math.MaxUint64} {
		right := []string{alias(2, "key", life), alias(0, "key", life), alias(1, "key", life)}
		if got, ok := lifeOf(client.Info{Key: "key", Aliases: right}); got != life || !ok {
			t.Errorf("%q gave %d, %v", right, got, ok)
		}
		for name, spoil := range map[string]func(n int) string{
			"another key's":  func(n int) string { return alias(n, "other", life) },
			"two lives":      func(n int) string { return alias(n, "key", life^uint64(n/2)<<1) },
			"one kind twice": func(n int) string { return alias(n%2, "key", life) },
			"a leading zero": func(n int) string { return strings.Replace(right[n], "-", "-0", 1) },
			"another sign":   func(n int) string { return right[n] + "!" },
			"no life":        func(n int) string { return right[n][:strings.IndexByte(right[n], '-')+1] },
			"an overflow":    func(n int) string { return right[n][:strings.IndexByte(right[n], '-')+1] + "3w5e11264sgsh" },
		} {
			if _, ok := lifeOf(client.Info{Key: "key", Aliases: []string{spoil(0), spoil(1), spoil(2)}}); ok {
				t.Errorf("with the life %d, aliases passed that have %s", life, name)
			}
		}
	}
}
