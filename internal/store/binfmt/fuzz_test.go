package binfmt

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
)

// A reader's short cuts must agree with reading one varint at a time, on any bytes.
func FuzzReaderShortCuts(f *testing.F) {
	whole := AppendBytes(AppendBytes(AppendNumbers(nil, 0, 127, 128, 1<<63), []byte("key")), make([]byte, 128))
	for n := range len(whole) + 1 {
		f.Add(whole[:n])
	}
	f.Add(bytes.Repeat([]byte{0xff}, 2*binary.MaxVarintLen64))
	f.Fuzz(func(t *testing.T, input []byte) {
		fast, slow := NewReader(input), NewReader(input)
		got := []uint64{1, 1, 1, 1}
		fast.Numbers(got)
		if want := []uint64{slow.Number(), slow.Number(), slow.Number(), slow.Number()}; !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
		for range 2 {
			var want []byte
			if n := slow.Number(); n <= uint64(len(slow.rest)) {
				want, slow.rest = slow.rest[:n], slow.rest[n:]
			} else {
				slow.Require(false)
			}
			got := fast.Bytes()
			if !bytes.Equal(got, want) || cap(got) != len(got) || fast.failed != slow.failed || len(fast.rest) != len(slow.rest) {
				t.Fatalf("got %q and %+v, want %q and %+v", got, fast, want, slow)
			}
		}
	})
}
