package client

import (
	"bytes"
	"strconv"
	"testing"
)

func FuzzDiff(f *testing.F) {
	long := bytes.Repeat([]byte("0123456789012345678901234567890123456789!"), 200)
	for _, pair := range [][2]string{{"", ""}, {"", "a"}, {"aaa", "aa"}, {"abc", "axxc"}, {"abc", "abc"}, {"abc", ""}, {"xbc", "abc"}} {
		f.Add([]byte(pair[0]), []byte(pair[1]))
	}
	f.Add(long, bytes.ReplaceAll(long, []byte("!"), []byte("?")))
	f.Fuzz(func(t *testing.T, from, to []byte) {
		w := newWrite(new(command), "", []Option{Diff(from, to)})
		var got []byte
		done := 0
		for words := (fields{w.command.body, new(error)}); words.more(); {
			words.text()
			offset, _ := strconv.Atoi(words.text())
			length, _ := strconv.Atoi(words.text())
			got, done = append(append(got, from[done:offset]...), words.bytes()...), offset+length
		}
		if got = append(got, from[done:]...); !bytes.Equal(got, to) || w.command.words > 512 {
			t.Errorf("%d words make %q of %q, and not %q", w.command.words, got, from, to)
		}
	})
}
