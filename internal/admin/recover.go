package admin

import (
	"context"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/voter"
)

// rollCallPatience is how long an ordered roll call has before the group is
// surveyed again.
const rollCallPatience = 2 * time.Second

// A Recovery is the plan for one or more groups.
type Recovery struct {
	// ID changes whenever the evidence of any group does, or the set of groups.
	ID     string
	Groups []GroupRecovery
}

// A GroupRecovery is one group's part in a Recovery.
type GroupRecovery struct {
	Group int
	Plan  voter.Plan
	// Obstacle, if set, is why the group is left out.
	Obstacle error

	coordinator string // where the process that made the plan was found
}

// Feasible returns the groups that the plan would recover.
func (r *Recovery) Feasible() []GroupRecovery {
	return slices.DeleteFunc(slices.Clone(r.Groups), func(g GroupRecovery) bool { return g.Obstacle != nil })
}

// Latched returns the groups that only a recovery, or the return of their disks, will start.
func (r *Report) Latched() (numbers []int) {
	for _, g := range r.Groups {
		if g.Health == Latched || g.Health == Emptied {
			numbers = append(numbers, g.Number)
		}
	}
	return numbers
}

// PlanRecovery surveys the groups. It changes nothing.
func (c *Client) PlanRecovery(ctx context.Context, numbers ...int) *Recovery {
	r := &Recovery{Groups: make([]GroupRecovery, len(numbers))}
	_ = forEach(numbers, func(number int) error {
		plan, coordinator, err := c.planOne(ctx, number)
		if err == nil {
			err = c.CheckFolder(ctx, number) // the founding takes its hash slots from the folder
		}
		r.Groups[slices.Index(numbers, number)] = GroupRecovery{number, plan, err, coordinator}
		return nil
	})
	digest := sha256.New()
	for _, g := range r.Feasible() {
		fmt.Fprintln(digest, g.Group, g.Plan.ID)
	}
	r.ID = hex.EncodeToString(digest.Sum(nil)[:6])
	return r
}

// planOne returns a group's plan, and an error if it cannot be carried out.
//
// A survey reads five whole logs, so only the operator's timeout bounds it. It
// gets half of what is left, so that one hung disk leaves time for the other groups.
func (c *Client) planOne(ctx context.Context, number int) (plan voter.Plan, coordinator string, err error) {
	if deadline, ok := ctx.Deadline(); ok {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(deadline)/2)
		defer cancel()
	}
	for again := true; again; {
		g := c.Look(ctx, number)[0]
		plan, coordinator, err = c.survey(ctx, g)
		if slot, ok := stalledAndMissing(g, plan); ok && err == nil {
			err = fmt.Errorf("slot %d of group %d %w", slot, number, errStalled)
		}
		again = (busy(err) || errors.Is(err, errStalled)) && pause(ctx, pollEvery)
	}
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("%w; if a disk is slow, run this again with a longer --timeout", err)
	}
	if err == nil {
		_, err = plan.Order(voter.Recover, time.Now())
	}
	return plan, coordinator, err
}

var errStalled = errors.New("is running, but is too busy with its disk to answer")

// stalledAndMissing finds a slot that a plan lacks only because its process is slow.
func stalledAndMissing(g *Group, plan voter.Plan) (slot int, found bool) {
	for slot, s := range plan.Slots {
		if !plan.Serving && !s.Present && g.Slots[slot].Stalled {
			return slot, true
		}
	}
	return 0, false
}

// Recover carries out a confirmed plan, and waits until its groups serve.
func (c *Client) Recover(ctx context.Context, r *Recovery) error {
	key, err := c.fleet.OperatorKey()
	if err != nil {
		return err
	}
	return forEach(r.Feasible(), func(g GroupRecovery) error {
		if err := c.recoverOne(ctx, g.Plan, g.coordinator, key); err != nil {
			return fmt.Errorf("group %d: %w", g.Group, err)
		}
		return nil
	})
}

// ErrEvidenceChanged means that a plan was confirmed against evidence that no longer holds.
var ErrEvidenceChanged = errors.New("the evidence is not what was confirmed: look at the new plan, and confirm that")

// recoverOne orders the roll call, and again for as long as it fails and the
// evidence stays exactly what was confirmed.
func (c *Client) recoverOne(ctx context.Context, confirmed voter.Plan, coordinator string, key ed25519.PrivateKey) error {
	for plan := confirmed; ; {
		order, err := plan.Order(voter.Recover, time.Now())
		if err != nil {
			return err
		}
		if err := c.deliver(ctx, coordinator, order, key); forbidden(err) {
			return err
		}
		if err := c.awaitRollCall(ctx, plan.Group); !errors.Is(err, errNoFounding) {
			return err
		}
		if plan, coordinator, err = c.planOne(ctx, plan.Group); plan.Serving {
			return nil
		} else if err != nil {
			return err
		} else if plan.ID != confirmed.ID {
			return ErrEvidenceChanged
		}
	}
}

var errNoFounding = errors.New("the roll call did not end in a founding")

// awaitRollCall waits for as long as a roll call is under way.
func (c *Client) awaitRollCall(ctx context.Context, number int) error {
	for began := time.Now(); pause(ctx, pollEvery); {
		g := c.Look(ctx, number)[0]
		underWay := g.Health.Serving() || g.count(func(p Process) bool { return p.is(voter.Joining) }) > 0
		switch {
		case g.settled():
			return nil
		case !underWay && time.Since(began) > rollCallPatience:
			return errNoFounding
		}
	}
	return fmt.Errorf("it is not serving yet: see `%s`", c.Command("status", "--group %d", number))
}
