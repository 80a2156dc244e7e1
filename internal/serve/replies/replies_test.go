package replies

import "testing"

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
