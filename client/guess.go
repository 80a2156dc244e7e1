package client

import (
	"bytes"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

// guesses remembers which keys aliases have lately led to, or a leader has said that they will. Each
// alias has one place, and displaces whatever is there, so the memory is bounded and no lock is needed.
type guesses [1 << 16]atomic.Pointer[guess]

// A guess has either a key, or a channel with room for one on which a look-up waits.
type guess struct {
	alias, key string
	wanted     chan<- string
}

func (g *guesses) place(alias string) *atomic.Pointer[guess] {
	return &g[xxh3.HashString(alias)%uint64(len(g))]
}

func (g *guesses) remember(alias, key string) {
	last := g.place(alias).Swap(&guess{alias: alias, key: key})
	if last != nil && last.alias == alias && last.wanted != nil {
		last.wanted <- key
	}
}

// await returns a channel that gives a guess now, or later, or never.
func (g *guesses) await(alias string) <-chan string {
	guessed, place := make(chan string, 1), g.place(alias)
	if last := place.Load(); last != nil && last.alias == alias && last.wanted == nil {
		guessed <- last.key
	} else {
		place.Store(&guess{alias: alias, wanted: guessed})
	}
	return guessed
}

// guessPrefix begins a leader's guess at its answer to an ALIAS.GET. It comes between two replies, and is none itself.
var guessPrefix = []byte("*3\r\n+GUESS\r\n")

// take reports whether what has arrived is such a guess, and remembers it if so.
func (g *guesses) take(arrived []byte) bool {
	rest, isGuess := bytes.CutPrefix(arrived, guessPrefix)
	if isGuess {
		var err error
		f := fields{rest, &err}
		if alias, key := f.text(), f.text(); err == nil {
			g.remember(alias, key)
		}
	}
	return isGuess
}
