package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/kube"
)

// witnessesFlag is embedded by the subcommands that make a fleet.
type witnessesFlag struct {
	// [fleet.Settings] says what a single witness gains, why it is off and when to choose it. See journal/witnesses.md.
	Witnesses int64 `nonzero:"" placeholder:"N" help:"How many witnesses keep a record of each group of a new fleet: 2 (the default), so that one may be down, or 1."`
}

type initCmd struct {
	fleetFlag
	Groups     int      `required:"" placeholder:"N" help:"How many groups of five voters. \"muster resize\" changes it later."`
	BasePort   int      `nonzero:"" default:"7000" placeholder:"P" help:"The first port on each host (default: ${default}). A voter takes three."`
	Hosts      []string `xor:"where" placeholder:"HOST[@ZONE]" help:"The machines to spread the voters over (default: 127.0.0.1 alone)."`
	Kubernetes string   `xor:"where" placeholder:"NAMESPACE" help:"Give the voters the names of pods in this namespace, for \"muster manifests\"."`
	witnessesFlag
	WitnessHosts []string `placeholder:"HOST[@ZONE]" help:"Machines for the witnesses alone, so that no restore of the others takes them back too (default: those of --hosts)."`
	// AllowCrowding lets a fleet run on too few hosts or zones. It is off because the loss of one host or zone then costs
	// a group more voters than it should. Turn it on for a trial, or until more hosts arrive. See journal/placement.md.
	AllowCrowding bool `help:"Accept hosts that put two voters of a group on one host, or too many in one zone."`

	// These four go into fleet.toml. [fleet.Settings] says what each choice gains, why it is off and when to make it, and
	// names its journal entry.
	RollCall          string `enum:"auto,manual,fenced" default:"auto" help:"Whether a group that lost its majority restarts by itself: ${enum}."`
	SupersededStorage string `enum:"refuse,rebuild" default:"refuse" help:"What a voter does on an outdated copy of its disk: ${enum}."`
	ClientTLS         string `enum:"auto,required,off" default:"auto" help:"TLS for clients: ${enum}. Auto requires it except on loopback."`
	ClientPassword    string `enum:"auto,required,off" default:"auto" help:"A password for clients: ${enum}."`
	MaxStoreMiB       int64  `nonzero:"" name:"max-store-mib" placeholder:"MIB" help:"The size at which a group answers OOM. It decides how much memory a voter needs (default: 2048)."`
}

func (c *initCmd) Run() error {
	options, err := c.options()
	if err != nil {
		return err
	}
	f, err := fleet.Init(c.Dir, options)
	if err != nil {
		return err
	}
	fmt.Printf("Wrote %s to %s: %d voters in groups of five.\n", f.Name, c.Dir, (f.Groups+len(f.WitnessVoters))*fleet.Slots)
	describeWitnesses(f)
	if len(fleet.Zones(options.Hosts)) == 2 {
		fmt.Println("With two zones, one holds a majority of each group: it takes three to survive the loss of any.")
	}
	switch {
	case c.Kubernetes != "":
		fmt.Printf("Each pod will ask for %d MiB of memory, because max_store_mib is %d in fleet.toml.\n", f.VoterMemoryMiB(), f.MaxStoreMiB)
		fmt.Printf("Next:\n  %s\n", strings.Join(kube.InstallSteps(f), "\n  "))
	case len(c.Hosts) > 0:
		if err := writeJoins(f, namesOf(slices.Concat(options.Hosts, options.WitnessHosts))...); err != nil {
			return err
		}
		fmt.Printf("Nothing more is ever copied to a host. Then run here, once:\n  muster form --dir %s\n", c.Dir)
	default:
		fmt.Printf("Next: muster up --dir %s\n", c.Dir)
	}
	return nil
}

// describeWitnesses says what an operator must know of them.
func describeWitnesses(f *fleet.Config) {
	fmt.Printf("%d of those voters are witnesses', which remember how far each group has come. Never copy or restore their disks.\n",
		len(f.WitnessVoters)*fleet.Slots)
	if f.WitnessesShareHosts() && !f.Local() {
		fmt.Println("They share the groups' hosts, so keep each host's folder witness/ out of its snapshots. --witness-hosts would give them their own.")
	}
}

func (c *initCmd) options() (fleet.Options, error) {
	o := fleet.Options{
		Groups: c.Groups, BasePort: c.BasePort, Unbundled: c.Kubernetes != "",
		Settings: fleet.Settings{
			RollCall: c.RollCall, SupersededStorage: c.SupersededStorage,
			ClientTLS: c.ClientTLS, ClientPassword: c.ClientPassword, MaxStoreMiB: c.MaxStoreMiB, Witnesses: c.Witnesses,
		},
	}
	if err := fleet.CheckGroups(c.Groups); err != nil {
		return o, err
	}
	switch {
	case len(c.WitnessHosts) > 0 && len(c.Hosts) == 0:
		return o, errors.New("--witness-hosts needs --hosts")
	case c.Kubernetes != "":
		o.Voters = kube.Addresses(c.Groups, c.Kubernetes, c.BasePort)
		o.WitnessVoters = kube.WitnessAddresses(max(o.WitnessesFor(c.Groups), 0), c.Kubernetes, c.BasePort)
	}
	all, err := fleet.ParseHosts(slices.Concat(c.Hosts, c.WitnessHosts))
	if err != nil {
		return o, err
	}
	o.Hosts, o.WitnessHosts = all[:len(c.Hosts)], all[len(c.Hosts):]
	if len(o.Hosts) == 0 || c.AllowCrowding {
		return o, nil
	}
	if len(o.WitnessHosts) > 0 {
		if err := fleet.CheckSpread(o.WitnessHosts); err != nil {
			return o, fmt.Errorf("--witness-hosts: %w, or pass --allow-crowding", err)
		}
	}
	if err := fleet.CheckSpread(o.Hosts); err != nil {
		return o, fmt.Errorf("%w, or pass --allow-crowding", err)
	}
	return o, nil
}
