package routes

import (
	"slices"

	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/keyspace"
)

// maxClaims leaves room in one datagram for five addresses of 60 bytes.
const maxClaims = 840

// Claims are the hash slots of a group's [keyspace.Deed], with their epochs. Those of
// epoch 0 are left out, since every voter's map begins with them. So a group that only
// gives hash slots away has no news.
//
// They are kept as they travel, which makes routes comparable: for each range, uvarints
// for the gap since the last one, its length less one, and its epoch.
type Claims string

// ClaimsOf encodes one group's ranges, which must be in rising order.
func ClaimsOf(ranges []keyspace.Range) Claims {
	var b []byte
	next := 0
	for _, r := range ranges {
		if r.Epoch > 0 {
			b = binfmt.AppendNumbers(b, uint64(r.First-next), uint64(r.Last-r.First), uint64(r.Epoch))
			next = r.Last + 1
		}
	}
	return Claims(b)
}

// Fit reports whether a route with these claims fits in a datagram.
func (c Claims) Fit() bool { return len(c) <= maxClaims }

// ranges decodes the claims of a group, and reports whether they are well formed.
func (c Claims) ranges(group int) (ranges []keyspace.Range, ok bool) {
	r := binfmt.NewReader([]byte(c))
	for next := uint64(0); r.More(); {
		gap, more, epoch := r.Number(), r.Number(), r.Number()
		if r.Require(max(gap, more, next+gap+more) < keyspace.HashSlots && epoch == uint64(uint32(epoch))) {
			ranges = append(ranges, keyspace.Range{First: int(next + gap), Last: int(next + gap + more), Group: group, Epoch: uint32(epoch)})
			next += gap + more + 1
		}
	}
	return ranges, !r.Failed()
}

// StateOwnership sets what a route says of its group's hash slots.
func (r *Route) StateOwnership(o *keyspace.Ownership) {
	if o.Deed == nil {
		return
	}
	r.Claims, r.Stamp.Moves = ClaimsOf(o.Deed.HashSlots), 0
	copy(r.deed[:], o.Deed.Signature)
	for _, moved := range o.Map.Moved() {
		r.Stamp.Moves += uint64(moved.Len()) * uint64(moved.Epoch)
	}
}

// shownDeed returns the deed that a route shows, which may be forged.
func (r groupRoute) shownDeed() *keyspace.Deed {
	claimed, _ := r.Claims.ranges(r.group)
	return &keyspace.Deed{HashSlots: claimed, Signature: r.deed[:]}
}

// lacksDeed reports whether a route's claims would change a map, and no operator has signed them.
func (c *Config) lacksDeed(r groupRoute, m keyspace.Map) bool {
	deed := r.shownDeed()
	return m.IsBehind(deed.HashSlots...) && !deed.SignedBy(c.Operators())
}

// settleTies follows a change of a group's claims. After a rollback two groups may have been given one epoch
// of a hash slot, and the map has whichever came first. Once that one has ceased to claim it, the other has it.
func (n *node) settleTies(group int, old *Route) {
	before, _ := old.Claims.ranges(group)
	wasIts := func(own keyspace.Range) bool { return own.Group == group }
	if len(n.unclaimed(before, wasIts)) == 0 {
		n.winTies(group)
		return
	}
	for other := range n.current.listed {
		n.winTies(other)
	}
	if n.current.listed[group].Stamp.Era > old.Stamp.Era {
		n.revert(n.unclaimed(before, wasIts))
	}
}

// revert gives some hash slots to whoever has the best claim now, at any epoch.
// A group that is recovered without its records may have yielded them to one that has gone back in time.
func (n *node) revert(withdrawn []keyspace.Range) {
	best := keyspace.Even(n.current.Keyspace.FirstGroups())
	for group, route := range n.current.listed {
		deed := groupRoute{group, route}.shownDeed()
		overlaps := func(r keyspace.Range) bool {
			return slices.ContainsFunc(withdrawn, func(w keyspace.Range) bool { return w.First <= r.Last && r.First <= w.Last })
		}
		if slices.ContainsFunc(deed.HashSlots, overlaps) && deed.SignedBy(n.Operators()) {
			best = best.With(deed.HashSlots...)
		}
	}
	for _, r := range withdrawn {
		inService := slices.DeleteFunc(best.Within(r), func(r keyspace.Range) bool { return r.Group >= len(n.current.listed) })
		n.current.Keyspace = n.current.Keyspace.Replace(inService)
	}
}

func (n *node) winTies(group int) {
	r := groupRoute{group, n.current.listed[group]}
	claims, _ := r.Claims.ranges(group)
	won := n.unclaimed(claims, func(own keyspace.Range) bool { return own.Group != group })
	if len(won) > 0 && r.shownDeed().SignedBy(n.Operators()) { // so rare that it may hold the lock
		m := n.current.Keyspace
		n.current.Keyspace = m.AlignedWith(keyspace.Even(m.FirstGroups()).With(won...))
	}
}

// unclaimed returns the parts of some claims that the map has at the same epoch, for an owner
// that passes a test and whose route does not claim them.
func (n *node) unclaimed(claims []keyspace.Range, test func(own keyspace.Range) bool) (parts []keyspace.Range) {
	for _, claim := range claims {
		for _, own := range n.current.Keyspace.Within(claim) {
			if own.Epoch != claim.Epoch || own.Group >= len(n.current.listed) || !test(own) {
				continue
			}
			kept, _ := n.current.listed[own.Group].Claims.ranges(own.Group)
			for _, k := range kept {
				if k.Epoch < own.Epoch || k.Last < own.First || k.First > own.Last {
					continue
				}
				if k.First > own.First {
					parts = append(parts, keyspace.Range{First: own.First, Last: k.First - 1, Group: claim.Group, Epoch: claim.Epoch})
				}
				own.First = k.Last + 1
			}
			if own.Len() > 0 {
				parts = append(parts, keyspace.Range{First: own.First, Last: own.Last, Group: claim.Group, Epoch: claim.Epoch})
			}
		}
	}
	return parts
}
