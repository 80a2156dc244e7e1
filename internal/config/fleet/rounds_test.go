package fleet

import (
	"fmt"
	"slices"
	"testing"
)

func TestARoundMovesOneSlotOfAGroupAndKeepsTheirOrder(t *testing.T) {
	var moves []Relocation
	for group := range arrivalsPerRound + 1 {
		for slot, to := range []string{"new", fmt.Sprint("other-", group)} {
			moves = append(moves, Relocation{Voter: Voter{group, slot}, To: to})
		}
	}
	rounds := must(placedOn(arrivalsPerRound+1, zonedHosts(5, 0), 5).Rounds(moves))
	second := func(m Relocation) bool { return m.Slot == 1 }
	if len(rounds[0]) != arrivalsPerRound || slices.ContainsFunc(rounds[0], second) || len(slices.Concat(rounds...)) != len(moves) {
		t.Errorf("the rounds are %v", rounds)
	}
}
