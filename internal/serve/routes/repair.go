package routes

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"example.com/muster/internal/store/binfmt"
)

const (
	// A process compares digests soon after it starts, moves or makes news, and
	// then ever less often. The slowest pace is all that an idle fleet costs.
	minRepairGap = 100 * time.Millisecond
	maxRepairGap = 5 * time.Second

	// mismatchGap is how soon it does so once a rumour shows that a neighbour's map
	// differs: long enough for the rest of the news to arrive by itself.
	mismatchGap = time.Second

	// A voter has maxPartners, and replaces each after about partnerLife digests.
	maxPartners, partnerLife = 16, 32

	buckets = 128
)

// A digest sums up a map, with the groups assigned to buckets in turn.
type digest struct {
	isAnswer bool // and so must not be answered with another
	sums     [buckets]uint32
}

// checksum is zero for a route from fleet.toml, so that a new map's sums are.
func checksum(group int, r *Route) uint32 {
	if r.Stamp == (Stamp{}) {
		return 0
	}
	sum := sha256.Sum256(appendWhole(make([]byte, 0, 256), group, r))
	return binary.LittleEndian.Uint32(sum[:])
}

// appendWhole appends all that a route says.
func appendWhole(b []byte, group int, r *Route) []byte {
	b = binfmt.AppendNumbers(b, uint64(group), r.Stamp.Era, r.Stamp.Term, r.Stamp.Roster, uint64(r.Leader))
	for _, addr := range r.Members {
		b = appendAddr(b, addr)
	}
	if r.statesOwnership() {
		b = appendOwnership(b, r)
	}
	return b
}

// total is a checksum of the whole map.
func (n *node) total() (total uint32) {
	for _, sum := range n.sums {
		total ^= sum
	}
	return total
}

// hurry goes back to the quickest pace of repair.
func (n *node) hurry(now time.Duration) {
	n.repairGap = minRepairGap
	n.scheduleRepair(now)
}

// scheduleRepair adds jitter, so that voters started together drift apart.
func (n *node) scheduleRepair(now time.Duration) {
	n.nextRepair = now + n.repairGap/2 + time.Duration(n.random.Int64N(int64(n.repairGap)))
}

// repair offers this voter's digest to any other. It tries that one's home too,
// since a map that is wrong about everyone would otherwise reach nobody.
func (n *node) repair(now time.Duration) envelope {
	n.repairGap = min(2*n.repairGap, maxRepairGap)
	n.scheduleRepair(now)
	other := n.partner()
	to := n.addrsOf(other)
	if home := n.Defaults[other/slots].Members[other%slots]; home != n.Addr && !slices.Contains(to, home) {
		to = append(to, home)
	}
	return n.offerDigest(to...)
}

// partner chooses whom to compare digests with. At the slowest pace it mostly keeps to
// a few voters, since each new one may cost a look-up of its name.
func (n *node) partner() int {
	anyone := n.random.IntN(n.voters())
	if n.repairGap < maxRepairGap || n.voters() <= maxPartners {
		return anyone
	}
	if len(n.partners) < maxPartners {
		n.partners = append(n.partners, anyone)
		return anyone
	}
	chosen := &n.partners[n.random.IntN(maxPartners)]
	if *chosen >= n.voters() || n.random.IntN(partnerLife) == 0 {
		*chosen = anyone
	}
	return *chosen
}

func (n *node) offerDigest(to ...string) envelope {
	return envelope{to: to, message: message{digest: &digest{sums: n.sums}}}
}

// compare answers a digest with the routes in the buckets that differ, and with
// this voter's digest, so that the other does likewise.
func (n *node) compare(theirs *digest) (answer message) {
	if theirs.sums == n.sums {
		return message{}
	}
	for group, r := range n.current.listed {
		if b := group % buckets; theirs.sums[b] != n.sums[b] && r.Stamp != (Stamp{}) {
			answer.routes = append(answer.routes, groupRoute{group, r})
		}
	}
	if !theirs.isAnswer {
		answer.digest = &digest{isAnswer: true, sums: n.sums}
	}
	return answer
}
