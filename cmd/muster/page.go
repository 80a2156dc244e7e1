package main

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"os/signal"
	"syscall"
	"time"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/operate/admin"
	"example.com/muster/internal/operate/health"
	"example.com/muster/internal/operate/page"
	"example.com/muster/internal/serve/web"
)

const (
	// By default the page asks at most this many voters a second, so that what
	// it costs a large fleet does not grow with the fleet.
	statusesPerSecond = 400
	shortestPause     = 2 * time.Second
)

type pageCmd struct {
	fleetFlag
	Port  int           `default:"6999" placeholder:"P" help:"The port, on loopback: only this user and root can open it (default: ${default})."`
	Every time.Duration `nonzero:"" placeholder:"DURATION" help:"The time between polls of the fleet (default: 2s, or 1s for every 400 voters if that is longer)."`
	// ResumeRepairs spares an operator a second command after a recovery. It is off because the page only reads. The
	// manifests turn it on in the operator's pod, which has no `muster up`. See journal/bugs/a-repair-of-aliases-needs-every-group.md.
	ResumeRepairs bool `env:"MUSTER_RESUME_REPAIRS" hidden:"" help:"Also finish a repair of aliases that has stopped in this folder."`
}

func (c *pageCmd) Run(ctx context.Context) error {
	signal.Ignore(syscall.SIGPIPE) // it outlives whatever reads its output
	if c.Every < 0 {
		return fmt.Errorf("--every is %v: give a pause such as 5s", c.Every)
	}
	f, err := c.load()
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", fleet.JoinAddr(fleet.DefaultHost, c.Port))
	if err != nil {
		return fmt.Errorf("%w: choose another --port", err)
	}
	if c.ResumeRepairs {
		go aliasRepair(f, time.Minute).KeepResuming(ctx, true, func(err error) { slog.Warn("the aliases have not been repaired", "error", err) })
	}
	var p page.Page
	defer serveBeside(listener, web.Config{Handler: p.Handler(), Log: slog.Default(), Owners: ownersOf(f)})()
	fmt.Printf("The page of %s is at http://%s/ until Ctrl-C.\n", f.Name, listener.Addr())
	every := cmp.Or(c.Every, max(shortestPause, time.Duration(f.Groups*fleet.Slots)*time.Second/statusesPerSecond))
	return health.Watch(ctx, admin.NewClient(f), every, nil, func(report *health.Report, load *health.Sample) error {
		p.Update(report, load)
		return nil
	})
}
