package resp

import (
	"fmt"
	"math"
	"testing"

	"pgregory.net/rapid"
)

func TestLinesHaveTheirNumbersInDecimal(t *testing.T) {
	check := func(t interface{ Fatalf(string, ...any) }, n int64) {
		if got, want := string(appendLine([]byte("before"), ':', n)), fmt.Sprintf("before:%d\r\n", n); got != want {
			t.Fatalf("got %q, want %q", got, want)
		}
	}
	for n := range int64(10_000) { // every value of each group of four digits
		check(t, n)
		check(t, -n*1_0001_0001_0001/1000)
		check(t, n*1_0001_0001_0001)
	}
	for power := int64(10); power < math.MaxInt64/10; power *= 10 {
		check(t, power-1)
		check(t, power)
	}
	check(t, math.MinInt64)
	check(t, math.MaxInt64)
	rapid.Check(t, func(t *rapid.T) { check(t, rapid.Int64().Draw(t, "n")) })
}
