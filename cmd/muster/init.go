package main

import (
	"fmt"

	"example.com/muster/internal/fleet"
)

type initCmd struct {
	fleetFlag
	Groups        int      `required:"" placeholder:"N" help:"How many groups of five voters. It can never change."`
	BasePort      int      `default:"7000" placeholder:"P" help:"The first port on each host (default: ${default}). A voter takes three."`
	Hosts         []string `placeholder:"HOST[@ZONE]" help:"The machines to spread the voters over (default: 127.0.0.1 alone)."`
	AllowCrowding bool     `help:"Accept hosts that put two voters of a group on one host, or too many in one zone."`

	RollCall          string `enum:"auto,manual" default:"auto" help:"Whether a group that lost its majority restarts by itself: ${enum}."`
	SupersededStorage string `enum:"refuse,rebuild" default:"refuse" help:"What a voter does on an outdated copy of its disk: ${enum}."`
	ClientTLS         string `enum:"auto,required,off" default:"auto" help:"TLS for clients: ${enum}. Auto requires it except on loopback."`
	ClientPassword    string `enum:"auto,required,off" default:"auto" help:"A password for clients: ${enum}."`
}

func (c *initCmd) Run() error {
	hosts, err := fleet.ParseHosts(c.Hosts)
	if err != nil {
		return err
	}
	if len(hosts) > 0 && !c.AllowCrowding {
		if err := fleet.CheckSpread(hosts); err != nil {
			return fmt.Errorf("%w, or pass --allow-crowding", err)
		}
	}
	f, err := fleet.Init(c.Dir, fleet.Options{
		Groups: c.Groups, Hosts: hosts, BasePort: c.BasePort,
		Settings: fleet.Settings{
			RollCall: c.RollCall, SupersededStorage: c.SupersededStorage,
			ClientTLS: c.ClientTLS, ClientPassword: c.ClientPassword,
		},
	})
	if err != nil {
		return err
	}
	fmt.Printf("Wrote %s to %s: %d voters in groups of five.\n", f.Name, c.Dir, f.Groups*fleet.Slots)
	if len(hosts) == 0 {
		fmt.Printf("Next: muster up --dir %s\n", c.Dir)
		return nil
	}
	if len(fleet.Zones(hosts)) == 2 {
		fmt.Println("With two zones, one holds a majority of each group: it takes three to survive the loss of any.")
	}
	fmt.Printf(`Next: copy fleet.toml and credentials/ to each host, keeping operator/ to yourself. Then
  on each host:  muster up --dir %[1]s --host NAME
  here, once:    muster form --dir %[1]s
`, c.Dir)
	return nil
}
