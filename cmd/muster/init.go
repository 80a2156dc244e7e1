package main

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/kube"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

// witnessesFlag is embedded by the subcommands that make a fleet.
type witnessesFlag struct {
	// [fleet.Settings] says what a single witness gains, why it is off and when to choose it. See journal/witnesses.md.
	Witnesses int64 `nonzero:"" placeholder:"N" help:"How many witnesses keep a record of each group of a new fleet: 2 (the default), so that one may be down, or 1."`
}

// sharingFlags are embedded by the subcommands that place witnesses. A fleet on several hosts needs one of the two.
type sharingFlags struct {
	WitnessHosts []string `xor:"sharing" placeholder:"HOST[@ZONE]" help:"Machines for the witnesses alone, so that no restore of the others takes them back too."`
	// WitnessesShareHosts saves five small machines. It is off because three hosts that are restored or cloned can then lose
	// saved writes. Turn it on only if no host is ever snapshotted. See journal/witnesses-beside-data.md.
	WitnessesShareHosts bool `xor:"sharing" help:"Put the witnesses on the groups' machines instead. Restoring or cloning three of those can then lose saved writes unnoticed."`
}

// demandFlags are a [fleet.Demand].
type demandFlags struct {
	Sessions     int64 `and:"demand" xor:"store" nonzero:"" placeholder:"N" help:"The most sessions that the fleet will hold. The groups, their memory and their volumes are then sized to fit."`
	SessionBytes int64 `and:"demand" placeholder:"BYTES" help:"The mean size of a session's key, owner and value."`
	Labels       int64 `placeholder:"N" help:"How many aliases and tags a session has, on average, counting a hash tag in its key (default: 0)."`
	Writes       int64 `and:"demand" placeholder:"N" help:"The fleet's writes a second in its busiest hour."`
	Reads        int64 `and:"demand" placeholder:"N" help:"Its reads a second."`
}

type initCmd struct {
	fleetFlag
	Groups int `nonzero:"" placeholder:"N" help:"How many groups of five voters (default: what --sessions calls for). \"muster resize\" changes it later."`
	demandFlags
	BasePort   int      `nonzero:"" default:"7000" placeholder:"P" help:"The first port on each host (default: ${default}). A voter takes three."`
	Hosts      []string `xor:"where" placeholder:"HOST[@ZONE]" help:"The machines to spread the voters over (default: 127.0.0.1 alone)."`
	Kubernetes string   `xor:"where" placeholder:"NAMESPACE" help:"Give the voters the names of pods in this namespace, for \"muster manifests\"."`
	PodZones   []string `placeholder:"FIRST,SECOND" help:"The two zones of a Kubernetes cluster that has no third. Each pod is pinned to one."`
	witnessesFlag
	WitnessPairs int `nonzero:"" placeholder:"N" help:"How many pairs of witnesses share the groups (default: one for each 40, or more if --writes calls for it)."`
	WitnessSlots int `enum:"0,5,6" default:"0" placeholder:"5|6" help:"The slots of each witness. Six restart without any one (default: 6 on Kubernetes, or if --witness-hosts has room, and 5 on shared hosts)."`
	sharingFlags
	// AllowCrowding lets a fleet run on too few hosts or zones. It is off because the loss of one host or zone then costs
	// a group more voters than it should. Turn it on for a trial, or until more hosts arrive. See journal/placement.md.
	AllowCrowding bool `help:"Accept hosts that put two voters of a group on one host, or leave one zone with both its majority and its witnesses'. Losing that zone can lose saved writes."`

	// These go into fleet.toml. [fleet.Settings] says what each choice gains, why it is off and when to make it, and
	// names its journal entry.
	RollCall          string `enum:",auto,manual,fenced" default:"" placeholder:"auto|manual|fenced" help:"Whether a group that lost its majority restarts by itself (default: auto)."`
	SecondSite        string `enum:",sync,async" default:"" placeholder:"sync|async" help:"Whether a fleet in two zones saves each write in both (default: sync). With async, a zone's loss can lose saved writes."`
	SupersededStorage string `enum:"refuse,rebuild" default:"refuse" help:"What a voter does on an outdated copy of its disk: ${enum}."`
	ClientTLS         string `enum:"auto,required,off" default:"auto" help:"TLS for clients: ${enum}. Auto requires it except on loopback."`
	ClientPassword    string `enum:"auto,required,off" default:"auto" help:"A password for clients: ${enum}."`
	MaxStoreMiB       int64  `nonzero:"" xor:"store" name:"max-store-mib" placeholder:"MIB" help:"The size at which a group answers OOM. It decides how much memory a voter needs (default: 2048)."`
}

func (c *initCmd) Run() error {
	options, err := c.options()
	if err != nil {
		return err
	}
	if draft, err := options.Draft(c.Dir); err == nil && draft.SharesUnasked() {
		return fleet.ErrSharing
	}
	f, err := fleet.Init(c.Dir, options)
	if err != nil {
		return err
	}
	fmt.Printf("Wrote %s to %s: %d voters.\n", f.Name, c.Dir, len(slices.Collect(f.Everyone())))
	describeWitnesses(f)
	if len(c.Hosts) > 0 {
		describeHeirs(cmp.Or(f.Published(), f))
	}
	if x := f.Crossing(); x.Exists() {
		fmt.Printf("The groups have their majority in %s, and each write waits for %s too. If either zone is lost, no write is, but the fleet waits for `muster site lose`.\n", x.First, x.Second)
	} else if len(fleet.Zones(options.Hosts)) == 2 || len(f.PodZones) > 0 {
		fmt.Println("With two zones, one holds a majority of each group, and its loss can lose saved writes.")
	}
	if c.Sessions > 0 || !f.Local() {
		c.describeSizes(f)
	}
	switch {
	case c.Kubernetes != "":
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
		len(f.VotersIn(f.WitnessGroups()...)))
	if f.Shape(witness.Group(0)) == roster.Five && !f.Local() {
		fmt.Println("Each witness has five slots, so after a power cut it waits for all five hosts. With six it does without one: see `muster widen --help`.")
	}
	if f.WitnessesShareHosts() && !f.Local() {
		fmt.Println("They share the groups' hosts, so keep each host's folder witness/ out of its snapshots.")
	}
}

// describeHeirs says how much of a dead host would be replaced unaided.
func describeHeirs(f *fleet.Config) {
	heirs, voters := f.CountHeirs(), len(slices.Collect(f.Everyone()))
	fmt.Printf("%d of those voters have an heir on another host, which takes over after %.0f s of silence.", heirs, f.HealAfter().Seconds())
	if heirs < voters {
		fmt.Print(" All would have one if each zone had two hosts for each voter that a group or a witness has there.")
	}
	fmt.Println()
}

// describeSizes says what the data voters need, and why.
func (c *initCmd) describeSizes(f *fleet.Config) {
	voters := int64(f.Groups * fleet.Slots)
	fmt.Printf("It has %s, and max_store_mib is %d. So reserve %d MiB of memory for each data voter, limit it to %d, and give it %d GiB of disk.\n",
		admin.Count(f.Groups, "group"), f.MaxStoreMiB, f.ReservedMemoryMiB(), f.VoterMemoryMiB(), f.AmpleDiskGiB())
	fmt.Printf("That is %d GiB of memory and %d GiB of disk in all.\n", (voters*f.ReservedMemoryMiB()+1023)/1024, voters*f.AmpleDiskGiB())
	if advised := fleet.Demand(c.demandFlags).Groups(); c.Sessions == 0 && c.MaxStoreMiB == 0 {
		fmt.Println("--sessions would size a new fleet for its own load, which may take far less.")
	} else if f.Groups < advised {
		fmt.Printf("That load calls for %d groups. Fewer are slower to restart, and a storm may overload them.\n", advised)
	}
}

// size fills in the groups, witnesses and max_store_mib that the demand calls for, if one was given.
func size(o *fleet.Options, d fleet.Demand) (err error) {
	switch {
	case d.Sessions == 0 && d.Labels != 0:
		return errors.New("--labels needs --sessions")
	case d.Sessions == 0 && o.Groups == 0:
		return errors.New("pass --groups, or else --sessions, --session-bytes, --writes and --reads")
	case d.Sessions == 0:
		return fleet.CheckGroups(o.Groups)
	}
	o.Groups = cmp.Or(o.Groups, d.Groups())
	if err := cmp.Or(d.Check(), fleet.CheckGroups(o.Groups)); err != nil {
		return err
	}
	o.WitnessPairs = cmp.Or(o.WitnessPairs, min(d.WitnessPairs(o.Groups), o.MostWitnessPairs()))
	o.MaxStoreMiB, err = d.StoreMiB(o.Groups)
	return err
}

func (c *initCmd) options() (fleet.Options, error) {
	o := fleet.Options{
		Groups: c.Groups, WitnessPairs: c.WitnessPairs, WitnessSlots: c.WitnessSlots, BasePort: c.BasePort, Unbundled: c.Kubernetes != "", AcceptsSharing: c.WitnessesShareHosts, PodZones: c.PodZones,
		NamesHeirs: len(c.Hosts) > 0,
		Settings: fleet.Settings{
			RollCall: c.RollCall, SecondSite: c.SecondSite, SupersededStorage: c.SupersededStorage,
			ClientTLS: c.ClientTLS, ClientPassword: c.ClientPassword, MaxStoreMiB: c.MaxStoreMiB, Witnesses: c.Witnesses,
		},
	}
	if err := size(&o, fleet.Demand(c.demandFlags)); err != nil {
		return o, err
	}
	switch {
	case o.WitnessPairs < 0 || o.WitnessPairs > o.MostWitnessPairs():
		return o, fmt.Errorf("--witness-pairs is %d: for %s it must be from 1 to %d", o.WitnessPairs, admin.Count(o.Groups, "group"), o.MostWitnessPairs())
	case len(c.WitnessHosts) > 0 && len(c.Hosts) == 0:
		return o, errors.New("--witness-hosts needs --hosts")
	case c.Kubernetes != "":
		o.MaxStoreMiB = cmp.Or(o.MaxStoreMiB, fleet.DefaultMaxStoreMiB)
		o.VolumeGiB = o.AmpleDiskGiB()
		o.Voters = kube.Addresses(o.Groups, c.Kubernetes, c.BasePort)
		if !c.WitnessesShareHosts {
			o.WitnessSlots = cmp.Or(o.WitnessSlots, roster.MaxSlots)
		}
		o.WitnessVoters = kube.MoreWitnessAddresses(nil, max(o.WitnessCount(), 0), o.WitnessShape(), c.Kubernetes, c.BasePort)
	}
	all, err := fleet.ParseHosts(slices.Concat(c.Hosts, c.WitnessHosts))
	if err != nil {
		return o, err
	}
	o.Hosts, o.WitnessHosts = all[:len(c.Hosts)], all[len(c.Hosts):]
	if len(o.Hosts) == 0 || c.AllowCrowding {
		return o, nil
	}
	x, witnessHosts := o.Crossing(), o.Hosts
	if len(o.WitnessHosts) > 0 {
		witnessHosts = o.WitnessHosts
		if err := x.CheckLayout(witness.Group(0), o.WitnessHosts, o.Hosts); err != nil {
			return o, fmt.Errorf("--witness-hosts: %w, or pass --allow-crowding", err)
		}
	}
	if err := cmp.Or(x.CheckLayout(0, o.Hosts, o.WitnessHosts), x.CheckLayout(witness.Group(0), witnessHosts, o.Hosts)); err != nil {
		return o, fmt.Errorf("%w, or pass --allow-crowding", err)
	}
	if err := x.CheckSixSlots(witnessHosts); err != nil && o.WitnessShape() == roster.Six {
		return o, fmt.Errorf("--witness-slots: %w, or pass --allow-crowding", err)
	}
	return o, nil
}
