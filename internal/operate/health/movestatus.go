package health

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/operate/owners"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
)

// stuckAfter is how many seconds a move may be frozen before that is a problem.
const stuckAfter = 3

// A Move is one that is not known to have finished.
type Move struct {
	// What names its hash slots and groups.
	What   string `json:"what"`
	Source int    `json:"source"`
	Target int    `json:"target"`
	// Stage is "frozen" while nobody serves the hash slots, and "held" while the target does and the source
	// still has the parcel. It is "ordered" if its source is not serving.
	Stage   keyspace.Stage `json:"stage"`
	Seconds float64        `json:"seconds,omitzero"`
	Reason  string         `json:"reason,omitzero"`
}

// takeCensus returns nil unless every witness has been looked at.
func takeCensus(ctx context.Context, c *admin.Client, witnesses []*admin.Group) *owners.Census {
	if len(witnesses) == 0 || len(witnesses) < len(c.Config.WitnessVoters) {
		return nil
	}
	const attempts = 3 // a move may pass between two witnesses' answers
	census := c.CensusAt(ctx, witnesses)
	for i := 1; i < attempts && len(census.Disputed) > 0; i++ {
		census = c.CensusAt(ctx, witnesses)
	}
	return census
}

const ordered, held keyspace.Stage = "ordered", "held"

// frozenMoves returns the moves for which the groups' leaders still have a parcel.
func frozenMoves(groups []*admin.Group) (moves []voter.MoveStatus) {
	for _, g := range groups {
		if g.Leader() == nil {
			continue
		}
		for _, s := range g.Leader().Status.Moves {
			if s.Stage != keyspace.Frozen {
				continue
			}
			if s.Held {
				s.Stage = held
			}
			moves = append(moves, s)
		}
	}
	return moves
}

// addMoves adds to a report the moves that its groups or their records know of, and their problems.
func addMoves(c *admin.Client, r *Report, census *owners.Census) {
	var seen []keyspace.Move
	add := func(s voter.MoveStatus) {
		if m := s.Move; !slices.ContainsFunc(seen, func(other keyspace.Move) bool { return other.Equal(&m) }) {
			seen = append(seen, m)
			r.Moves = append(r.Moves, Move{m.String(), m.Source, m.Target, s.Stage, s.Seconds, s.Reason})
		}
	}
	for _, s := range frozenMoves(r.Groups) {
		add(s)
	}
	for _, m := range r.Moves {
		switch {
		case m.Stage == held && m.Seconds > stuckAfter:
			r.Problems = append(r.Problems, heldProblem(c, m))
		case m.Stage != held && (m.Seconds > stuckAfter || m.Reason != ""):
			r.Problems = append(r.Problems, stuckProblem(c, m))
		}
	}

	if census == nil {
		return
	}
	for _, m := range census.Frozen {
		if !slices.ContainsFunc(r.Groups, func(g *admin.Group) bool { return g.Number == m.Source && g.Leader() != nil }) {
			add(voter.MoveStatus{Move: m, Stage: ordered})
		}
	}
	r.Goal = census.Goal()
	if r.Goal != 0 {
		r.ToMove = (&moves.Plan{Transfers: census.Map.BalanceWithin(r.Goal, c.Config.HomeRanges())}).HashSlots()
	}
	if r.Goal != 0 && !c.Config.Locked() {
		r.Problems = append(r.Problems, interruptedProblem(c, r.Goal))
	}
}

func interruptedProblem(c *admin.Client, goal int) admin.Problem {
	return admin.Problem{
		Group: admin.WholeFleet, Health: admin.Degraded,
		What:   fmt.Sprintf("A resize to %s was interrupted, unless another operator is running it", admin.Count(goal, "group")),
		Advice: "The fleet serves meanwhile. To go on:", Command: c.Command("resize", "--groups %d", goal),
	}
}

// moves fails if the witnesses' records give a hash slot to two groups.
func (in *inspection) moves() (Result, []admin.Problem) {
	if in.census == nil || len(in.census.Disputed) == 0 || len(in.census.Silent) > 0 {
		return notMade, nil
	}
	return Failed, []admin.Problem{{
		Group: admin.WholeFleet, Health: admin.Unavailable, What: "A group has been rolled back past a move, together with its witnesses",
		Evidence: []string{in.census.Check().Error()},
		Advice: "Stop that group, and put its witnesses' latest disks back. If those are lost, " +
			"recover its witnesses with --forget-records, and then the group.",
	}}
}

func retiredProblem(c *admin.Client, g *admin.Group) admin.Problem {
	return admin.Problem{
		Group: g.Number, Health: g.Health, What: "a resize has emptied it and closed its records, and fleet.toml has it in service",
		Advice: "Finish that resize. Or, to use the group again:", Command: c.Command("resize", "--groups %d", c.Config.Groups),
	}.OrMany("groups are waiting for a resize")
}

func stuckProblem(c *admin.Client, m Move) admin.Problem {
	p := admin.Problem{
		Group: m.Source, Health: admin.Unavailable,
		What:    fmt.Sprintf("the move of %s is stuck, and nobody serves them", m.What),
		Advice:  fmt.Sprintf("A move cannot be cancelled. It finishes by itself once group %d serves, and it and group %d reach each other's HTTP ports:", m.Target, m.Source),
		Command: c.StatusCommand(m.Target),
	}
	if m.Reason != "" {
		p.Evidence = []string{m.Reason}
	}
	return p
}

func heldProblem(c *admin.Client, m Move) admin.Problem {
	return admin.Problem{
		Group: m.Source, Health: admin.Degraded, Evidence: []string{m.Reason},
		What:   fmt.Sprintf("the move of %s cannot finish, though its target serves them", m.What),
		Advice: "The source keeps its copy until each of the target's witnesses has noted the move, or has been dropped.",
	}
}

// printMoves writes how far a resize has come.
func printMoves(p admin.Printer, r *Report) {
	const shown = 5
	if r.Goal != 0 {
		p.Printf("\nResizing to %s, with %s still to move.\n", admin.Count(r.Goal, "group"), admin.Count(r.ToMove, "hash slot"))
	} else if len(r.Moves) > 0 {
		p.Printf("\n")
	}
	for _, m := range r.Moves[:min(len(r.Moves), shown)] {
		p.Printf("Moving %s: %s.\n", m.What, m.Stage)
	}
	if more := len(r.Moves) - shown; more > 0 {
		p.Printf("And %s more.\n", admin.Count(more, "move"))
	}
}

// PrintPlan writes which groups give and get how much. Neighbours that do the same share a line.
func PrintPlan(p admin.Printer, plan *moves.Plan) {
	for _, m := range plan.Unfinished {
		p.Printf("  finish the move of %v\n", m)
	}
	count := func(m keyspace.Map, group int) int { return keyspace.Count(m.RangesOf(group)) }
	span := func(values []int) string {
		if low, high := slices.Min(values), slices.Max(values); low != high {
			return fmt.Sprintf("%d to %d", low, high)
		}
		return fmt.Sprint(values[0])
	}
	for groups := plan.Groups(); len(groups) > 0; {
		gains := func(group int) bool { return count(plan.After, group) > count(plan.Before, group) }
		var run, before, after []int
		for len(groups) > 0 && (len(run) == 0 || groups[0] == run[len(run)-1]+1 && gains(groups[0]) == gains(run[0])) {
			run, before, after = append(run, groups[0]), append(before, count(plan.Before, groups[0])), append(after, count(plan.After, groups[0]))
			groups = groups[1:]
		}
		who := "group " + span(run) + " has"
		if len(run) > 1 {
			who = "groups " + span(run) + " each have"
		}
		p.Printf("  %s %s hash slots, and will have %s\n", who, span(before), span(after))
	}
	large := plan.LargeHashSlots()
	for _, hashSlot := range slices.Sorted(maps.Keys(large)) {
		p.Printf("  %s hash slot %d has %s, and moves in one piece. Its keys wait meanwhile, and so does every take from a pool in it\n",
			p.Alarm("Pause:"), hashSlot, admin.Size(large[hashSlot]))
	}
}
