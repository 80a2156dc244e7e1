package voter

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

	"example.com/muster/internal/protocol/orders"
)

func orderSalvaging(name string, pieces int) *orders.Order {
	return &orders.Order{Kind: orders.Recover, Grant: &orders.Grant{Salvage: &orders.Salvage{Name: name, Pieces: pieces}}}
}

// Commands send their pieces in turn, with repeats. Some have the same pieces, or the same first few.
func TestAnOrderGetsExactlyThePiecesOfItsOwnCommandOrNone(t *testing.T) {
	const commands, length = 4, 3
	for seed := range uint64(2000) {
		rng, allAlike := rand.New(rand.NewPCG(seed, 0)), seed%4 == 0
		var (
			s         salvaged
			own       [commands][][]byte
			sent      [commands]int
			got, want [][][]byte
		)
		for c := range own {
			for i := range length {
				own[c] = append(own[c], fmt.Append(nil, i, allAlike || rng.IntN(4) > 0))
			}
		}
		for range 40 {
			c := rng.IntN(commands)
			index := min(max(sent[c]-rng.IntN(2), 0), length-1)
			if err := s.add(fmt.Sprint(c), index, own[c][index]); err == nil {
				sent[c] = max(sent[c], index+1)
			} else if allAlike {
				t.Fatalf("seed %d: a repeat of the same command is refused: %v", seed, err)
			}
			for c := range own {
				if pieces, err := s.piecesFor(orderSalvaging(fmt.Sprint(c), length)); err == nil {
					got, want = append(got, pieces), append(want, own[c])
				} else if allAlike && sent[c] == length {
					t.Fatalf("seed %d: a repeat of the same command has undone another", seed)
				}
			}
		}
		if !reflect.DeepEqual(got, want) || len(s.pieces) > length {
			t.Fatalf("seed %d: orders got %q, want %q, and %d pieces are kept", seed, got, want, len(s.pieces))
		}
	}
}
