package session

import (
	"bytes"
	"encoding/binary"
	"slices"
	"testing"
)

// The decoder's short cuts must agree with reading one varint at a time, on any bytes.
func FuzzDecoderShortCuts(f *testing.F) {
	whole := appendBytes(appendBytes(appendUints(nil, 0, 127, 128, 1<<63), []byte("key")), make([]byte, 128))
	for n := range len(whole) + 1 {
		f.Add(whole[:n])
	}
	f.Add(bytes.Repeat([]byte{0xff}, 2*binary.MaxVarintLen64))
	f.Fuzz(func(t *testing.T, input []byte) {
		fast, slow := decoder{rest: input}, decoder{rest: input}
		got := []uint64{1, 1, 1, 1}
		fast.uints(got)
		if want := []uint64{slow.uint(), slow.uint(), slow.uint(), slow.uint()}; !slices.Equal(got, want) {
			t.Fatalf("got %v, want %v", got, want)
		}
		for range 2 {
			var want []byte
			if n := slow.uint(); n <= uint64(len(slow.rest)) {
				want, slow.rest = slow.rest[:n], slow.rest[n:]
			} else {
				slow.fail()
			}
			got := fast.bytes()
			if !bytes.Equal(got, want) || cap(got) != len(got) || fast.bad != slow.bad || len(fast.rest) != len(slow.rest) {
				t.Fatalf("got %q and %+v, want %q and %+v", got, fast, want, slow)
			}
		}
	})
}
