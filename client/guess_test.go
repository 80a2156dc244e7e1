package client

import (
	"fmt"
	"strings"
	"testing"
)

func TestAGuessIsTheKeyThatWasRememberedOrNone(t *testing.T) {
	const count = 50_000
	g, known := new(guesses), 0
	key := func(i int) string { return fmt.Sprint(i, strings.Repeat("k", i%300)) }
	for i := range count {
		g.remember(fmt.Sprint(i), key(i))
	}
	for i := range count {
		guess, has := g.await(&aliasRead{alias: fmt.Sprint(i)})
		if has && guess != key(i) || i == count-1 && !has {
			t.Fatalf("alias %d leads to %q", i, guess)
		} else if has {
			known++
		}
	}
	if known < count/5 || known > count/2 { // the rings hold about a quarter
		t.Errorf("%d of %d are remembered", known, count)
	}
}
