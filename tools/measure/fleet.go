package main

import (
	"fmt"
	"os/exec"
	"path/filepath"

	"example.com/muster/client"
	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/bench/threezones"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/protocol/roster"
)

// startFleet starts what is to be measured, and returns a function to call once it has been.
// The measured build's own `init` writes the folder, since it may not be able to read one of this tree's.
func (l *lab) startFleet(c *commands, options rig.Options) (release func()) {
	var flags []string
	if c.Secure {
		flags = append(flags, "--client-tls", "required", "--client-password", "required")
	}
	if c.MaxStoreMib != 0 {
		flags = append(flags, "--max-store-mib", fmt.Sprint(c.MaxStoreMib))
	}
	if c.SixSlots {
		flags = append(flags, "--witness-slots", "6")
	}
	if options.Network != nil && c.Apart == nil {
		l.Fleet = rig.New(l, options)
		l.voters = l.Boot()
		return func() {}
	} else if options.Network != nil {
		l.zones = rig.New(l, options).Deploy(threezones.Zones, flags...)
		l.Fleet = l.zones.Fleet
		return func() {}
	}

	const groupPorts = fleet.Slots * fleet.PortsPerVoter
	below := roster.MaxSlots * fleet.PortsPerVoter * fleet.Settings{}.WitnessesFor(c.Fleet)
	ports, err := rig.ReservePorts(below + groupPorts*c.Fleet)
	l.Must(err)
	dir := filepath.Join(options.Root, "fleet")
	flags = append(flags, "--dir", dir, "--groups", fmt.Sprint(c.Fleet), "--base-port", fmt.Sprint(ports.First+below))
	if out, err := exec.CommandContext(l.Ctx, c.Muster, append([]string{"init"}, flags...)...).CombinedOutput(); err != nil {
		l.Fatalf("muster init: %v\n%s", err, out)
	}
	config, err := fleet.Load(dir)
	l.Must(err)
	if c.SyncDelay > 0 {
		l.delaySyncs(c.SyncDelay)
	}
	l.Fleet = rig.Open(l, config, options)
	if c.Floor {
		l.floor = l.startSelf(l.self(floorEnv + "=" + dir))
	} else {
		l.voters = l.Boot()
	}
	return ports.Release
}

func (l *lab) clientOptions() client.Options {
	options := client.Options{Addrs: []string{l.Config.Addr(0, 0)}}
	var err error
	options.TLS, options.Password, err = l.Config.ClientCredentials(fleet.HostOf(options.Addrs[0]))
	l.Must(err)
	return options
}

// dial returns a Go client of the fleet.
func (l *lab) dial() *client.Client {
	c, err := client.Dial(l.Ctx, l.clientOptions())
	l.Must(err)
	return c
}
