package main

import (
	"os"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/bench"
	"example.com/muster/internal/bench/aliases"
	"example.com/muster/internal/bench/target"
)

type aliasesCommand struct {
	moment
	For    time.Duration `default:"30s" help:"How long to measure."`
	Rate   float64       `default:"100" help:"Sessions with aliases that begin each second."`
	Urgent bool          `help:"Make those calls through urgent clients."`
}

func (c aliasesCommand) Run(h *host) error {
	store, err := target.Dial(h.Ctx, h.Config, bench.Load{})
	h.Must(err)
	defer store.Close()
	dial := func() *client.Client {
		options := store.Options()
		options.Urgent = c.Urgent
		dialed, err := client.Dial(h.Ctx, options)
		h.Must(err)
		return dialed
	}
	writer, reader := dial(), dial()
	defer writer.Close()
	defer reader.Close()

	// Each client connects to a group at its first call there, which is not what is to be timed.
	const warmUp = 3 * time.Second
	c.await(warmUp)
	_, err = aliases.Run(h.Ctx, writer, reader, c.Rate, warmUp)
	h.Must(err)
	times, err := aliases.Run(h.Ctx, writer, reader, c.Rate, c.For)
	times.Print(os.Stdout)
	return err
}
