package recovery

import (
	"context"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/config/adminapi"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/rescue"
	"example.com/muster/internal/protocol/orders"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/protocol/voter"
	"example.com/muster/internal/store/keyspace"
)

// Examine surveys some groups, and reads each winning log that a plan needs.
func Examine(ctx context.Context, c *admin.Client, side string, numbers []int) []rescue.Finding {
	found := make([]rescue.Finding, len(numbers))
	_ = admin.ForEach(numbers, func(number int) error {
		f := survey(ctx, c, number, side)
		if f.NeedsLog() {
			f.Log, f.Arrivals, f.Err = readWinner(ctx, c, f.Survey)
		}
		found[slices.Index(numbers, number)] = f
		return nil
	})
	return found
}

// Survey is Examine without the logs.
func Survey(ctx context.Context, c *admin.Client, numbers []int) []rescue.Finding {
	found := make([]rescue.Finding, len(numbers))
	_ = admin.ForEach(numbers, func(number int) error {
		found[slices.Index(numbers, number)] = survey(ctx, c, number, "")
		return nil
	})
	return found
}

// ExamineStopped surveys every data group that is latched, or waits for a witness.
func ExamineStopped(ctx context.Context, c *admin.Client) []rescue.Finding {
	return Examine(ctx, c, "", numbersOf(c.Look(ctx, c.EveryGroup()...), isStopped))
}

// survey reads five whole logs, so only the operator's timeout bounds it. It gets half
// of what is left, so that one hung disk leaves time for the other groups.
func survey(ctx context.Context, c *admin.Client, number int, side string) (f rescue.Finding) {
	if deadline, ok := ctx.Deadline(); ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	for again, began := true, time.Now(); again; {
		f = rescue.Finding{Group: c.Look(ctx, number)[0], Side: side}
		var made orders.Plan
		made, f.Coordinator, f.Err = c.SurveySide(ctx, f.Group, side)
		if f.Err == nil {
			f.Survey = &made
		}
		again = f.MayImprove(time.Since(began)) && admin.Pause(ctx, admin.PollEvery)
	}
	if f.Err != nil && ctx.Err() != nil {
		f.Err = fmt.Errorf("%w; if a disk is slow, run this again with a longer --timeout", f.Err)
	}
	return f
}

// readWinner returns what the log holds from which a survey would go on.
func readWinner(ctx context.Context, c *admin.Client, survey *orders.Plan) (*keyspace.Holding, []keyspace.Arrival, error) {
	if survey.Slots[survey.Winner].Last.Index == 0 {
		return &keyspace.Holding{Group: survey.Group}, nil, nil
	}
	winner, log := survey.Slots[survey.Winner].Process, new(voter.Logged)
	for {
		g := c.Look(ctx, survey.Group)[0]
		addr, err := addressOf(ctx, c, g, winner)
		if err == nil {
			err = c.Ask(ctx, admin.WhileTheCommandWaits, g.Number, addr, adminapi.LoggedPath, nil, log)
		}
		if err == nil {
			err = log.Holding.Check()
		}
		if err == nil {
			return &log.Holding, log.Arrivals, nil
		} else if !admin.Busy(err) || g.Leader() != nil || !admin.Pause(ctx, admin.PollEvery) {
			return nil, nil, err
		}
	}
}

// addressOf returns where the process with a group's winning log can be called.
func addressOf(ctx context.Context, c *admin.Client, g *admin.Group, winner roster.Process) (string, error) {
	if i := slices.IndexFunc(g.Running(), func(p admin.Process) bool { return p.Status.Self.Boot == winner.Boot }); i >= 0 {
		return g.Running()[i].Addr, nil
	}
	if !runsAt(ctx, c, g.Number, winner, winner.DirectAddr()) { // a look can miss a process whose name leads to its slot's incumbent
		return "", fmt.Errorf("the process at %s, whose log wins, does not answer on its HTTP port", winner.Addr)
	}
	return winner.DirectAddr(), nil
}

func runsAt(ctx context.Context, c *admin.Client, group int, p roster.Process, addr string) bool {
	ctx, cancel := context.WithTimeout(ctx, admin.LookTime(ctx))
	defer cancel()
	status, err := c.Status(ctx, addr, group)
	return err == nil && status.Self.Boot == p.Boot
}
