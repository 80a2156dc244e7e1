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

func FuzzFieldsAreBytesInARow(f *testing.F) {
	whole := AppendBytes(AppendBytes(AppendBytes(AppendBytes(nil, []byte("key")), nil), make([]byte, 128)), make([]byte, 1<<14))
	for _, n := range []int{0, 1, 4, 5, 6, 7, 134, 135, 137, len(whole) - 1, len(whole)} {
		f.Add(whole[:n])
	}
	f.Add([]byte{0x81, 0, 'x', 0})
	f.Fuzz(func(t *testing.T, input []byte) {
		fast, slow := NewReader(input), NewReader(input)
		var fields [4][]byte
		fast.Fields(fields[:])
		for _, got := range fields {
			if want := slow.Bytes(); !bytes.Equal(got, want) || (got == nil) != (want == nil) || cap(got) != len(got) {
				t.Fatalf("got %q, want %q", got, want)
			}
		}
		if fast.failed != slow.failed || len(fast.rest) != len(slow.rest) {
			t.Fatalf("it is left as %+v, want %+v", fast, slow)
		}
	})
}
