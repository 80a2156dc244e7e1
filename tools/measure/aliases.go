package main

import (
	"os"
	"time"

	"example.com/muster/client"
	"example.com/muster/internal/bench"
	"example.com/muster/internal/bench/aliases"
)

type aliasesCmd struct {
	Rate     float64       `default:"2125" help:"Other operations a second, for each group."`
	Sessions float64       `name:"with-aliases" default:"100" help:"Sessions with aliases that begin each second."`
	Duration time.Duration `default:"10s"`
	Urgent   bool          `help:"Make the calls with aliases through urgent clients."`
	Busy     bool          `help:"Make the look-ups through the client that carries the other load, and so sets the pace."`
	bench.Load
}

func (c *aliasesCmd) Run(l *lab) error {
	b := l.preload(c.Load)
	writer, reader := l.dial(c.Urgent), l.dial(c.Urgent)
	defer writer.Close()
	defer reader.Close()
	if c.Busy {
		reader = l.target.Client()
	}
	l.during(b, func() {
		times, err := aliases.Run(l.Ctx, writer, reader, c.Sessions, c.Duration)
		l.Must(err)
		times.Print(os.Stdout)
	}, bench.Step{Rate: c.Rate * float64(len(l.voters)), Length: c.Duration})
	return l.verify(b).Err()
}

func (l *lab) dial(urgent bool) *client.Client {
	options := l.target.Options()
	options.Urgent = urgent
	c, err := client.Dial(l.Ctx, options)
	l.Must(err)
	return c
}
