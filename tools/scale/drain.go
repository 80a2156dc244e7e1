package main

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"time"

	"example.com/muster/internal/fleet"
)

type drainCommand struct {
	moment
	Voters    int           `default:"300" help:"How many voters of the whole fleet."`
	Most      int           `default:"2" help:"The most in one group."`
	Copies    int           `default:"30" help:"How many of them race a copy of their disk instead of stopping first."`
	Originals string        `default:"survive" enum:"survive,die" help:"What becomes of those after the race."`
	Race      time.Duration `default:"3s" help:"How long the race lasts."`
	Kill      bool          `help:"Stop the others with SIGKILL, not SIGTERM."`
	Seed      uint64        `default:"1"`
	Plan      bool          `help:"Only list the groups touched, and those that lose a majority."`
}

type seat struct{ group, slot int }

// plan returns the voters to reschedule. The first c.Copies race a copy.
func (c drainCommand) plan(groups int) (chosen []seat, perGroup map[int]int) {
	perGroup = map[int]int{}
	for _, i := range rand.New(rand.NewPCG(c.Seed, 0)).Perm(groups * fleet.Slots) {
		if s := (seat{i / fleet.Slots, i % fleet.Slots}); len(chosen) < c.Voters && perGroup[s.group] < c.Most {
			chosen = append(chosen, s)
			perGroup[s.group]++
		}
	}
	return chosen, perGroup
}

func (c drainCommand) Run(h *host) error {
	chosen, perGroup := c.plan(h.config.Groups)
	if c.Plan {
		fmt.Println(groupsWith(perGroup, 1))
		fmt.Println(groupsWith(perGroup, 3))
		return nil
	}
	c.await(copyAhead)
	var moves []func() error
	var holders, losers []*process
	for _, p := range slices.Clone(h.Voters) {
		switch at := slices.Index(chosen, seat{p.Group, p.Slot}); {
		case at >= c.Copies:
			heir := &process{Group: p.Group, Slot: p.Slot, Data: p.Data, Port: h.newPort()}
			h.succeed(p, heir)
			moves, holders = append(moves, func() error { return c.move(h, p, heir) }), append(holders, heir)
		case at >= 0:
			clone, err := h.copyOf(p)
			if err != nil {
				return err
			}
			moves = append(moves, func() error { return c.race(h, p, clone) })
			if c.Originals == "die" {
				h.succeed(p, clone)
				holders = append(holders, clone)
			} else {
				holders, losers = append(holders, p), append(losers, clone)
			}
		}
	}
	h.Strays = append(h.Strays, losers...)

	began := c.await(0)
	failures := make([]error, len(moves)+1)
	var wg sync.WaitGroup
	for i, move := range moves {
		wg.Go(func() { failures[i] = move() })
	}
	wg.Go(func() { failures[len(moves)] = watchNeverReady(losers, c.Race) })
	wg.Wait()
	return errors.Join(errors.Join(failures...), h.awaitReady(holders, began, time.Minute))
}

// move stops a voter and starts another on its directory, at a new address.
func (c drainCommand) move(h *host, p, heir *process) error {
	if c.Kill {
		p.signal(syscall.SIGKILL)
	} else {
		p.signal(syscall.SIGTERM)
	}
	p.awaitExit()
	return h.start(heir)
}

func (c drainCommand) race(h *host, original, clone *process) error {
	err := h.start(clone)
	if c.Originals == "die" {
		time.Sleep(c.Race)
		original.signal(syscall.SIGKILL)
	}
	return err
}

// groupsWith lists the groups that lose at least so many voters, as bench's --subset takes them.
func groupsWith(perGroup map[int]int, least int) string {
	var groups []string
	for _, group := range slices.Sorted(maps.Keys(perGroup)) {
		if perGroup[group] >= least {
			groups = append(groups, strconv.Itoa(group))
		}
	}
	return strings.Join(groups, ",")
}
