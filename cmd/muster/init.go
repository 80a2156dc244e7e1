package main

import (
	"fmt"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/kube"
)

type initCmd struct {
	fleetFlag
	Groups     int      `required:"" placeholder:"N" help:"How many groups of five voters. \"muster resize\" changes it later."`
	BasePort   int      `default:"7000" placeholder:"P" help:"The first port on each host (default: ${default}). A voter takes three."`
	Hosts      []string `xor:"where" placeholder:"HOST[@ZONE]" help:"The machines to spread the voters over (default: 127.0.0.1 alone)."`
	Kubernetes string   `xor:"where" placeholder:"NAMESPACE" help:"Give the voters the names of pods in this namespace, for \"muster manifests\"."`
	// AllowCrowding lets a fleet run on too few hosts or zones. That gain was not measured. It is off because the loss of
	// one host or zone then costs a group more voters than it should. Turn it on for a trial, or until more hosts arrive.
	// See journal/placement.md.
	AllowCrowding bool `help:"Accept hosts that put two voters of a group on one host, or too many in one zone."`

	// These four go into fleet.toml. [fleet.Settings] says what each choice gains, why it is off and when to make it, and
	// names its journal entry.
	RollCall          string `enum:"auto,manual" default:"auto" help:"Whether a group that lost its majority restarts by itself: ${enum}."`
	SupersededStorage string `enum:"refuse,rebuild" default:"refuse" help:"What a voter does on an outdated copy of its disk: ${enum}."`
	ClientTLS         string `enum:"auto,required,off" default:"auto" help:"TLS for clients: ${enum}. Auto requires it except on loopback."`
	ClientPassword    string `enum:"auto,required,off" default:"auto" help:"A password for clients: ${enum}."`
	MaxStoreMiB       int64  `name:"max-store-mib" placeholder:"MIB" help:"The size at which a group answers OOM. It decides how much memory a voter needs (default: 2048)."`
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
	fmt.Printf("Wrote %s to %s: %d voters in groups of five.\n", f.Name, c.Dir, f.Groups*fleet.Slots)
	describeHolders(f)
	if len(fleet.Zones(options.Hosts)) == 2 {
		fmt.Println("With two zones, one holds a majority of each group: it takes three to survive the loss of any.")
	}
	switch {
	case c.Kubernetes != "":
		fmt.Printf("Each pod will ask for %d MiB of memory, because max_store_mib is %d in fleet.toml.\n", f.VoterMemoryMiB(), f.MaxStoreMiB)
		fmt.Printf(`Next:
  kubectl create namespace %[2]s
  kubectl label namespace %[2]s pod-security.kubernetes.io/enforce=privileged   # voters use the host's network
  muster manifests --dir %[1]s --image IMAGE | kubectl apply -f -
  kubectl -n %[2]s exec operator-0 -- muster form
`, c.Dir, c.Kubernetes)
	case len(c.Hosts) > 0:
		if err := writeJoins(f, namesOf(options.Hosts)...); err != nil {
			return err
		}
		fmt.Printf("Nothing more is ever copied to a host. Then run here, once:\n  muster form --dir %s\n", c.Dir)
	default:
		fmt.Printf("Next: muster up --dir %s\n", c.Dir)
	}
	return nil
}

// describeHolders says who will remember each group's progress, so that a rollback of its disks is noticed.
func describeHolders(f *fleet.Config) {
	const listed = 5
	if f.Groups == 1 {
		fmt.Println("With one group there is no other to hold its marks, so only the Go client would notice a restore of its disks.")
		return
	}
	fmt.Println("Other groups' voters will hold each group's marks, so that a restore of its disks is noticed:")
	for group := range min(f.Groups, listed) {
		fmt.Printf("  group %d: %v\n", group, f.Holders(group))
	}
	if f.Groups > listed {
		fmt.Println("  and so on: `muster status --group G` lists a group's holders.")
	}
}

func (c *initCmd) options() (fleet.Options, error) {
	o := fleet.Options{
		Groups: c.Groups, BasePort: c.BasePort, Unbundled: c.Kubernetes != "",
		Settings: fleet.Settings{
			RollCall: c.RollCall, SupersededStorage: c.SupersededStorage,
			ClientTLS: c.ClientTLS, ClientPassword: c.ClientPassword, MaxStoreMiB: c.MaxStoreMiB,
		},
	}
	if err := fleet.CheckGroups(c.Groups); err != nil {
		return o, err
	}
	if c.Kubernetes != "" {
		o.Voters = kube.Addresses(c.Groups, c.Kubernetes, c.BasePort)
	}
	var err error
	o.Hosts, err = fleet.ParseHosts(c.Hosts)
	if err != nil || len(o.Hosts) == 0 || c.AllowCrowding {
		return o, err
	}
	if err := fleet.CheckSpread(o.Hosts); err != nil {
		return o, fmt.Errorf("%w, or pass --allow-crowding", err)
	}
	return o, nil
}
