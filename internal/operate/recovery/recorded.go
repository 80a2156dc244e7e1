package recovery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/store/witness"
)

// This file has what its witnesses' records add to a data group's recovery or restore.

// witnessPatience is how long a plan is made again while a witness is silent, since that may only be electing a leader.
const witnessPatience = 3 * time.Second

// silentWitnesses names those that a plan does without. If one is alive, the group's earlier voters can go on with its receipts.
func silentWitnesses(plan orders.Plan) (names Dead) {
	if plan.Records != nil {
		for _, w := range plan.Records.Silent {
			names = append(names, admin.GroupName(witness.Group(w)))
		}
	}
	return names
}

// checkWitnesses returns an error if a plan would leave the group with no record.
func checkWitnesses(c *admin.Client, plan orders.Plan) error {
	terms := plan.Records
	if terms == nil || len(terms.Take) > 0 ||
		slices.ContainsFunc(c.Config.WitnessesOf(plan.Group), func(w int) bool { return !slices.Contains(terms.Silent, w) }) {
		return nil
	}
	return fmt.Errorf("group %d cannot serve without a witness, and witnesses %v do not answer it. "+
		"Start them, or recover them first: see `%s`", plan.Group, terms.Silent, c.Command("status", ""))
}

// CheckWitnessesServe comes before a restore, which stops serving groups and cannot start them again without their records.
func CheckWitnessesServe(ctx context.Context, c *admin.Client) error {
	for _, number := range c.Config.WitnessGroups() {
		for began := time.Now(); !c.Look(ctx, number)[0].Health.Serving(); {
			if time.Since(began) > witnessPatience || !admin.Pause(ctx, admin.PollEvery) {
				return fmt.Errorf("%s is not serving, and a restore needs it: see `%s`", witness.GroupName(number), c.StatusCommand(number))
			}
		}
	}
	return nil
}

// printRecords writes what a plan would do about the group's records.
func printRecords(p admin.Printer, plan orders.Plan) {
	switch terms := plan.Records; {
	case terms == nil:
	case terms.Fences():
		p.Printf("  It takes the group's records from every earlier voter, so those can answer nothing more, wherever they run.\n")
	case len(terms.Take) > 0:
		p.Printf("  %s it goes on without the one at witness %d. If that still exists, earlier voters can go on serving.\n",
			p.Alarm("Lost record:"), terms.Lost[0].Witness)
	default:
		p.Printf("  %s it makes new ones. If the old ones still exist, earlier voters can go on serving.\n", p.Alarm("No records:"))
	}
}
