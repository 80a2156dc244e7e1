package fleet

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"
)

// MaxHolders is how many voters of other groups keep a group's marks.
const MaxHolders = 5

// Holders returns the voters that keep a group's marks (see package marks). A fleet of
// one group has none. They are off the group's own hosts where that is possible, and
// then on as many hosts, and in as many groups, as possible.
//
// They follow from the voters' home addresses, so every fleet has them with no setting.
// Ties go by rendezvous hashing, which spreads the work, and means that adding or
// retiring some groups replaces only about the same share of each group's holders.
func (c *Config) Holders(group int) []Voter {
	type candidate struct {
		Voter
		host string
		// objections are: on one of the group's hosts, on a holder's host, in a holder's group.
		objections [3]int
		draw       uint64
	}
	var own []string
	for _, addr := range c.Voters[group] {
		own = append(own, hostPart(addr))
	}
	candidates := make([]candidate, 0, len(c.Voters)*Slots)
	for v := range c.All() {
		if v.Group == group {
			continue
		}
		next := candidate{Voter: v, host: hostPart(c.Addr(v.Group, v.Slot)), draw: draw(group, v)}
		if slices.Contains(own, next.host) {
			next.objections[0] = 1
		}
		candidates = append(candidates, next)
	}
	var holders []Voter
	for len(holders) < MaxHolders && len(candidates) > 0 {
		best := slices.MinFunc(candidates, func(a, b candidate) int {
			return cmp.Or(slices.Compare(a.objections[:], b.objections[:]), cmp.Compare(a.draw, b.draw))
		})
		holders = append(holders, best.Voter)
		candidates = slices.DeleteFunc(candidates, func(other candidate) bool { return other.Voter == best.Voter })
		for i := range candidates {
			if candidates[i].host == best.host {
				candidates[i].objections[1]++
			}
			if candidates[i].Group == best.Group {
				candidates[i].objections[2]++
			}
		}
	}
	return holders
}

// draw is a hash that every build must compute alike. PCG's output for a seed is fixed.
func draw(group int, holder Voter) uint64 {
	const spread = 0x9e3779b97f4a7c15
	return rand.NewPCG(uint64(group+1)*spread, uint64(holder.Group*Slots+holder.Slot+1)*spread).Uint64()
}

// hostPart is HostOf for an address that has been checked, at a fraction of the cost.
func hostPart(addr string) string { return addr[:strings.LastIndexByte(addr, ':')] }
