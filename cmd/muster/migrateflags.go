package main

import (
	"errors"
	"fmt"
	"net"
	"os"
	"sync/atomic"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/upgrade"
)

// placementFlags say where a fleet from an earlier release gets its witnesses.
type placementFlags struct {
	// [fleet.Settings] says what a single witness gains, why it is off and when to choose it. See journal/witnesses.md.
	Witnesses int64 `nonzero:"" placeholder:"N" help:"For a fleet without witnesses: how many are to keep a record of each group, 2 (the default) or 1."`
	sharingFlags
	WitnessPort uint16 `nonzero:"" placeholder:"P" help:"They take the free ports below this one (default: the base port, or else 30000)."`
}

func (c placementFlags) newUpgrade(f *fleet.Config, patience time.Duration) (*upgrade.Upgrade, error) {
	u := &upgrade.Upgrade{
		Mover: newMover(f, patience), Spread: spread, Out: os.Stdout,
		Placement: fleet.WitnessPlacement{PerGroup: c.Witnesses, AcceptsSharing: c.WitnessesShareHosts, Port: int(c.WitnessPort), IsTaken: isTaken},
	}
	if len(c.WitnessHosts) == 0 {
		return u, nil
	} else if onKubernetes(f) {
		return nil, errors.New("on Kubernetes, leave out --witness-hosts: `muster manifests --witness-nodes` places the witnesses")
	}
	hosts, err := f.NewHosts(c.WitnessHosts)
	if err == nil {
		err = fleet.CheckSpread(hosts)
	}
	if err == nil && len(fleet.Zones(f.Hosts())) >= fleet.FewestDomains { // with fewer, the groups survive no zone anyway
		err = fleet.CheckZoneLoss(hosts, f.Hosts())
	}
	if err != nil {
		return nil, fmt.Errorf("--witness-hosts: %w", err)
	}
	u.Placement.Hosts = hosts
	u.Invite = func(f *fleet.Config) error { return writeJoins(f, namesOf(hosts)...) }
	return u, nil
}

// isTaken reports whether some program has one of the three ports of a voter at an address, on any host.
func isTaken(client string) bool {
	var taken atomic.Bool
	_ = admin.ForEach([]string{client, fleet.PeerAddr(client), fleet.HTTPAddr(client)}, func(addr string) error {
		conn, err := net.DialTimeout("tcp", addr, 3*lookupPatience)
		if err == nil {
			taken.Store(true)
			conn.Close()
		}
		return nil
	})
	return taken.Load()
}
