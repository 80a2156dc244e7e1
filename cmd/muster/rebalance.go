package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/sites"
	"example.com/muster/internal/operate/upkeep"
)

// relocateFlags are those of the commands that move voters between hosts.
type relocateFlags struct {
	// DryRun shows what would change, at no risk. It is off because the command is run in order to move voters. Turn it on
	// to review that first. See journal/relocation.md.
	DryRun  bool          `help:"Show the plan, and change nothing."`
	Timeout time.Duration `default:"10m" help:"How long to wait for each voter (default: ${default})."`
}

type rebalanceCmd struct {
	fleetFlag
	relocateFlags
	Move string `and:"one" placeholder:"gG-sS" help:"Instead, move just this voter. A witness's is wW-sS."`
	To   string `and:"one" placeholder:"HOST" help:"The host to move it to."`
}

func (c *rebalanceCmd) Run(ctx context.Context) error {
	r, err := c.open(ctx, c.fleetFlag, "rebalance")
	if err != nil {
		return err
	}
	from, moves, err := r.PlanRebalance(ctx, c.Move, c.To)
	if err != nil {
		return err
	}
	err = c.carryOut(ctx, r, from, moves)
	if err == nil && !c.DryRun {
		fmt.Println("Done.")
	}
	return err
}

type hostRemoveCmd struct {
	relocateFlags
	Names []string `arg:"" name:"name" help:"The hosts to remove."`
	// Gone gives groups their fifth voter back without waiting for a dead host. One such removal rebuilt ten voters in
	// about a minute, under load. It is off because a live host should hand its voters over in order. Turn it on for a
	// host that will never return. See journal/relocation.md and journal/bugs/gone-accepts-a-live-host.md.
	Gone bool `help:"They are dead for good: rebuild their voters from the rest of each group."`
	// AllowCrowding lets a fleet run on too few hosts or zones. It is off because the loss of one host or zone then costs
	// a group more voters than it should. Turn it on for a trial, or until more hosts arrive. See journal/placement.md.
	AllowCrowding bool `help:"Accept two voters of a group on one host, or too many in one zone."`
}

func (c *hostRemoveCmd) Run(ctx context.Context, parent *hostCmd) error {
	r, err := c.open(ctx, parent.fleetFlag, "host remove "+strings.Join(c.Names, " "), c.Names...)
	if err != nil {
		return err
	}
	r.Gone = c.Gone
	addrs := r.LeavingAddrs()
	from, moves, err := r.PlanRemoval(ctx, c.AllowCrowding)
	if err != nil {
		return err
	}
	if c.Gone && !c.DryRun {
		if err := from.RecordGone(true, c.Names...); err != nil {
			return err
		}
	}
	if err := c.carryOut(ctx, r, from, moves); err != nil || c.DryRun {
		return err
	}
	// A host cannot decide to stop its voters once its key is revoked.
	if running := upkeep.AwaitStop(ctx, r.Client, addrs); len(running) > 0 {
		fmt.Printf("Superseded processes still run at %s. They can do no harm.\n", admin.FirstFew(running))
	}
	if err := r.Revoke(ctx); err != nil {
		return resume(err)
	}
	fmt.Printf("The keys and certificates of %s are revoked.\n", admin.FirstFew(c.Names))
	if err := r.RenewSharedKeys(ctx); err != nil {
		return resume(err)
	}
	fmt.Println("The groups' keys and hints.key are new.")
	fmt.Printf("Done. %s can be switched off. No data has been deleted there, so wipe the disks.\n"+
		"Clients still trust the certificates on them, so if you cannot, see \"After a theft\" in SECURITY.md.\n",
		strings.Join(c.Names, ", "))
	return nil
}

// open locks the folder, and brings it up to date.
func (c *relocateFlags) open(
	ctx context.Context, folder fleetFlag, command string, leaving ...string,
) (*upkeep.Relocator, error) {
	f, err := folder.loadLocked(ctx, (*fleet.Config).Lock, command)
	if err != nil {
		return nil, err
	} else if onKubernetes(f) {
		return nil, errNoHosts
	}
	f, err = consult(ctx, f, c.DryRun)
	if err != nil {
		return nil, err
	}
	r := &upkeep.Relocator{Mover: newMover(f, c.Timeout), Publisher: publisher{}, Leaving: leaving}
	return r, f.CheckHosts(leaving...)
}

// publisher lends the steps in publish.go, which tell the operator how they went, to a procedure.
type publisher struct{}

func (publisher) CatchUp(ctx context.Context, f *fleet.Config) (*fleet.Config, error) {
	return consult(ctx, f, false)
}

func (publisher) Spread(ctx context.Context, before *fleet.Config) error { return spread(ctx, before) }

func (publisher) RenewHintKey(ctx context.Context, f *fleet.Config) error {
	return renewHintKey(ctx, f, false)
}

func (c *relocateFlags) carryOut(ctx context.Context, r *upkeep.Relocator, from *fleet.Config, moves []fleet.Relocation) error {
	if err := checkMayRetire(ctx, from, from.Relocated(moves...)); err != nil {
		return err
	}
	fmt.Printf("The plan for %s:\n", from.Name)
	upkeep.PrintRelocations(printer(), from, moves)
	if c.DryRun {
		fmt.Println("Nothing has been changed.")
		return nil
	}
	began, done := time.Now(), 0
	r.Moved = func(m fleet.Relocation) {
		done++
		fmt.Printf("%5.0f s  %d of %d: %v is on %s\n", time.Since(began).Seconds(), done, len(moves), m.Voter, m.To)
	}
	if err := r.Relocate(ctx, from, moves); err != nil {
		return resume(err)
	}
	after, err := fleet.Load(from.Dir)
	if err == nil && after.Crossing().Exists() { // no zone has all the writes until the voters act on that
		_, err = (&sites.Operator{Platform: &sites.Hosts{Config: after}, Patience: r.Patience, Say: r.Say}).AwaitChange(ctx, from, len(moves) == 0)
	}
	if err == nil && from.SharesSeveralHosts() && !after.WitnessesShareHosts() {
		fmt.Println("The witnesses have left the groups' hosts. Delete every earlier snapshot and image of those hosts: " +
			"they hold the witnesses too, so they would serve their old data if they were restored.")
	}
	return cmp.Or(err, tellRotationsDue(from.Dir))
}

func resume(err error) error {
	if errors.Is(err, context.Canceled) {
		err = errors.New("interrupted")
	}
	if err != nil {
		return fmt.Errorf("%w\nNothing is lost. To go on from here, run the same command again", err)
	}
	return nil
}
