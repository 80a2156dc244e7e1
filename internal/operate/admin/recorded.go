package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/protocol/evidence"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/witness"
)

// This file has what its witnesses' records add to a data group's recovery or restore.

// witnessPatience is how long a plan is made again while a witness is silent, since that may only be electing a leader.
const witnessPatience = 3 * time.Second

// silentWitnesses names those that a plan does without. If one is alive, the group's earlier voters can go on with its receipts.
func silentWitnesses(plan orders.Plan) (names Dead) {
	if plan.Records != nil {
		for _, w := range plan.Records.Silent {
			names = append(names, groupName(witness.Group(w)))
		}
	}
	return names
}

// checkWitnesses returns an error if a plan would leave the group with no record.
func (c *Client) checkWitnesses(plan orders.Plan) error {
	terms := plan.Records
	if terms == nil || len(terms.Take) > 0 ||
		slices.ContainsFunc(c.fleet.WitnessesOf(plan.Group), func(w int) bool { return !slices.Contains(terms.Silent, w) }) {
		return nil
	}
	return fmt.Errorf("group %d cannot serve without a witness, and witnesses %v do not answer it. "+
		"Start them, or recover them first: see `%s`", plan.Group, terms.Silent, c.Command("status", ""))
}

// checkWitnessesServe comes before a restore, which stops serving groups and cannot start them again without their records.
func (c *Client) checkWitnessesServe(ctx context.Context) error {
	for _, number := range c.fleet.WitnessGroups() {
		for began := time.Now(); !c.Look(ctx, number)[0].Health.Serving(); {
			if time.Since(began) > witnessPatience || !pause(ctx, pollEvery) {
				return fmt.Errorf("%s is not serving, and a restore needs it: see `%s`", witness.GroupName(number), c.statusCommand(number))
			}
		}
	}
	return nil
}

// records writes what a plan would do about the group's records.
func (p Printer) records(plan orders.Plan) {
	switch terms := plan.Records; {
	case terms == nil:
	case terms.Fences():
		p.printf("  It takes the group's records from every earlier voter, so those can answer nothing more, wherever they run.\n")
	case len(terms.Take) > 0:
		p.printf("  %s it goes on without the one at witness %d. If that still exists, earlier voters can go on serving.\n",
			p.alarm("Lost record:"), terms.Lost[0].Witness)
	default:
		p.printf("  %s it makes new ones. If the old ones still exist, earlier voters can go on serving.\n", p.alarm("No records:"))
	}
}

// isNoted reports whether every record of a group that serves has had a note of its era.
func (g *Group) isNoted() bool {
	leader := g.leader()
	return leader != nil && !slices.ContainsFunc(leader.status.Records, func(r voter.RecordStatus) bool { return !r.Noted })
}

func (g *Group) doubts(kind evidence.DoubtKind) bool {
	return slices.ContainsFunc(g.running(), func(p Process) bool { return slices.Contains(p.status.Doubts, kind) })
}

// awaitingWitnessProblem advises no recovery, which would give up the very evidence that the group waits for.
func awaitingWitnessProblem(g *Group) Problem {
	return Problem{
		Health: g.Health, Evidence: g.evidence(),
		What:   "it has lost its majority, and cannot restart until its witnesses answer",
		Advice: "Start the witnesses, and let the group's voters reach their peer ports.",
	}.orMany("groups have lost their majority, and cannot restart until their witnesses answer")
}
