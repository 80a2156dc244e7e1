package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/operate/upkeep"
)

// leavePatience is how long a removal waits for a host's `muster up` to stop its voters, and for new keys to spread.
const leavePatience = 20 * time.Second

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
	Move string `and:"one" placeholder:"gG-sS" help:"Instead, move just this voter."`
	To   string `and:"one" placeholder:"HOST" help:"The host to move it to."`
}

func (c *rebalanceCmd) Run(ctx context.Context) error {
	r, err := c.open(ctx, c.fleetFlag, "rebalance")
	if err != nil {
		return err
	}
	from, _, err := r.Assess(ctx)
	if err != nil {
		return err
	}
	var moves []fleet.Relocation
	switch {
	case c.Move == "":
		moves = from.Rebalance(from.Destinations())
	case slices.Contains(namesOf(from.Members()), c.To) && !slices.Contains(namesOf(from.Destinations()), c.To):
		err = fmt.Errorf("%s was named as gone. Finish its removal with `%s`; or if it is back, run `%s`",
			c.To, r.Command("host remove", "%s --gone", c.To), r.Command("host add", "%s", c.To))
	default:
		moves, err = from.MoveOne(c.Move, c.To, from.Members())
	}
	if err != nil {
		return err
	}
	_, err = c.carryOut(ctx, r, from, moves)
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
	if !c.Gone { // a dead host's voters are rebuilt whatever else is wrong
		if err := moves.CheckRetiredEmpty(ctx, r.Client); err != nil {
			return err
		}
	}
	addrs := r.LeavingAddrs()
	from, unfit, err := r.Assess(ctx)
	if err != nil {
		return err
	}
	staying := slices.DeleteFunc(from.Destinations(), func(h fleet.Host) bool {
		return slices.Contains(c.Names, h.Name) || unfit[h.Name]
	})
	moves, err := from.Evacuate(c.Names, staying, c.AllowCrowding)
	if err != nil {
		return fmt.Errorf("%w: add a host first, with `muster host add`; or pass --allow-crowding", err)
	}
	if c.Gone && !c.DryRun {
		if err := from.RecordGone(true, c.Names...); err != nil {
			return err
		}
	}
	f, err := c.carryOut(ctx, r, from, moves)
	if err != nil || c.DryRun {
		return err
	}
	// A host cannot decide to stop its voters once its key is revoked.
	if running := upkeep.AwaitStop(ctx, r.Client, addrs); len(running) > 0 {
		fmt.Printf("Superseded processes still run at %s. They can do no harm.\n", admin.FirstFew(running))
	}
	if err := c.shutOut(ctx, r, f); err != nil {
		return resume(err)
	}
	fmt.Printf("Done. %s can be switched off. No data has been deleted there, so wipe the disks.\n"+
		"Clients still trust the certificates on them, so if you cannot, see \"After a theft\" in SECURITY.md.\n",
		strings.Join(c.Names, ", "))
	return nil
}

// shutOut makes useless all that the hosts know: their keys, their voters' certificates, the groups' keys and
// hints.key. Every group gets a new key, since nothing records which groups a host has had in its time.
func (c *hostRemoveCmd) shutOut(ctx context.Context, r *upkeep.Relocator, f *fleet.Config) error {
	f, err := consult(ctx, f, false)
	if err != nil {
		return err
	}
	// Revoked voters that are still seated could go on saving writes among themselves, on disks that are to be wiped.
	if err := moves.CheckVacant(ctx, admin.NewClient(f), c.Names...); err != nil {
		return fmt.Errorf("no host has been revoked yet, since %w", err)
	}
	for _, name := range c.Names {
		if err == nil {
			err = f.RevokeHost(ctx, name) // first, or the new keys would be encrypted to it too
		}
	}
	if err == nil {
		err = f.Publish(ctx, "host remove "+strings.Join(c.Names, " "), f.WithoutZonesOf(c.Names...))
	}
	if err == nil {
		err = f.RecordGone(false, c.Names...)
	}
	if err != nil {
		return err
	}
	fmt.Printf("The keys and certificates of %s are revoked.\n", admin.FirstFew(c.Names))
	f, err = fleet.Load(f.Dir)
	if err != nil {
		return err
	}
	if err := errors.Join(f.RenewRouteKeys(ctx), renewHintKey(ctx, f, false), spread(ctx, f)); err != nil {
		return err
	}
	fmt.Println("The groups' keys and hints.key are new.")
	_, err = health.AwaitChecks(ctx, r.Client, leavePatience, []string{"layout"})
	return err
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
	r := &upkeep.Relocator{Mover: newMover(f, c.Timeout), Publish: publishHomes, Leaving: leaving}
	return r, f.CheckHosts(leaving...)
}

// publishHomes changes the fleet's homes from those of one configuration to those of another.
// Users and hosts may have been added since the first was read, from this folder or from another.
func publishHomes(ctx context.Context, note string, from, to *fleet.Config) error {
	latest, err := catchUp(ctx, from)
	if err != nil {
		return err
	}
	if !latest.HasHomesOf(from) {
		return errors.New("another operator has moved voters or resized the fleet meanwhile")
	}
	if err := latest.Publish(ctx, note, latest.WithHomesOf(to)); err != nil {
		return err
	}
	return spread(ctx, latest)
}

func (c *relocateFlags) carryOut(
	ctx context.Context, r *upkeep.Relocator, from *fleet.Config, moves []fleet.Relocation,
) (*fleet.Config, error) {
	fmt.Printf("The plan for %s:\n", from.Name)
	describeRelocations(from, moves)
	if c.DryRun {
		fmt.Println("Nothing has been changed.")
		return from, nil
	}
	began, done := time.Now(), 0
	r.Moved = func(m fleet.Relocation) {
		done++
		fmt.Printf("%5.0f s  %d of %d: %v is on %s\n", time.Since(began).Seconds(), done, len(moves), m.Voter, m.To)
	}
	f, err := r.Relocate(ctx, from, moves)
	return f, resume(err)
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

// describeRelocations shows the first few moves of a plan, and what it makes of each host that it changes.
func describeRelocations(f *fleet.Config, moves []fleet.Relocation) {
	const shown = 10
	if len(moves) == 0 {
		fmt.Println("  No voter needs to move.")
		return
	}
	type share struct{ voters, leaders int }
	now, change := map[string]share{}, map[string]share{}
	count := func(shares map[string]share, host string, v fleet.Voter, n int) {
		s := shares[host]
		s.voters += n
		if f.Preference(v.Group)[0] == v.Slot {
			s.leaders += n
		}
		shares[host] = s
	}
	for v := range f.Everyone() {
		count(now, fleet.HostOf(f.Addr(v.Group, v.Slot)), v, +1)
	}
	for i, m := range moves {
		count(change, m.From, m.Voter, -1)
		count(change, m.To, m.Voter, +1)
		if i < shown {
			fmt.Printf("  move %v from %s to %s\n", m.Voter, m.From, m.To)
		} else if i == shown {
			fmt.Printf("  and %d more\n", len(moves)-shown)
		}
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "  HOST\tZONE\tVOTERS\tPREFERRED LEADERS")
	for _, host := range slices.Sorted(maps.Keys(change)) {
		was, by := now[host], change[host]
		fmt.Fprintf(table, "  %s\t%s\t%d to %d\t%d to %d\n",
			host, f.ZoneOf(host), was.voters, was.voters+by.voters, was.leaders, was.leaders+by.leaders)
	}
	table.Flush()
}
