package health

import (
	"context"
	"fmt"
	"slices"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/moves"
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
	// still has the parcel. Otherwise it is "ordered": the move is yet to begin, or has ended with nobody
	// there to record that, or its source is not serving.
	Stage   keyspace.Stage `json:"stage"`
	Seconds float64        `json:"seconds,omitzero"`
	Reason  string         `json:"reason,omitzero"`
}

// rebuildIfStale rebuilds the record if the folder's copy is not what the groups serve. It returns nil
// if there is no need, if a command is at work on the copy, or if this folder lacks the operator's key.
func rebuildIfStale(ctx context.Context, c *admin.Client, groups []*admin.Group) *admin.Ownership {
	cached, err := c.Config.Moves()
	if err != nil || len(groups) < c.Config.Groups || c.Config.Locked() {
		return nil
	}
	differs := func(g *admin.Group) bool {
		if g.Leader() == nil {
			return false
		}
		claims := g.Leader().Status.HashSlots
		return claims == nil && cached.Finished.Digest(g.Number) != keyspace.Unmoved ||
			claims != nil && !slices.Equal(claims, cached.Finished.RangesOf(g.Number))
	}
	if len(cached.Unfinished) == 0 && !slices.ContainsFunc(groups, differs) {
		return nil
	}
	r, _ := c.Rebuild(ctx, groups, (*admin.Client).HearQuorum)
	return r
}

// addMoves adds to a report the moves that its groups or the folder know of, and their problems.
func addMoves(c *admin.Client, r *Report, rebuilt *admin.Ownership) {
	var seen []keyspace.Move
	add := func(s voter.MoveStatus) {
		if m := s.Move; !slices.ContainsFunc(seen, func(other keyspace.Move) bool { return other.Equal(&m) }) {
			seen = append(seen, m)
			r.Moves = append(r.Moves, Move{m.String(), m.Source, m.Target, s.Stage, s.Seconds, s.Reason})
		}
	}
	for _, s := range moves.FrozenMoves(r.Groups) {
		add(s)
	}
	for _, m := range r.Moves {
		switch {
		case m.Stage == moves.Held && m.Seconds > stuckAfter:
			r.Problems = append(r.Problems, heldProblem(c, m))
		case m.Stage != moves.Held && (m.Seconds > stuckAfter || m.Reason != ""):
			r.Problems = append(r.Problems, stuckProblem(c, m))
		}
	}

	record, err := c.Config.Moves()
	if err != nil {
		r.Problems = append(r.Problems, admin.Problem{Group: admin.WholeFleet, Health: admin.Degraded, What: err.Error()})
		return
	}
	if rebuilt != nil {
		record = &rebuilt.Moves
	}
	for _, m := range record.Unfinished {
		add(voter.MoveStatus{Move: m, Stage: moves.Ordered})
	}
	r.Goal = record.Goal
	if r.Goal != 0 {
		r.ToMove = (&moves.Plan{Transfers: record.Finished.BalanceWithin(r.Goal, c.Config.HomeRanges())}).HashSlots()
	}
	if (record.Goal != 0 || len(record.Unfinished) > 0) && !c.Config.Locked() {
		r.Problems = append(r.Problems, interruptedProblem(c, record))
	}
}

func interruptedProblem(c *admin.Client, record *fleet.Moves) admin.Problem {
	p := admin.Problem{Group: admin.WholeFleet, Health: admin.Degraded}
	if record.Goal != 0 {
		p.What = fmt.Sprintf("A resize to %s was interrupted", admin.Count(record.Goal, "group"))
		p.Advice, p.Command = "The fleet serves meanwhile. To go on:", c.Command("resize", "--groups %d", record.Goal)
		return p
	}
	p.What = "The fleet has " + admin.Count(len(record.Unfinished), "unfinished move")
	p.Advice = "It was interrupted or rolled back. A move cannot be cancelled, and backups wait for it:"
	p.Command = c.Command("move", "--finish")
	return p
}

// moves fails if a serving group is out of line with the record. The record is rebuilt only if that could be so.
func (in *inspection) moves() (Result, []admin.Problem) {
	if in.rebuilt == nil || len(in.rebuilt.OutOfLine()) == 0 {
		return notMade, nil
	}
	var problems []admin.Problem
	for _, g := range in.rebuilt.OutOfLine() {
		p := admin.Problem{
			Group: g.Number, Health: admin.Unavailable, What: "it has been rolled back past a move that cannot be made again",
			Advice:  "Put its latest disks back, or see what it would lose:",
			Command: in.RecoverCommand(g.Number),
		}
		_, whole := in.rebuilt.Served(in.Config.Groups)
		switch silent := in.rebuilt.Silent(); {
		case g.Number >= in.Config.Groups:
			p.Advice, p.Command = "It has been retired. Stop its voters, and keep its disks.", ""
		case len(silent) > 0:
			p.What = "it has been rolled back past a move"
			p.Advice = fmt.Sprintf("First bring back groups %v, so that the move can be made again. "+
				"If they are gone for good, see what it would lose:", silent)
			if slices.Max(silent) >= in.Config.Groups {
				p.Evidence = []string{"`muster resize` to the earlier number of groups brings back retired ones"}
			}
		case whole:
			p.Advice = "Put its latest disks back. Or stop the clients, and run `muster backup` and " +
				"`muster restore`, which keeps every session. Or see what it would lose:"
		}
		problems = append(problems, p)
	}
	return Failed, problems
}

func stuckProblem(c *admin.Client, m Move) admin.Problem {
	p := admin.Problem{
		Group: m.Source, Health: admin.Unavailable,
		What:    fmt.Sprintf("the move of %s is stuck, and nobody serves them", m.What),
		Advice:  fmt.Sprintf("A move cannot be cancelled. It finishes by itself once group %d serves and can be reached on its HTTP ports:", m.Target),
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
		Advice: "The source keeps its copy until each of the target's witnesses has recorded the move. Start those that are down.",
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
}
