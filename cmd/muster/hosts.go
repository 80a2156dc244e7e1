package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"text/tabwriter"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/bundles"
	"example.com/muster/internal/operate/moves"
	"example.com/muster/internal/operate/upkeep"
)

type hostCmd struct {
	fleetFlag
	Add    hostAddCmd    `cmd:"" help:"Give a host a key and write its join file, or write that file again."`
	List   hostListCmd   `cmd:"" help:"List the hosts, and which version of the fleet's files each has."`
	Remove hostRemoveCmd `cmd:"" help:"Move a host's voters to the others, and make its credentials useless."`
	Revoke hostRevokeCmd `cmd:"" help:"Take a stolen host's key and certificates away at once, without moving its voters."`
}

var errNoHosts = errors.New("on Kubernetes the scheduler chooses the machines, so the fleet has no hosts of its own")

// loadForHosts reads the folder for a change of hosts, once it has caught up with the fleet.
func (c fleetFlag) loadForHosts(ctx context.Context) (*fleet.Config, error) {
	f, err := c.load()
	if err != nil {
		return nil, err
	} else if onKubernetes(f) {
		return nil, errNoHosts
	}
	return reconcile(ctx, f)
}

type hostAddCmd struct {
	Host string `arg:"" name:"name[@zone]" help:"The name or IP address by which others reach the host, and its zone."`
	// ForWitnesses keeps the host's disks apart from any data group's. It is off because most hosts are for the groups. Turn
	// it on to add to, or replace, the hosts that `init --witness-hosts` named. See journal/witness-hosts.md.
	ForWitnesses bool `help:"Keep it for the witnesses, which plans then put only on such hosts."`
}

func (c *hostAddCmd) Run(ctx context.Context, parent *hostCmd) error {
	f, err := parent.loadForHosts(ctx)
	if err != nil {
		return err
	}
	h, err := newHostOf(f, c.Host)
	if err != nil {
		return err
	}
	add := f.AddHost
	if c.ForWitnesses {
		add = f.AddWitnessHost
	}
	if err := add(ctx, h); err != nil {
		return err
	}
	if h.Zone != "" && f.Zones[h.Zone] == nil {
		fmt.Printf("%s is a new zone, beside %s. If that is a slip, correct fleet.toml and run `muster apply` "+
			"before any voter moves.\n", h.Zone, admin.FirstFew(slices.Sorted(maps.Keys(f.Zones))))
	}
	if err := spread(ctx, f); err != nil {
		return err
	}
	f, err = parent.load()
	if err != nil {
		return err
	}
	if err := writeJoins(f, h.Name); err != nil {
		return err
	}
	if moves := f.Rebalance(f.Destinations()); len(moves) > 0 && f.CheckNoneLost() == nil {
		fmt.Printf("Then `%s` would do this:\n", admin.NewClient(f).Command("rebalance", ""))
		upkeep.PrintRelocations(printer(), f, moves)
	}
	return nil
}

// newHostOf reads a host that an operator adds to a fleet.
func newHostOf(f *fleet.Config, spec string) (fleet.Host, error) {
	hosts, err := f.NewHosts([]string{spec})
	if err != nil {
		return fleet.Host{}, err
	}
	h := hosts[0]
	if zone := f.ZoneOf(h.Name); zone != "" && zone != h.Zone {
		return h, fmt.Errorf("%s is in zone %s: to change that, edit fleet.toml and run `muster apply`", h.Name, zone)
	} else if h.Zone != "" && len(f.Zones) == 0 {
		return h, fmt.Errorf("this fleet's hosts have no zones: write just %s", h.Name)
	}
	return h, nil
}

// writeJoins writes some hosts' join files, and says what to do with them.
func writeJoins(f *fleet.Config, hosts ...string) error {
	if err := f.WriteJoin(hosts...); err != nil {
		return err
	}
	name := "NAME"
	if len(hosts) == 1 {
		name = hosts[0]
	}
	fmt.Printf("Copy %s to %s. It holds that host's key, so keep it from others. Start the host with\n"+
		"  muster up --dir D --join %s\n", f.JoinPath(name), admin.FirstFew(hosts), name+fleet.JoinSuffix)
	return nil
}

func namesOf(hosts []fleet.Host) (names []string) {
	for _, h := range hosts {
		names = append(names, h.Name)
	}
	return names
}

type hostRevokeCmd struct {
	Name string `arg:"" help:"The host's name."`
}

func (c *hostRevokeCmd) Run(ctx context.Context, parent *hostCmd) error {
	f, err := parent.loadForHosts(ctx)
	if err != nil {
		return err
	}
	if err := moves.CheckRevocation(ctx, admin.NewClient(cmp.Or(f.Published(), f)), c.Name); err != nil {
		return err
	}
	if err := f.RevokeStolenHost(ctx, c.Name); err != nil {
		return err
	}
	fmt.Printf("%s can read no later change, and its certificates are refused. "+
		"`muster host add %[1]s` gives it new ones.\nClients trust it until the authority is rotated, and it had keys that other hosts share: "+
		"go on with \"After a theft\" in SECURITY.md.\n", c.Name)
	return spread(ctx, f)
}

type hostListCmd struct{}

func (c *hostListCmd) Run(ctx context.Context, f *fleet.Config) error {
	members := namesOf(f.Members())
	names := slices.Concat(members, namesOf(f.EveryHost()))
	slices.Sort(names)
	states := bundles.NewExchange(f, "").Describe(ctx)
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NAME\tZONE\tVOTERS\tFILES")
	for _, name := range slices.Compact(names) {
		state, voters := states[name], len(f.VotersOn(name))
		if members != nil && !slices.Contains(members, name) {
			state = "its key has been revoked"
		} else if voters == 0 {
			state = "unknown, as it runs no voter"
		}
		fmt.Fprintf(table, "%s\t%s\t%d\t%s\n", name, cmp.Or(f.ZoneOf(name), "-"), voters, state)
	}
	return table.Flush()
}
