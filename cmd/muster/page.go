package main

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"example.com/muster/internal/admin"
	"example.com/muster/internal/fleet"
	"example.com/muster/internal/page"
)

// pageTimeout bounds a browser's request.
const pageTimeout = 10 * time.Second

type pageCmd struct {
	fleetFlag
	Port  int           `default:"6999" placeholder:"P" help:"The port, on loopback: the page has no password (default: ${default})."`
	Every time.Duration `default:"2s" help:"The pause between looks at the fleet (default: ${default})."`
}

func (c *pageCmd) Run(ctx context.Context) error {
	f, err := c.load()
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", fleet.JoinAddr(fleet.DefaultHost, c.Port))
	if err != nil {
		return fmt.Errorf("%w: choose another --port", err)
	}
	var p page.Page
	server := &http.Server{Handler: p.Handler(), ReadTimeout: pageTimeout, WriteTimeout: pageTimeout}
	defer server.Close()
	go server.Serve(listener)
	fmt.Printf("The page of %s is at http://%s/ until Ctrl-C.\n", f.Name, listener.Addr())
	return admin.NewClient(f).Watch(ctx, c.Every, nil, func(report *admin.Report, load *admin.Sample) error {
		p.Update(report, load)
		return nil
	})
}
