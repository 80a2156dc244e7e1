package fleet

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strings"

	"example.com/muster/internal/protocol/marks"
)

// spreadHolders is how many of a group's holders are chosen from the whole fleet.
const spreadHolders = 5

// Holders returns the voters that keep a group's marks (see package marks). A fleet of
// one group has none, nor has one with witnesses. They are off the group's own hosts where that is possible, and
// then on as many hosts, and in as many groups, as possible.
//
// They follow from the voters' home addresses, so every fleet has them with no setting.
// Ties go by rendezvous hashing, which spreads the work.
//
// A resize may replace all five of those. So the group's fixed holders, which are the same in every
// fleet.toml, are holders too. See [marks.Neighbours].
func (c *Config) Holders(group int) (holders []Voter) {
	if c.HasWitnesses() {
		return nil
	}
	candidates := c.candidates(group)
	if len(candidates) == 0 {
		return nil
	}
	for range spreadHolders {
		var best Voter
		best, candidates = takeBest(candidates)
		holders = append(holders, best)
	}
	neighbours := marks.Neighbours(group)
	for _, rest := range candidates {
		if slices.Contains(neighbours[:], rest.Group) {
			holders = append(holders, rest.Voter)
		}
	}
	return holders
}

// A candidate is a voter that could hold another group's marks.
type candidate struct {
	Voter
	host string
	// objections are: on one of the group's hosts, on a holder's host, in a holder's group.
	objections [3]int
	draw       uint64
}

func (c *Config) candidates(group int) []candidate {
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
	return candidates
}

// takeBest returns the best candidate, and the rest with the objections that choosing it raises.
func takeBest(candidates []candidate) (Voter, []candidate) {
	best := slices.MinFunc(candidates, func(a, b candidate) int {
		return cmp.Or(slices.Compare(a.objections[:], b.objections[:]), cmp.Compare(a.draw, b.draw))
	})
	rest := slices.DeleteFunc(candidates, func(other candidate) bool { return other.Voter == best.Voter })
	for i := range rest {
		if rest[i].host == best.host {
			rest[i].objections[1]++
		}
		if rest[i].Group == best.Group {
			rest[i].objections[2]++
		}
	}
	return best.Voter, rest
}

// draw is a hash that every build must compute alike. PCG's output for a seed is fixed.
func draw(group int, holder Voter) uint64 {
	const spread = 0x9e3779b97f4a7c15
	return rand.NewPCG(uint64(group+1)*spread, uint64(holder.Group*Slots+holder.Slot+1)*spread).Uint64()
}

// hostPart is HostOf for an address that has been checked, at a fraction of the cost.
func hostPart(addr string) string { return addr[:strings.LastIndexByte(addr, ':')] }
