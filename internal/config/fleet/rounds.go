package fleet

import (
	"cmp"
	"fmt"
	"slices"

	"example.com/muster/internal/store/witness"
)

// arrivalsPerRound bounds the processes that a host starts at once, and the time that superseded ones linger.
const arrivalsPerRound = 4

// Rounds divides a plan into rounds, each of which has at most one move of a group. It keeps the order of a group's moves.
//
// A round's moves end in any order, and a command may be stopped between any two. So a move waits for a later round while it
// would leave some group less safe than both before the plan and after it. If no move can go first, one goes
// all the same, and the error says what that risks.
func (c *Config) Rounds(moves []Relocation) (rounds [][]Relocation, unsafe error) {
	begun, ended := c.onPaper(), c.onPaper()
	r := rehearsal{first: begun.Placement(), last: c.onPaper(moves...).Placement()}
	for len(moves) > 0 {
		var round, rest []Relocation
		seen, arrivals := map[int]bool{}, map[string]int{}
		// A group is at risk by its own layout and that of one witness, so these two trials cover every order.
		riskOf := func(m Relocation) Risk { return cmp.Or(r.try(begun, m), r.try(ended, m)) }
		for _, m := range moves {
			if seen[m.Group] || arrivals[m.To] == arrivalsPerRound || riskOf(m).Kind != 0 {
				rest = append(rest, m)
			} else {
				round = append(round, m)
				arrivals[m.To]++
				ended.pencilIn(m)
			}
			seen[m.Group] = true
		}
		if len(round) == 0 {
			m, risk := rest[0], riskOf(rest[0])
			unsafe = cmp.Or(unsafe, fmt.Errorf("once %v had moved to %s, %v", m.Voter, m.To, risk))
			round, rest = rest[:1], rest[1:]
			ended.pencilIn(m)
		}
		begun.pencilIn(round...)
		rounds, moves = append(rounds, round), rest
	}
	return rounds, unsafe
}

// onPaper returns a copy in which every site has returned, and some moves have been made. Only its hosts mean anything.
func (c *Config) onPaper(moves ...Relocation) *Config {
	paper := c.WithSites(nil).clone()
	clear(paper.SecondHomes)
	paper.pencilIn(moves...)
	return paper
}

func (c *Config) pencilIn(moves ...Relocation) {
	for _, m := range moves {
		c.row(m.Group)[m.Slot] = JoinAddr(m.To, DefaultBasePort)
	}
}

// A rehearsal has the placements before and after a plan.
type rehearsal struct{ first, last Placement }

// try returns a risk that one more move would add to those of the present placement, and of both ends of the plan. It undoes the move.
func (r rehearsal) try(paper *Config, m Relocation) Risk {
	groups := []int{m.Group}
	if w, isWitness := witness.Of(m.Group); isWitness {
		for group := range paper.Groups {
			if slices.Contains(paper.WitnessesOf(group), w) {
				groups = append(groups, group)
			}
		}
	}
	now, home := paper.placementOf(groups), paper.row(m.Group)[m.Slot]
	paper.pencilIn(m)
	then := paper.placementOf(groups)
	paper.row(m.Group)[m.Slot] = home
	for _, group := range groups {
		if risk := now.AddedRisk(then, group); risk.Kind != 0 && r.first.AddedRisk(then, group).Kind != 0 && r.last.AddedRisk(then, group).Kind != 0 {
			return risk
		}
	}
	return Risk{}
}
