package replies

import (
	"strconv"
	"testing"
)

var whole = []string{
	"+OK\r\n", "-ERR no\r\n", ":-1\r\n", "$-1\r\n", "*-1\r\n", "*0\r\n", "$4\r\n\r\n*9\r\n", "*2\r\n*1\r\n:7\r\n$0\r\n\r\n",
	"_\r\n", "=5\r\ntxt:a\r\n", "%1\r\n$1\r\nk\r\n~2\r\n_\r\n:1\r\n",
}

func TestAScannerTakesEachReplyAtItsLastByte(t *testing.T) {
	var s Scanner
	for _, reply := range whole {
		for cut := range len(reply) {
			if n, err := s.Length([]byte(reply[:cut])); n != 0 || err != nil {
				t.Errorf("%q gave %d, %v", reply[:cut], n, err)
			}
		}
		if n, err := s.Length([]byte(reply + "*2")); n != len(reply) || err != nil {
			t.Errorf("%q gave %d, %v", reply, n, err)
		}
	}
}

func FuzzWhereInputIsCutMakesNoDifference(f *testing.F) {
	for _, reply := range whole {
		f.Add([]byte(reply), uint(len(reply)/2))
	}
	f.Fuzz(func(t *testing.T, input []byte, cut uint) {
		var s Scanner
		got, err := s.Length(input[:cut%uint(len(input)+1)])
		if got == 0 && err == nil {
			got, err = s.Length(input)
		}
		if want, wantErr := Length(input); got != want || err != wantErr {
			t.Errorf("got %d, %v, want %d, %v", got, err, want, wantErr)
		}
	})
}

func TestANumberOfAnyLengthIsReadAndAnyOtherByteInItIsRefused(t *testing.T) {
	for _, digits := range []string{"9223372036854775807", "1000000000000000009", "999999999999999999"} {
		for length := 1; length <= len(digits); length++ {
			for _, rest := range []string{"", ":12345678901234567\r\n"} {
				line := []byte(":" + digits[:length] + "\r\n" + rest)
				want, _ := strconv.ParseInt(digits[:length], 10, 64)
				if _, n, got := Header(line); n != want || got != length+3 {
					t.Errorf("%q gave %d and the length %d", line, n, got)
				}
				for b := range 256 {
					line[length] = byte(b)
					if _, _, got := Header(line); got != -1 && (b < '0' || b > '9') && (b != '-' || length > 1) {
						t.Errorf("%q gave the length %d", line, got)
					}
				}
			}
		}
	}
}
