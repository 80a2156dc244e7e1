package bounded

import (
	"errors"
	"strings"
	"testing"
	"testing/iotest"
)

func TestOneByteTooManyIsAnErrorAndNoEnd(t *testing.T) {
	for length := range 6 {
		text := strings.Repeat("x", length)
		got, err := ReadAtMost(iotest.DataErrReader(strings.NewReader(text)), 3)
		if errors.Is(err, ErrTooLong) != (length > 3) || string(got) != text[:min(length, 3)] {
			t.Errorf("%d bytes are read as %q: %v", length, got, err)
		}
	}
}

func TestAListOfAnyLengthIsVisitedAndOneThatIsCutShortFails(t *testing.T) {
	long := "[" + strings.Repeat(`"element",`, 9999) + `"last"]`
	for text, want := range map[string]int{
		long: 10000, "null": 0, "[]": 0,
		long[:len(long)-1]: -1, long[:len(long)/2]: -1, "": -1, "{}": -1, `["` + strings.Repeat("x", 5000) + `"]`: -1,
	} {
		visited := 0
		if EachOfList(strings.NewReader(text), 1000, func(string) error { visited++; return nil }) != nil {
			visited = -1
		}
		if visited != want {
			t.Errorf("%.20q, of %d bytes, gives %d, and should give %d", text, len(text), visited, want)
		}
	}
}

func TestAListWithTooManyEntriesIsNotDecoded(t *testing.T) {
	var list []struct{ N int }
	if err := DecodeList([]byte(`[{},{},{}]`), 2, &list); !errors.Is(err, ErrTooLong) || list != nil {
		t.Errorf("it gives %v: %v", list, err)
	}
	if err := DecodeList([]byte(`[{},{"N":7}]`), 2, &list); err != nil || len(list) != 2 || list[1].N != 7 {
		t.Errorf("it gives %v: %v", list, err)
	}
}
