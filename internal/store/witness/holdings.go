package witness

import (
	"crypto/sha256"
	"slices"

	"example.com/muster/internal/store/binfmt"
	"example.com/muster/internal/store/keyspace"
)

// Holdings say which hash slots a group has, or has had. They never change once made.
type Holdings struct {
	// Runs are in rising order and disjoint. They include the hash slots that are gone, since
	// a late parcel would otherwise make a recovered group their second owner.
	Runs []Run        `json:"runs,omitempty"`
	Bar  keyspace.Bar `json:"bar,omitzero"`
}

// A Run is some neighbouring hash slots with one epoch and one state. Last is part of it.
type Run struct {
	First int    `json:"first"`
	Last  int    `json:"last"`
	Epoch uint32 `json:"epoch"`
	State State  `json:"state"`
	// Target is the group for which they are frozen, or the last known owner of those that are gone or awaited.
	Target int `json:"target,omitzero"`
}

// A State is what has become of a hash slot in one group. The values are stored.
type State uint8

// The states.
const (
	Owned State = iota
	Frozen
	Gone
	// Awaited is Gone for hash slots whose owner has announced their move to this group.
	Awaited
)

// A Digest stands for some holdings in a note, since they rarely change and may be long.
type Digest [16]byte

// Digest returns the holdings' digest, which is zero if they are empty.
func (h *Holdings) Digest() Digest {
	if len(h.Runs) == 0 && h.Bar == (keyspace.Bar{}) {
		return Digest{}
	}
	sum := sha256.Sum256(h.append(nil))
	return Digest(sum[:len(Digest{})])
}

// Check verifies that holdings from outside are well formed.
func (h *Holdings) Check() error {
	d := &decoder{binfmt.NewReader(h.append(nil))}
	d.holdings()
	return d.end()
}

// HoldingsOf describes a group's ownership. It leaves out the other groups' hash slots that it knows only at epoch 0.
// incoming are the moves that have been announced to the group.
func HoldingsOf(o *keyspace.Ownership, incoming ...keyspace.Move) *Holdings {
	h, moving := &Holdings{Bar: o.Bar}, keyspace.Even(1)
	for _, m := range slices.Concat(o.Frozen, incoming) {
		moving = moving.With(m.HashSlots...)
	}
	for _, known := range o.Map.Ranges() {
		for _, part := range moving.Within(known) {
			run := Run{First: part.First, Last: part.Last, Epoch: known.Epoch, State: Gone, Target: known.Group}
			switch {
			case known.Group == o.Group:
				run.State, run.Target = Owned, 0
			case len(incoming) > 0 && part.Group == o.Group && part.Epoch > known.Epoch:
				h.addAwaited(part, incoming)
				continue
			case known.Epoch == 0:
				continue
			case known.Epoch == part.Epoch && known.Group == part.Group:
				run.State = Frozen
			}
			h.add(run)
		}
	}
	return h
}

// addAwaited appends hash slots as they were before some moves, which may have different sources.
func (h *Holdings) addAwaited(r keyspace.Range, incoming []keyspace.Move) {
	for hashSlot := r.First; hashSlot <= r.Last; hashSlot++ {
		i := slices.IndexFunc(incoming, func(m keyspace.Move) bool { return m.Has(hashSlot) })
		h.add(Run{hashSlot, hashSlot, r.Epoch - 1, Awaited, incoming[i].Source})
	}
}

// Awaited returns the hash slots that have been announced to a group, as they will be once it has them.
func (h *Holdings) Awaited(group int) (hashSlots []keyspace.Range) {
	for _, run := range h.Runs {
		if run.State == Awaited {
			hashSlots = append(hashSlots, keyspace.Range{First: run.First, Last: run.Last, Group: group, Epoch: run.Epoch + 1})
		}
	}
	return hashSlots
}

// Unannounced returns the holdings as a founding adopts them. It awaits nothing, since a source announces its move to each era.
func (h *Holdings) Unannounced() *Holdings {
	plain := &Holdings{Bar: h.Bar}
	for _, run := range h.Runs {
		if run.State != Awaited {
			plain.add(run)
		} else if run.Epoch > 0 {
			plain.add(Run{run.First, run.Last, run.Epoch, Gone, run.Target})
		}
	}
	return plain
}

// add appends the next run, as part of the last if it continues that.
func (h *Holdings) add(next Run) {
	if n := len(h.Runs) - 1; n >= 0 && h.Runs[n] == (Run{h.Runs[n].First, next.First - 1, next.Epoch, next.State, next.Target}) {
		h.Runs[n].Last = next.Last
		return
	}
	h.Runs = append(h.Runs, next)
}

// Ownership is the inverse of [HoldingsOf], for a group of a fleet that began with so many.
// It has no deed, and one unsigned move for each target.
func (h *Holdings) Ownership(fleet string, firstGroups, group int) *keyspace.Ownership {
	o := &keyspace.Ownership{Group: group, Bar: h.Bar}
	var ranges []keyspace.Range
	for _, run := range h.Runs {
		r := keyspace.Range{First: run.First, Last: run.Last, Group: run.Target, Epoch: run.Epoch}
		if run.State == Owned {
			r.Group = group
		}
		ranges = append(ranges, r)
		if run.State != Frozen || r.Group == group || r.Epoch == 0 {
			continue
		}
		i := slices.IndexFunc(o.Frozen, func(m keyspace.Move) bool { return m.Target == r.Group })
		if i < 0 {
			i, o.Frozen = len(o.Frozen), append(o.Frozen, keyspace.Move{Fleet: fleet, FirstGroups: firstGroups, Source: group, Target: r.Group})
		}
		o.Frozen[i].HashSlots = append(o.Frozen[i].HashSlots, r)
	}
	o.Map = keyspace.Even(firstGroups).With(ranges...)
	return o
}
