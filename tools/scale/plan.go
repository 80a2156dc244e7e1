package main

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"example.com/muster/internal/config/fleet"
	"example.com/muster/internal/protocol/roster"
	"example.com/muster/internal/store/witness"
)

type seat struct{ Group, Slot int }

// A move is one voter's part in a drain.
type move struct {
	seat
	from, to string
	// raced means that a copy of the volume starts there while the voter still runs here.
	raced bool
}

// A placement is the host of every voter, the witnesses' too, by group and slot.
type placement map[int]roster.BySlot[string]

// plan returns the same moves on every host, and leaves the voters' future hosts in where.
func (c drainCommand) plan(config *fleet.Config, where placement) (moves []move) {
	var hosts []string
	voters := map[string]int{}
	groups := slices.Sorted(maps.Keys(where))
	for _, group := range groups {
		for _, host := range new(where[group]).All() {
			if voters[host]++; voters[host] == 1 {
				hosts = append(hosts, host)
			}
		}
	}
	perGroup, before := map[int]int{}, maps.Clone(where)
	all := config.VotersIn(groups...)
	for _, i := range rand.New(rand.NewPCG(c.Seed, 0)).Perm(len(all)) {
		m := move{seat: seat{all[i].Group, all[i].Slot}, raced: len(moves) < c.Copies}
		if len(moves) == c.Voters || perGroup[m.Group] == c.Most {
			continue
		}
		// It goes to the emptiest host of its zone that the group does not use, or stays if there is none.
		// Hosts that are kept for the witnesses stay so.
		m.from = where[m.Group][m.Slot]
		m.to = m.from
		was, row := before[m.Group], where[m.Group]
		free := slices.DeleteFunc(slices.Clone(hosts), func(host string) bool {
			return config.ZoneOf(host) != config.ZoneOf(m.from) || slices.Contains(was[:], host) || slices.Contains(row[:], host) ||
				slices.Contains(config.WitnessHosts, host) != slices.Contains(config.WitnessHosts, m.from)
		})
		if len(free) > 0 {
			m.to = slices.MinFunc(free, func(a, b string) int { return cmp.Compare(voters[a], voters[b]) })
		}
		if c.succeeds(m) {
			row[m.Slot] = m.to
			where[m.Group] = row
			voters[m.from]--
		}
		voters[m.to]++
		perGroup[m.Group]++
		moves = append(moves, m)
	}
	return moves
}

// succeeds reports whether the process at the far end of a move should come to hold the slot.
func (c drainCommand) succeeds(m move) bool { return !m.raced || c.Originals == "die" }

// groupsWith lists the data groups that have at least so many moves, as bench's --subset takes them.
func groupsWith(moves []move, least int) string {
	perGroup := map[int]int{}
	for _, m := range moves {
		perGroup[m.Group]++
	}
	var groups []string
	for _, group := range slices.Sorted(maps.Keys(perGroup)) {
		if perGroup[group] >= least && !witness.Is(group) {
			groups = append(groups, strconv.Itoa(group))
		}
	}
	return strings.Join(groups, ",")
}
