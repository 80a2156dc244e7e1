package binfmt

import (
	"math"
	"testing"
)

func TestAReaderAcceptsWhatWasWrittenAndNoOtherLengthOfIt(t *testing.T) {
	whole := append(AppendBytes(AppendNumbers(nil, math.MaxUint64, 300), []byte("value")), 7, 1, 0, 0, 0)
	longer := append(whole, 0)
	for size := range len(longer) + 1 {
		r := NewReader(longer[:size])
		got := [...]any{r.Number(), r.Int(300), string(r.Bytes()), r.Byte(), r.Uint32()}
		same := got == [...]any{uint64(math.MaxUint64), 300, "value", byte(7), uint32(1)}
		if same != (size >= len(whole)) || r.Failed() != (size < len(whole)) || r.Complete() != (size == len(whole)) {
			t.Errorf("%d bytes of %d: read %v, failed %v, complete %v", size, len(whole), got, r.Failed(), r.Complete())
		}
	}
}

func TestANumberThatIsTooLargeFailsTheReader(t *testing.T) {
	input := AppendNumbers(nil, math.MaxUint64, 1)
	if r := NewReader(input); r.Int(5) != 0 || !r.Failed() || r.Number() != 0 {
		t.Error("it passed for an int")
	}
	if r := NewReader(input); r.Bytes() != nil || !r.Failed() || r.More() {
		t.Error("it passed for a length")
	}
}
