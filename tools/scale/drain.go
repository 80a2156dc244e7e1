package main

import (
	"fmt"
	"net"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/lab/rig"
)

type drainCommand struct {
	moment
	Voters    int           `default:"300" help:"How many voters of the whole fleet."`
	Most      int           `default:"2" help:"The most in one group."`
	Copies    int           `default:"30" help:"How many of them race a copy of their disk instead of stopping first."`
	Originals string        `default:"survive" enum:"survive,die" help:"What becomes of those after the race."`
	Race      time.Duration `default:"3s" help:"How long the race lasts."`
	// Kill tests a drain in which no voter can give notice. It is off because an orderly drain sends SIGTERM. Turn it on
	// to imitate hosts that crash. See journal/runs/scale-faults.md.
	Kill  bool          `help:"Stop the others with SIGKILL, not SIGTERM."`
	Port  int           `default:"5998" help:"The port on which every host receives volumes."`
	Ahead time.Duration `default:"30s" help:"How long before the moment the volumes set out. Every host must be running this command by then."`
	Rest  time.Duration `default:"10ms" help:"The wait before each 256 KiB of a volume. Shorten it for large or busy voters, whose files change faster than that."`
	Seed  uint64        `default:"1"`
	// Plan shows what a seed would disturb, at no risk. It is off because nothing is then drained. Turn it on while you
	// choose a seed. See journal/runs/scale-faults.md.
	Plan bool `help:"Only list the groups touched, and those that lose a majority."`
}

// An arrival is a volume that has reached this host.
type arrival struct {
	seat
	dir string
	err error
}

// Run moves voters with their volumes to other hosts of the same zone.
func (c drainCommand) Run(h *host) error {
	moves := c.plan(h.Config, h.where)
	if c.Plan {
		fmt.Println(groupsWith(moves, 1))
		fmt.Println(groupsWith(moves, 3))
		return nil
	}
	listener, err := net.Listen("tcp", fleet.JoinAddr(cli.Host, c.Port))
	h.Must(err)
	defer listener.Close()
	incoming := slices.DeleteFunc(slices.Clone(moves), func(m move) bool { return m.to != cli.Host })
	arrivals := make(chan arrival, len(incoming))
	for range incoming {
		dir := h.EmptyDir()
		go func() { arrivals <- receive(listener, dir) }()
	}

	departures := c.depart(h, moves)
	var holders []*rig.Process
	for range incoming {
		var a arrival
		select {
		case a = <-arrivals:
		case <-time.After(patience):
			return fmt.Errorf("a volume did not arrive: give every host the same command, over %v ahead", c.Ahead)
		}
		h.Must(a.err)
		place := h.moved(rig.Place{Group: a.Group, Slot: a.Slot, Host: cli.Host, Node: cli.Host, Data: a.dir})
		if m := incoming[slices.IndexFunc(incoming, func(m move) bool { return m.seat == a.seat })]; c.succeeds(m) {
			holders = append(holders, h.startVoter(place))
		} else {
			loser := h.startStray(place)
			departures.Go(func() error { return c.watchLoser(loser) })
		}
	}
	h.awaitReady(holders, time.Unix(c.At, 0), patience)
	h.save()
	return departures.Wait()
}

func receive(listener net.Listener, dir string) arrival {
	conn, err := listener.Accept()
	if err != nil {
		return arrival{err: err}
	}
	of, err := receiveVolume(conn, dir)
	return arrival{of, dir, err}
}

// depart returns just after the moment, when this host's part of the drain is stopped and on its way.
func (c drainCommand) depart(h *host, moves []move) *errgroup.Group {
	var departures errgroup.Group
	var stopped, doomed []*rig.Process
	final := make(chan struct{})
	c.await(c.Ahead)
	for _, m := range moves {
		if m.from != cli.Host {
			continue
		}
		p := h.voters[slices.IndexFunc(h.voters, func(p *rig.Process) bool { return m.seat == seat{p.Group, p.Slot} })]
		departures.Go(func() error { return sendVolume(fleet.JoinAddr(m.to, c.Port), m.seat, p.Data, c.Rest, final) })
		switch {
		case !m.raced:
			h.release(p)
			stopped = append(stopped, p)
		case c.succeeds(m):
			h.release(p)
			doomed = append(doomed, p)
		}
	}
	if c.await(0); c.Kill {
		rig.Kill(stopped...)
	} else {
		h.Term(stopped...)
	}
	close(final)
	if len(doomed) > 0 {
		departures.Go(func() error {
			time.Sleep(c.Race)
			rig.Kill(doomed...)
			return nil
		})
	}
	return &departures
}

// watchLoser fails if a copy that should lose its race is ready at any time in it.
func (c drainCommand) watchLoser(loser *rig.Process) error {
	for end := time.Now().Add(c.Race); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if err := rig.NoneReady(loser)(); err != nil {
			return err
		}
	}
	return nil
}
