package compress

import (
	"bytes"
	"encoding/base64"
	"fmt"
	"regexp"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"example.com/muster/internal/store/binfmt"
)

func whole(text []byte) []Span { return []Span{{To: len(text)}} }

var runOfDigits = regexp.MustCompile(`[0-9a-f]{4,}`)

// checkPacking also compares the digits that are taken out with those that a regular expression finds.
func checkPacking(t interface{ Fatalf(string, ...any) }, e *Encoder, d *Decoder, text []byte) {
	if got, err := d.Decode(e.Append(nil, text, whole(text)), len(text)); err != nil || !bytes.Equal(got, text) {
		t.Fatalf("%q came back as %q, %v", text, got, err)
	}
	if p := &e.packer; p.pack(text) {
		want := bytes.Join(runOfDigits.FindAll(text, -1), nil)
		if got := double(nil, p.digits); len(got) > len(want)+1 || !bytes.HasPrefix(got, want) {
			t.Fatalf("the digits of %q are not %q", text, got)
		}
	}
}

func TestPackingKeepsRunsOfEveryLengthAndTheirNeighbours(t *testing.T) {
	e, d := &Encoder{PacksDigits: true}, new(Decoder)
	length := rapid.OneOf(rapid.IntRange(0, 9), rapid.IntRange(0, 70), rapid.IntRange(250, 260), rapid.IntRange(505, 515))
	rapid.Check(t, func(t *rapid.T) {
		var text []byte
		for range rapid.IntRange(0, 12).Draw(t, "parts") {
			alphabet := rapid.SampledFrom([]string{"0123456789abcdef", "/:`gAF\x00\xb0\xe1\xff"}).Draw(t, "alphabet")
			for _, b := range noise(rapid.Uint64().Draw(t, "seed"), length.Draw(t, "length")) {
				text = append(text, alphabet[int(b)%len(alphabet)])
			}
		}
		checkPacking(t, e, d, text)
	})
}

func TestPackingLeavesNoiseAloneAndKeepsRepeatsOfDigits(t *testing.T) {
	length := func(text []byte, packs bool) int {
		return len((&Encoder{Effort: ForEntries, PacksDigits: packs}).Append(nil, text, whole(text)))
	}
	if text := noise(1, 5000); length(text, true) != length(text, false) {
		t.Error("noise was packed")
	}
	if n := length(bytes.Repeat(fmt.Appendf(nil, "%x,", noise(1, 50))[1:], 100), true); n > 200 {
		t.Errorf("a repeated number takes %d bytes", n)
	}
	if n := length(fmt.Appendf(nil, "%x", noise(1, 500)), true); n > 540 {
		t.Errorf("500 bytes in hexadecimal take %d", n)
	}
	if n := length(base64.StdEncoding.AppendEncode(fmt.Appendf(nil, "%x", noise(1, 1000)), noise(2, 6000)), true); n > 7300 {
		t.Errorf("7,000 bytes, of which most are in base 64, take %d", n)
	}
}

func packedText(size int, pieces, digits []byte) []byte {
	var e Encoder
	window := e.appendBlock(e.appendBlock(binfmt.AppendNumbers([]byte{1}, packedMark, uint64(size)), pieces), digits)
	return binfmt.AppendNumbers(window, 0, 0, uint64(size), 0)
}

func TestMalformedPiecesAreRefused(t *testing.T) {
	pieces, digits := []byte{1, 'x', 6}, []byte{0x21, 0x43, 0xfa}
	if got, err := new(Decoder).Decode(packedText(7, pieces, digits), 7); string(got) != "x1234af" {
		t.Fatalf("got %q, %v", got, err)
	}
	for name, text := range map[string][]byte{
		"too few digits":          packedText(7, pieces, digits[:2]),
		"more digits than fit":    packedText(7, pieces, slices.Concat(digits, digits)),
		"a text that is longer":   packedText(6, pieces, digits),
		"a text that is shorter":  packedText(8, pieces, digits),
		"a piece with no end":     packedText(7, pieces[:2], digits),
		"plain bytes cut short":   packedText(7, []byte{7, 'x'}, digits),
		"pieces that add nothing": packedText(7, append(make([]byte, 100), pieces...), digits),
		"beyond the limit":        packedText(200, []byte{0, 200}, make([]byte, 100)),
	} {
		if got, err := new(Decoder).Decode(text, 100); err == nil {
			t.Errorf("%s: got %q", name, got)
		}
	}
}

func FuzzPacking(f *testing.F) {
	f.Add(document(1, 20), []byte{0x21, 0x43, 0xfa}, uint16(7))
	f.Add([]byte{1, 'x', 6}, []byte{0x21, 0x43, 0xfa}, uint16(7))
	f.Fuzz(func(t *testing.T, text, digits []byte, size uint16) {
		checkPacking(t, &Encoder{PacksDigits: true}, new(Decoder), text)
		if got, err := new(Decoder).Decode(packedText(int(size), text, digits), MaxText); err == nil && len(got) != int(size) {
			t.Fatalf("a text has %d bytes, not %d", len(got), size)
		}
	})
}
