package oracle

import (
	"bytes"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"testing"

	"example.com/muster/internal/lab/golden"
)

const someStamp = 1799e15

// Figures from different builds are comparable only while the values stay the same. Do not update this file.
func TestValuesAreFrozen(t *testing.T) {
	var text []byte
	show := func(what string, value []byte) { text = fmt.Appendf(text, "%s\n%s\n\n", what, value) }
	for i := range uint64(4) {
		show("a write of one key", AppendContext(nil, 1, someStamp+i, 1024))
	}
	show("another key", AppendContext(nil, 2, someStamp, 1024))
	show("the smallest", AppendContext(nil, 3, someStamp, MinContextSize))
	show("one of 3 KiB", AppendContext(nil, 4, someStamp, 3072))
	for _, appendValue := range []func([]byte, uint64, uint64, int) []byte{AppendValue, AppendContext} {
		var all []byte
		for i := range uint64(1000) {
			all = appendValue(all, i%300, someStamp+i, VariedSize(i%300, 2048))
		}
		text = fmt.Appendf(text, "%d bytes, with the SHA-256 %x\n", len(all), sha256.Sum256(all))
	}
	golden.Check(t, "values", string(text))
}

func TestContextsAreJSONOfAboutTheirSize(t *testing.T) {
	for _, size := range []int{MinContextSize, 1024, 2048, 32 << 10, 512 << 10} {
		count, total := uint64(1+(1<<20)/size), 0
		for i := range count {
			v := AppendContext([]byte("x"), i, someStamp+i, size)[1:]
			if total += len(v); !json.Valid(v) || !Intact(v, i) || StampOf(v) != someStamp+i {
				t.Fatalf("size %d: %s", size, v)
			}
		}
		if mean := float64(total) / float64(count); math.Abs(mean/float64(size)-1) > 0.07 {
			t.Errorf("contexts of %d bytes have %.0f", size, mean)
		}
	}
}

func TestAnyDamageToAContextIsNoticed(t *testing.T) {
	v := AppendContext(nil, 7, someStamp, 2048)
	for i := range v {
		for bit := range 8 {
			damaged := bytes.Clone(v)
			if damaged[i] ^= 1 << bit; Intact(damaged, 7) {
				t.Fatalf("bit %d of byte %d was flipped unnoticed", bit, i)
			}
		}
		if Intact(v[:i], 7) {
			t.Fatalf("it was cut at byte %d unnoticed", i)
		}
	}
	later := AppendContext(nil, 7, someStamp+1, 2048)
	if Intact(v, 8) || Intact(append(v, ' '), 7) || Intact(slices.Concat(later[:contextHead], v[contextHead:]), 7) {
		t.Fatal("a context passed under another key, with more after it, or under a later stamp")
	}
}

func TestVariedSizesSpanTheirRange(t *testing.T) {
	var sizes []int
	for identity := range uint64(10000) {
		sizes = append(sizes, VariedSize(identity, 2048))
	}
	slices.Sort(sizes)
	if median := sizes[5000]; sizes[0] != 512 || median < 1950 || median > 2150 || sizes[9999] != 32<<10 {
		t.Errorf("sizes go from %d through %d to %d", sizes[0], median, sizes[9999])
	}
}

func BenchmarkValues(b *testing.B) {
	for name, appendValue := range map[string]func([]byte, uint64, uint64, int) []byte{"noise": AppendValue, "json": AppendContext} {
		b.Run(name+" is made and checked", func(b *testing.B) {
			var v []byte
			for i := uint64(0); b.Loop(); i++ {
				if v = appendValue(v[:0], i, someStamp+i, 1024); !Intact(v, i) {
					b.Fatal(v)
				}
			}
		})
	}
}
