package session

import (
	"strconv"
	"testing"

	"pgregory.net/rapid"
)

func TestAnIntegerMustBeWrittenAsRedisWould(t *testing.T) {
	check := func(t interface{ Fatalf(string, ...any) }, text string) {
		want, err := strconv.ParseInt(text, 10, 64)
		wantOK := err == nil && strconv.FormatInt(want, 10) == text
		if got, ok := ParseInteger([]byte(text)); ok != wantOK || ok && got != want {
			t.Fatalf("%q gives %d and %v", text, got, ok)
		}
	}
	for _, sign := range []string{"", "-", "+", "--"} {
		for _, digits := range []string{"", "0", "00", "01", "1", "1 ", "1_0", "/", ":",
			"9223372036854775807", "9223372036854775808", "9223372036854775809", "9999999999999999999", "18446744073709551617"} {
			check(t, sign+digits)
		}
	}
	rapid.Check(t, func(t *rapid.T) { check(t, rapid.StringMatching(`-?[0-9]{0,21}[-+ x]?`).Draw(t, "text")) })
}
