package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/backups"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/operate/owners"
	"example.com/muster/internal/operate/upgrade"
	"example.com/muster/internal/store/keyspace"
)

type moveCmd struct {
	fleetFlag
	HashSlots []string `placeholder:"A[-B]" help:"The hash slots to move, as numbers and ranges."`
	Key       []string `sep:"none" placeholder:"KEY" help:"Move this key's hash slot. It may be repeated."`
	To        *int     `placeholder:"G" help:"The group that is to own the hash slots."`
	// Finish brings the hash slots of an interrupted move back into service. It is off because the command otherwise
	// orders a new move. Turn it on when `muster status` asks for it. See journal/ownership.md.
	Finish bool `aliases:"renew" help:"Instead, finish the moves that are frozen, and sign afresh what each group owns."`
	moveFlags
}

func (c *moveCmd) Run(ctx context.Context) error {
	hashSlots, err := c.chosen()
	if err != nil {
		return err
	}
	f, err := c.open(ctx, c.fleetFlag, "move")
	if err == nil {
		f, err = consult(ctx, f, c.DryRun)
	}
	if err != nil {
		return err
	}
	target := 0
	if c.To != nil {
		target = *c.To
	}
	if err := f.Has(target, 0); err != nil {
		return err
	}
	mover := c.mover(f)
	plan, err := mover.NewPlan(ctx, 0, func(m keyspace.Map) []keyspace.Transfer { return m.Gather(target, hashSlots) })
	if err != nil {
		return err
	}
	fmt.Printf("The plan for %s:\n", f.Name)
	health.PrintPlan(printer(), plan)
	if err := c.check(ctx, f, plan, false); err != nil {
		return err
	}
	if c.DryRun {
		fmt.Println("Nothing has been changed.")
		return nil
	}
	if err := mover.Run(ctx, plan); err != nil {
		return resumable(err, "the same command")
	}
	fmt.Println("Done.")
	return nil
}

// chosen returns the hash slots that the flags name, in rising order.
func (c *moveCmd) chosen() (ranges []keyspace.Range, err error) {
	if some := len(c.HashSlots)+len(c.Key) > 0; some == c.Finish || some != (c.To != nil) {
		return nil, errors.New("say either --hash-slots or --key, with --to; or --finish alone")
	}
	var chosen [keyspace.HashSlots]bool
	for _, key := range c.Key {
		chosen[keyspace.HashSlot([]byte(key))] = true
	}
	for _, spec := range c.HashSlots {
		r, err := keyspace.ParseRange(spec)
		if err != nil {
			return nil, err
		}
		copy(chosen[r.First:], slices.Repeat([]bool{true}, r.Len()))
	}
	for hashSlot, is := range chosen {
		if is {
			ranges = append(ranges, keyspace.Range{First: hashSlot, Last: hashSlot})
		}
	}
	return ranges, nil
}

// moveFlags is embedded by the subcommands that move hash slots.
type moveFlags struct {
	// DryRun shows what would change, at no risk. It is off because the command is run in order to move hash slots. Turn
	// it on to review that first. See journal/moves.md.
	DryRun  bool          `help:"Show the plan and check it, and change nothing."`
	Rate    float64       `placeholder:"MIB" help:"MiB a second to move (default: 1 for every 13 groups, and at least 3). A higher rate delays other calls more."`
	Timeout time.Duration `default:"2m" help:"How long to wait for any one step (default: ${default})."`
}

// open reads the folder, under its lock unless nothing is to change.
func (c *moveFlags) open(ctx context.Context, folder fleetFlag, command string) (*fleet.Config, error) {
	if c.Rate != 0 && !(c.Rate >= 0.01 && c.Rate <= 1e6) {
		return nil, errors.New("--rate must be from 0.01 to 1000000 MiB a second")
	}
	f, err := folder.load()
	if err == nil {
		err = upgrade.CheckFinished(ctx, f)
	}
	if err != nil || c.DryRun {
		return f, err
	}
	before := admin.NewClient(f).Census(ctx)
	f, err = folder.loadLocked(ctx, (*fleet.Config).Lock, command)
	if err != nil {
		return nil, err
	}
	err = backups.CheckNoRestore(ctx, admin.NewClient(f))
	_, keyErr := f.OperatorKey()
	switch {
	case err != nil || keyErr != nil:
		return nil, cmp.Or(err, keyErr)
	case overtaken(before, admin.NewClient(f).Census(ctx)):
		return nil, errors.New("another command moved hash slots while this one waited for the folder's lock. " +
			"Nothing has been frozen: look at the fleet as it is now, and run this again if it is still wanted")
	}
	return f, nil
}

// overtaken reports whether another command has completed a resize or a move between two censuses.
// Of two operators who begin at once, the second would otherwise undo what the first has just been told is done.
func overtaken(before, now *owners.Census) bool {
	return before.Check() == nil && now.Goal() == 0 && before.Map.IsBehind(now.Map.Moved()...)
}

// check finishes the moves that were ordered earlier, and then checks the rest of a plan.
// It does so in that order so that a fault in the new plan cannot hold up the earlier moves.
func (c *moveFlags) check(ctx context.Context, f *fleet.Config, plan *moves.Plan, toBeStarted bool) error {
	mover := c.mover(f)
	if !c.DryRun && len(plan.Unfinished) > 0 && !toBeStarted {
		if err := mover.Finish(ctx); err != nil {
			return resumable(err, "the same command")
		}
	}
	bytes, err := moves.CheckMoves(ctx, mover.Client, plan, toBeStarted)
	if err != nil {
		return err
	}
	fmt.Printf("That moves %s, with about %s.\n", admin.Count(plan.HashSlots(), "hash slot"), admin.Size(bytes))
	if least := mover.LeastTime(bytes).Truncate(time.Second); least > time.Second {
		fmt.Printf("At this --rate it takes at least %v.\n", least)
	}
	return nil
}

func (c *moveFlags) mover(f *fleet.Config) *moves.Mover {
	mover := newMover(f, c.Timeout)
	mover.Rate = int64(c.Rate * (1 << 20))
	return mover
}

// resumable says how to go on after a failure.
func resumable(err error, command string) error {
	if errors.Is(err, context.Canceled) {
		err = errors.New("interrupted")
	}
	return fmt.Errorf("%w\nThe fleet goes on serving, and finishes any frozen move by itself. To resume, run %s", err, command)
}

// signAfresh follows the removal of an operator's key, with which its frozen moves and its deeds lose their force.
// It also follows a restore, which may have let a frozen move end.
func signAfresh(ctx context.Context, f *fleet.Config) {
	mover := newMover(f, 10*time.Second)
	mover.RenewOrders(ctx)
	if err := mover.RenewDeeds(ctx); err != nil {
		fmt.Printf("Run `%s` before any voter restarts. Signing the deeds afresh has failed: %v\n", mover.Command("move", "--finish"), err)
	}
}
