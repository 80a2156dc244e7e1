// Scale runs and mistreats one host's share of a fleet that spans many. Give
// every host the same command: each works out the same plan, and does its part.
//
//	scale --dir D --host H --data ROOT start
//	scale --dir D --host H --data ROOT drain --at $(date -d 'next minute' +%s) --voters 300 --copies 30
//
// carrier.sh has the steps of a run at full size. It is all for experiments. A fleet in earnest runs under systemd or Kubernetes.
package main

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/alecthomas/kong"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/bench/floor"
	"example.com/muster/internal/lab/rig"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

var cli struct {
	Dir  string `required:"" help:"The fleet's folder."`
	Host string `required:"" help:"This machine's name in fleet.toml."`
	Data string `required:"" help:"A directory for the voters' data."`
	Logs string `default:"logs" help:"A directory for the voters' logs."`

	Start  startCommand  `cmd:"" help:"Start this host's voters where they last ran, and wait until they are ready."`
	Stop   stopCommand   `cmd:"" help:"Stop every process that was started here."`
	Drain  drainCommand  `cmd:"" help:"Move voters all over the fleet to other hosts, at one moment."`
	Follow followCommand `cmd:"" help:"After a resize has changed fleet.toml, start this host's new voters and stop its retired ones."`
	Freeze freezeCommand `cmd:"" help:"Freeze a leader with writes in flight, and hand its slot to a copy."`
	Floor  floorCommand  `cmd:"" help:"In place of this host's leaders, run servers that only answer."`
	Probe  probeCommand  `cmd:"" help:"Record where this machine's time goes, and a bare round trip to another."`
}

func main() {
	ctx := kong.Parse(&cli)
	config, err := fleet.Load(cli.Dir)
	ctx.FatalIfErrorf(err)
	ctx.FatalIfErrorf(ctx.Run(openHost(config)))
}

type startCommand struct {
	Wait      time.Duration `default:"1m" help:"How long to wait for readiness; 0 for a fleet that is not formed yet."`
	SparePort int           `help:"The first port for voters that move (default: the next after this host's voters')."`
}

func (c startCommand) Run(h *host) error {
	began := time.Now()
	h.nextPort = cmp.Or(c.SparePort, h.nextPort)
	for _, p := range h.voters {
		if !p.Running() {
			h.startHeir(p, p.Place)
		}
	}
	if c.Wait > 0 {
		h.awaitReady(h.voters, began, c.Wait)
	}
	return nil
}

type followCommand struct{}

// Run does not wait for the new voters, since it is `muster resize` that forms them.
func (followCommand) Run(h *host) error {
	isRetired := func(group int) bool { return group >= h.Config.Groups && !witness.Is(group) }
	retired := slices.DeleteFunc(slices.Clone(h.voters), func(p *rig.Process) bool { return !isRetired(p.Group) })
	h.Term(retired...)
	for _, p := range retired {
		h.release(p)
	}
	maps.DeleteFunc(h.where, func(group int, _ roster.BySlot[string]) bool { return isRetired(group) })
	h.save()
	fmt.Printf("stopped %d processes of retired groups\n", len(retired))
	return startCommand{}.Run(h)
}

type floorCommand struct{}

// Run serves until the process is stopped.
func (floorCommand) Run(h *host) error {
	servers, err := floor.Listen(h.Config, cli.Host)
	h.Must(err)
	return servers.Wait()
}

type stopCommand struct{}

func (stopCommand) Run(h *host) error {
	all := slices.Concat(h.voters, h.strays)
	rig.Resume(all...) // a freeze that failed leaves its leader paused
	h.Term(all...)
	h.strays = nil
	h.save()
	fmt.Printf("stopped %d processes\n", len(all))
	return nil
}

// moment is a flag that all hosts are given alike.
type moment struct {
	At int64 `required:"" help:"When to act, as date +%s counts."`
}

// patience is how long a voter may take to move. One with a million sessions has needed 100 s under load.
const patience = 4 * time.Minute

// await sleeps until so long before the moment.
func (m moment) await(ahead time.Duration) time.Time {
	time.Sleep(time.Until(time.Unix(m.At, 0)) - ahead)
	return time.Now()
}
