package main

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"example.com/muster/internal/fleet"
	"example.com/muster/internal/rig"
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
	chosen, perGroup := c.plan(h.Config.Groups)
	if c.Plan {
		fmt.Println(groupsWith(perGroup, 1))
		fmt.Println(groupsWith(perGroup, 3))
		return nil
	}
	c.await(copyAhead)
	var stopped, raced []*rig.Process
	var copies []rig.Place
	for _, p := range h.voters {
		switch at := slices.Index(chosen, seat{p.Group, p.Slot}); {
		case at >= c.Copies:
			stopped = append(stopped, p)
		case at >= 0:
			raced, copies = append(raced, p), append(copies, h.moved(p.Place).On(h.Copy(p.Data)))
		}
	}

	began := c.await(0)
	var holders, losers []*rig.Process
	for i, p := range raced {
		if c.Originals == "die" {
			holders = append(holders, h.startHeir(p, copies[i]))
		} else {
			holders, losers = append(holders, p), append(losers, h.startStray(copies[i]))
		}
	}
	race := make(chan error, 1)
	go func() { race <- c.race(raced, losers) }()
	if c.Kill {
		rig.Kill(stopped...)
	} else {
		h.Term(stopped...)
	}
	for _, p := range stopped {
		holders = append(holders, h.startHeir(p, h.moved(p.Place)))
	}
	h.Must(<-race)
	h.awaitReady(holders, began, time.Minute)
	return nil
}

// race returns once it is over. Meanwhile no copy that should lose may be ready.
func (c drainCommand) race(originals, losers []*rig.Process) error {
	for end := time.Now().Add(c.Race); len(originals) > 0 && time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
		if err := rig.NoneReady(losers...)(); err != nil {
			return err
		}
	}
	if c.Originals == "die" {
		rig.Kill(originals...)
	}
	return nil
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
