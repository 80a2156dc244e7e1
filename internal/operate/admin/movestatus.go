package admin

import (
	"context"
	"fmt"
	"slices"

	"example.com/muster/internal/config/fleet"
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

const ordered, held keyspace.Stage = "ordered", "held"

// rebuildIfStale rebuilds the record if the folder's copy is not what the groups serve. It returns nil
// if there is no need, if a command is at work on the copy, or if this folder lacks the operator's key.
func (c *Client) rebuildIfStale(ctx context.Context, groups []*Group) *record {
	cached, err := c.fleet.Moves()
	if err != nil || len(groups) < c.fleet.Groups || c.fleet.Locked() {
		return nil
	}
	differs := func(g *Group) bool {
		if g.leader() == nil {
			return false
		}
		claims := g.leader().status.HashSlots
		return claims == nil && cached.Finished.Digest(g.Number) != keyspace.Unmoved ||
			claims != nil && !slices.Equal(claims, cached.Finished.RangesOf(g.Number))
	}
	if len(cached.Unfinished) == 0 && !slices.ContainsFunc(groups, differs) {
		return nil
	}
	r, _ := c.rebuild(ctx, groups, (*Client).hearQuorum)
	return r
}

// addMoves adds to a report the moves that its groups or the folder know of, and their problems.
func (c *Client) addMoves(r *Report, rebuilt *record) {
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
			r.Problems = append(r.Problems, c.heldProblem(m))
		case m.Stage != held && (m.Seconds > stuckAfter || m.Reason != ""):
			r.Problems = append(r.Problems, c.stuckProblem(m))
		}
	}

	record, err := c.fleet.Moves()
	if err != nil {
		r.Problems = append(r.Problems, Problem{Group: WholeFleet, Health: Degraded, What: err.Error()})
		return
	}
	if rebuilt != nil {
		record = &rebuilt.Moves
	}
	for _, m := range record.Unfinished {
		add(voter.MoveStatus{Move: m, Stage: ordered})
	}
	r.Goal = record.Goal
	if r.Goal != 0 {
		r.ToMove = (&MovePlan{Transfers: record.Finished.Balance(r.Goal)}).HashSlots()
	}
	if (record.Goal != 0 || len(record.Unfinished) > 0) && !c.fleet.Locked() {
		r.Problems = append(r.Problems, c.interruptedProblem(record))
	}
}

// frozenMoves returns the moves for which the groups' leaders still have a parcel.
func frozenMoves(groups []*Group) (moves []voter.MoveStatus) {
	for _, g := range groups {
		if g.leader() == nil {
			continue
		}
		for _, s := range g.leader().status.Moves {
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

func (c *Client) interruptedProblem(record *fleet.Moves) Problem {
	p := Problem{Group: WholeFleet, Health: Degraded}
	if record.Goal != 0 {
		p.What = fmt.Sprintf("A resize to %s was interrupted", Count(record.Goal, "group"))
		p.Advice, p.Command = "The fleet serves meanwhile. To go on:", c.Command("resize", "--groups %d", record.Goal)
		return p
	}
	p.What = "The fleet has " + Count(len(record.Unfinished), "unfinished move")
	p.Advice = "It was interrupted or rolled back. A move cannot be cancelled, and backups wait for it:"
	p.Command = c.Command("move", "--finish")
	return p
}

// moves fails if a serving group is out of line with the record. The record is rebuilt only if that could be so.
func (in *inspection) moves() (Result, []Problem) {
	if in.rebuilt == nil || len(in.rebuilt.outOfLine()) == 0 {
		return notMade, nil
	}
	var problems []Problem
	for _, g := range in.rebuilt.outOfLine() {
		p := Problem{
			Group: g.Number, Health: Unavailable, What: "it has been rolled back past a move that cannot be made again",
			Advice:  "Put its latest disks back, or see what it would lose:",
			Command: in.recoverCommand(g.Number),
		}
		_, whole := in.rebuilt.served(in.fleet.Groups)
		switch silent := in.rebuilt.silent(); {
		case g.Number >= in.fleet.Groups:
			p.Advice, p.Command = "It has been retired. Stop its voters, and keep its disks.", ""
		case len(silent) > 0:
			p.What = "it has been rolled back past a move"
			p.Advice = fmt.Sprintf("First bring back groups %v, so that the move can be made again. "+
				"If they are gone for good, see what it would lose:", silent)
			if slices.Max(silent) >= in.fleet.Groups {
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

func (c *Client) stuckProblem(m Move) Problem {
	p := Problem{
		Group: m.Source, Health: Unavailable,
		What:    fmt.Sprintf("the move of %s is stuck, and nobody serves them", m.What),
		Advice:  fmt.Sprintf("A move cannot be cancelled. It finishes by itself once group %d serves and can be reached on its HTTP ports:", m.Target),
		Command: c.statusCommand(m.Target),
	}
	if m.Reason != "" {
		p.Evidence = []string{m.Reason}
	}
	return p
}

func (c *Client) heldProblem(m Move) Problem {
	return Problem{
		Group: m.Source, Health: Degraded, Evidence: []string{m.Reason},
		What: fmt.Sprintf("the move of %s cannot finish, though its target serves them", m.What),
		Advice: "The source keeps its copy until a rollback would be noticed. Start the holders, " +
			"mend their disks, and let UDP through between peer ports.",
	}
}

// moves writes how far a resize has come.
func (p Printer) moves(r *Report) {
	const shown = 5
	if r.Goal != 0 {
		p.printf("\nResizing to %s, with %s still to move.\n", Count(r.Goal, "group"), Count(r.ToMove, "hash slot"))
	} else if len(r.Moves) > 0 {
		p.printf("\n")
	}
	for _, m := range r.Moves[:min(len(r.Moves), shown)] {
		p.printf("Moving %s: %s.\n", m.What, m.Stage)
	}
	if more := len(r.Moves) - shown; more > 0 {
		p.printf("And %s more.\n", Count(more, "move"))
	}
}

// MovePlan writes which groups give and get how much. Neighbours that do the same share a line.
func (p Printer) MovePlan(plan *MovePlan) {
	for _, m := range plan.Unfinished {
		p.printf("  finish the move of %v\n", m)
	}
	count := func(m keyspace.Map, group int) int { return keyspace.Count(m.RangesOf(group)) }
	span := func(values []int) string {
		if low, high := slices.Min(values), slices.Max(values); low != high {
			return fmt.Sprintf("%d to %d", low, high)
		}
		return fmt.Sprint(values[0])
	}
	for groups := plan.groups(); len(groups) > 0; {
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
		p.printf("  %s %s hash slots, and will have %s\n", who, span(before), span(after))
	}
}
