package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/backups"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/operate/kube"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/operate/recovery"
	"example.com/muster/internal/operate/upkeep"
)

// stopPatience is how long a resize waits for `muster up` to stop the voters of retired groups.
const stopPatience = 5 * time.Second

type resizeCmd struct {
	fleetFlag
	Groups int      `required:"" placeholder:"N" help:"The new number of groups. Shrinking retires the last ones."`
	Hosts  []string `placeholder:"HOST[@ZONE]" help:"The machines to spread new groups over (default: those in use)."`
	// AllowCrowding lets a fleet run on too few hosts or zones. It is off because the loss of one host or zone then costs
	// a group more voters than it should. Turn it on for a trial, or until more hosts arrive. See journal/placement.md.
	AllowCrowding bool `help:"Accept hosts that put two voters of a group on one host, or too many in one zone."`
	moveFlags
	Linger time.Duration `default:"2s" help:"How long emptied groups go on redirecting clients before they are retired (default: ${default})."`

	// FilesOnly lets a resize be prepared where the voters cannot be reached. It is off because it cannot check the fleet,
	// and moves no session. Turn it on outside a Kubernetes cluster, before `muster manifests`. See
	// journal/bugs/group-of-an-unfinished-grow-latches.md.
	FilesOnly bool   `help:"For Kubernetes, outside the cluster: only write the files for \"muster manifests\"."`
	Confirm   string `placeholder:"CODE" help:"With --files-only, to retire groups or add witnesses: the code that the operator's pod printed."`
}

func (c *resizeCmd) Run(ctx context.Context) error {
	if err := fleet.CheckGroups(c.Groups); err != nil {
		return err
	}
	f, err := c.open(ctx, c.fleetFlag, fmt.Sprint("resize --groups ", c.Groups))
	if err != nil {
		return err
	}
	f, err = consult(ctx, f, c.DryRun)
	if err != nil {
		return err
	}
	next, err := c.configuration(ctx, f)
	if err != nil {
		return err
	}
	client := admin.NewClient(f)
	if c.FilesOnly {
		return c.writeFiles(f, next)
	}
	if err := c.recall(ctx, client, f); err != nil {
		return err
	}
	if !c.DryRun {
		if err := upkeep.ResumeWitnesses(ctx, c.mover(f)); err != nil {
			return resumable(err, client.Command("resize", "--groups %d", c.Groups))
		}
	}
	plan, err := c.mover(f).NewResize(ctx, c.Groups)
	if err != nil {
		return err
	}
	c.describe(f, next, plan)
	if err := c.check(ctx, f, plan, true); err != nil {
		return err
	}
	if next.Groups > f.Groups {
		if err := cmp.Or(upkeep.CheckHostsAnswer(ctx, client, next), backups.CheckNoneMayBeClosed(ctx, client)); err != nil {
			return err
		}
	}
	if next.Groups < f.Groups {
		if err := recovery.CheckDoubtsRemain(ctx, client, next.Groups); err != nil {
			return err
		}
	}
	if c.DryRun {
		fmt.Println("Nothing has been changed.")
		return nil
	}
	began := time.Now()
	if err := c.resize(ctx, f, next, plan); err != nil {
		return resumable(err, client.Command("resize", "--groups %d", c.Groups))
	}
	fmt.Printf("Done after %.1f s: the hash slots are spread over %s.\n", time.Since(began).Seconds(), admin.Count(c.Groups, "group"))
	return nil
}

// recall puts retired groups back in service, where their disks are, if they may have
// sessions. No plan can be made until they have been heard, so it then returns an error.
func (c *resizeCmd) recall(ctx context.Context, client *admin.Client, f *fleet.Config) error {
	groups := min(c.Groups, len(f.Voters))
	if groups <= f.Groups || c.DryRun {
		return nil
	}
	if client.Census(ctx).LastInUse() < f.Groups {
		return nil
	}
	next, err := f.Resized(f.Voters[:groups], nil)
	if err == nil {
		err = grow(ctx, f, next)
	}
	if err != nil {
		return err
	}
	return fmt.Errorf("the retired groups from %d on may have sessions, so they are back in service at their old "+
		"addresses, and nothing has moved. Once they run on their old disks, see `%s`, and then resize again",
		f.Groups, client.Command("status", ""))
}

// configuration returns what fleet.toml is to say at the end.
func (c *resizeCmd) configuration(ctx context.Context, f *fleet.Config) (*fleet.Config, error) {
	hosts, err := f.NewHosts(c.Hosts)
	namespace, onKubernetes := kube.Namespace(f)
	switch {
	case err != nil:
		return nil, err
	case c.Groups < len(f.KeyHomes):
		return nil, fmt.Errorf("each of the %d homes in fleet.toml needs a group: keep more groups, or remove the homes", len(f.KeyHomes))
	case c.Groups != f.Groups && f.CheckNoneLost() != nil:
		return nil, f.CheckNoneLost()
	case c.Groups != f.Groups && len(f.SecondHomes) > 0:
		m := f.Relocations()[0]
		return nil, fmt.Errorf("%v has yet to finish moving to %s. Run the `muster host remove` that was interrupted "+
			"again, or `%s`, and then resize", m.Voter, m.To, admin.NewClient(f).Command("rebalance", ""))
	case len(hosts) > 0 && (c.Groups < f.Groups || onKubernetes):
		return nil, errors.New("--hosts says where to put new groups, and is not for shrinking or for Kubernetes: leave it out")
	case len(hosts) > 0 && c.Groups == f.Groups && !hasGrownOnto(f, hosts) && !isResuming(ctx, f):
		return nil, fmt.Errorf("--hosts says where to put new groups, and this fleet has %s already. "+
			"A resize moves no voter: leave it out, or ask for more groups", admin.Count(f.Groups, "group"))
	case c.Groups <= f.Groups:
		return f.Resized(f.Voters[:c.Groups], nil)
	case onKubernetes:
		return c.grownOnKubernetes(f, namespace)
	case len(hosts) == 0:
		hosts = f.Hosts()
	case !c.AllowCrowding:
		if err := f.Crossing().CheckLayout(0, hosts, f.Hosts()); err != nil {
			return nil, fmt.Errorf("%w, or pass --allow-crowding", err)
		}
	}
	next, err := f.Resized(f.Extend(c.Groups, hosts), hosts)
	if err == nil {
		next, err = next.WithEnoughWitnesses(hosts)
	}
	if err == nil && next.SharesUnasked() && !f.SharesUnasked() {
		return nil, fmt.Errorf("new groups would share the witnesses' hosts, and %s: leave those out of --hosts", fleet.SharingRisk)
	}
	if err == nil && next.Local() && len(f.Voters) == f.Groups { // a retired voter may still have its own port
		added := next.VotersIn(next.WitnessGroups()[len(f.WitnessVoters):]...)
		if addr, v := takenPort(next, slices.AppendSeq(added, fleet.VotersOf(f.Groups, c.Groups)), ""); addr != "" {
			err = fmt.Errorf("%s is in use, and %v would need it: stop the program that has the port", addr, v)
		}
	}
	return next, err
}

// hasGrownOnto reports whether the fleet is as a grow onto some hosts leaves it, which is with its last group on them.
func hasGrownOnto(f *fleet.Config, hosts []fleet.Host) bool {
	isElsewhere := func(addr string) bool { return !slices.Contains(namesOf(hosts), fleet.HostOf(addr)) }
	return !slices.ContainsFunc(f.Voters[f.Groups-1], isElsewhere)
}

// isResuming reports whether a resize has written fleet.toml, and has not ended.
func isResuming(ctx context.Context, f *fleet.Config) bool {
	census := admin.NewClient(f).Census(ctx)
	return census.Goal() == f.Groups || census.Check() == nil && census.LastInUse() < f.Groups-1
}

func (c *resizeCmd) describe(f, next *fleet.Config, plan *moves.Plan) {
	const rowsShown = 10
	fmt.Printf("The plan for %s, from %s to %d:\n", f.Name, admin.Count(f.Groups, "group"), c.Groups)
	if c.Groups == f.Groups && len(c.Hosts) > 0 {
		fmt.Println("  add no group, and move no voter")
	}
	for group := f.Groups; group < min(c.Groups, f.Groups+rowsShown); group++ {
		fmt.Printf("  add group %d at %s\n", group, strings.Join(next.Voters[group], " "))
	}
	if more := c.Groups - f.Groups - rowsShown; more > 0 {
		fmt.Printf("  add %s more\n", admin.Count(more, "group"))
	}
	for w := len(f.WitnessVoters); w < len(next.WitnessVoters); w++ {
		fmt.Printf("  add witness %d at %s\n", w, strings.Join(next.WitnessVoters[w], " "))
	}
	health.PrintPlan(printer(), plan)
	if c.Groups < f.Groups {
		fmt.Printf("  retire the groups from %d on\n", c.Groups)
	}
}

// resize takes the steps that are still to be taken.
func (c *resizeCmd) resize(ctx context.Context, f, next *fleet.Config, plan *moves.Plan) error {
	if next.Groups > f.Groups {
		if err := grow(ctx, f, next); err != nil {
			return err
		}
		f = next
	} else if next.Groups == f.Groups && f.Bundle() != nil {
		resumeGrow(ctx, f)
	}
	f, err := c.useAddedWitnesses(ctx, f)
	if err != nil {
		return err
	}
	mover := c.mover(f)
	if err := upkeep.Resize(ctx, mover, plan); err != nil {
		return err
	}
	if next.Groups < f.Groups {
		return c.retire(ctx, mover, plan, next)
	}
	publishRecords(ctx, f, fmt.Sprint("the groups after resize --groups ", c.Groups))
	return nil
}

// grow publishes the new groups, and writes a join file for each host that is new with them.
func grow(ctx context.Context, f, next *fleet.Config) error {
	known := namesOf(f.Members())
	if err := f.Become(next); err != nil {
		return err
	}
	if err := spread(ctx, next); err != nil {
		return err
	}
	fmt.Println("A running `muster up` now starts the new voters. Without one, start each with `muster serve`.")
	added := slices.DeleteFunc(namesOf(next.Members()), func(name string) bool { return slices.Contains(known, name) })
	if len(added) == 0 {
		return nil
	}
	return writeJoins(next, added...)
}

// resumeGrow writes the join files that an interrupted grow has left out.
// Another folder may have written them, so this tells of a failure and does not return it.
func resumeGrow(ctx context.Context, f *fleet.Config) {
	formed := admin.NewClient(f).Census(ctx).LastInUse() + 1
	if formed >= f.Groups {
		return
	}
	if hosts := f.Uninvited(formed); len(hosts) > 0 {
		if err := writeJoins(f, hosts...); err != nil {
			fmt.Println("No join file has been written:", err)
		}
	}
}

// retire closes the emptied groups, and takes them out of fleet.toml.
func (c *resizeCmd) retire(ctx context.Context, mover *moves.Mover, plan *moves.Plan, next *fleet.Config) error {
	f := mover.Config
	if err := recovery.CheckDoubtsRemain(ctx, mover.Client, next.Groups); err != nil { // another operator may have recovered one meanwhile
		return err
	}
	if onKubernetes(f) && !f.HasAuthority() {
		if err := mover.Run(ctx, plan); err != nil {
			return err
		}
		fmt.Printf("The groups from %d on are empty. In the folder outside the cluster, run\n  muster resize --groups %[1]d --files-only --confirm %s\n",
			next.Groups, retiring(f, next).code(time.Now()))
		return nil
	}
	fmt.Printf("The groups from %d on are empty, and go on redirecting clients for %v.\n", next.Groups, c.Linger)
	if err := mover.Linger(ctx, c.Linger); err != nil {
		return err
	}
	// Hosts may have been added or removed while the hash slots moved.
	latest, err := catchUp(ctx, f)
	if err != nil {
		return err
	} else if latest.Groups != f.Groups {
		return errors.New("another operator has resized the fleet meanwhile")
	}
	next, err = c.configuration(ctx, latest)
	if err != nil {
		return err
	}
	if err := c.mover(latest).Run(ctx, plan); err != nil {
		return err
	}
	if err := latest.Become(next); err != nil {
		return err
	}
	if err := spread(ctx, next); err != nil {
		return err
	}
	var retired []int
	for group := next.Groups; group < f.Groups; group++ {
		retired = append(retired, group)
	}
	deadline := time.Now().Add(stopPatience)
	for upkeep.Running(ctx, mover.Client, retired...) > 0 && time.Now().Before(deadline) {
		time.Sleep(followEvery)
	}
	if last := mover.Census(ctx).LastInUse(); last >= next.Groups {
		return fmt.Errorf("another operator has put group %d to use again: keep its voters and their disks, and run `%s`",
			last, mover.Command("resize", "--groups %d", last+1))
	}
	if upkeep.Running(ctx, mover.Client, retired...) > 0 {
		fmt.Println("Voters of the retired groups are still running. They hold no sessions: stop them.")
	}
	return nil
}
