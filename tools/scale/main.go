// Scale runs and mistreats one host's share of a fleet that spans many. Give
// every host the same command: each works out the same plan, and does its part.
//
//	scale --dir D --host H --data ROOT start
//	scale --dir D --host H --data ROOT drain --at $(date -d 'next minute' +%s) --voters 300 --copies 30
//
// It is for experiments. A fleet in earnest runs under systemd or Kubernetes.
package main

import (
	"fmt"
	"syscall"
	"time"

	"github.com/alecthomas/kong"

	"example.com/muster/internal/fleet"
)

var cli struct {
	Dir  string `required:"" help:"The fleet's folder."`
	Host string `required:"" help:"This machine's name in fleet.toml."`
	Data string `required:"" help:"A directory for the voters' data."`
	Logs string `default:"logs" help:"A directory for the voters' logs."`

	Start  startCommand  `cmd:"" help:"Start this host's voters where they last ran, and wait until they are ready."`
	Stop   stopCommand   `cmd:"" help:"Stop every process that was started here."`
	Drain  drainCommand  `cmd:"" help:"Reschedule voters all over the fleet at one moment."`
	Freeze freezeCommand `cmd:"" help:"Freeze a leader with writes in flight, and hand its slot to a copy."`
}

func main() {
	ctx := kong.Parse(&cli)
	config, err := fleet.Load(cli.Dir)
	ctx.FatalIfErrorf(err)
	h, err := openHost(config)
	ctx.FatalIfErrorf(err)
	err = ctx.Run(h)
	ctx.FatalIfErrorf(h.save())
	ctx.FatalIfErrorf(err)
}

type startCommand struct {
	Wait time.Duration `default:"1m" help:"How long to wait for readiness; 0 for a fleet that is not formed yet."`
}

func (c startCommand) Run(h *host) error {
	began := time.Now()
	for _, p := range h.Voters {
		if err := h.start(p); err != nil {
			return err
		}
	}
	if c.Wait == 0 {
		return nil
	}
	return h.awaitReady(h.Voters, began, c.Wait)
}

type stopCommand struct{}

func (stopCommand) Run(h *host) error {
	all := append(h.Voters, h.Strays...)
	for _, p := range all {
		p.signal(syscall.SIGTERM)
	}
	for _, p := range all {
		p.awaitExit()
	}
	h.Strays = nil
	fmt.Printf("stopped %d processes\n", len(all))
	return nil
}

// moment is a flag that all hosts are given alike.
type moment struct {
	At int64 `required:"" help:"When to act, as date +%s counts."`
}

// copyAhead is how long before the moment disks are copied.
const copyAhead = 4 * time.Second

// await sleeps until so long before the moment.
func (m moment) await(ahead time.Duration) time.Time {
	time.Sleep(time.Until(time.Unix(m.At, 0)) - ahead)
	return time.Now()
}
