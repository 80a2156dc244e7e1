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
	// Target is the group for which they are frozen, or the last known owner of those that are gone.
	Target int `json:"target,omitzero"`
}

// A State is what has become of a hash slot in one group. The values are stored.
type State uint8

// The states.
const (
	Owned State = iota
	Frozen
	Gone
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
func HoldingsOf(o *keyspace.Ownership) *Holdings {
	h, frozen := &Holdings{Bar: o.Bar}, keyspace.Even(1)
	for _, m := range o.Frozen {
		frozen = frozen.With(m.HashSlots...)
	}
	for _, known := range o.Map.Ranges() {
		for _, part := range frozen.Within(known) {
			run := Run{First: part.First, Last: part.Last, Epoch: known.Epoch, State: Gone, Target: known.Group}
			switch {
			case known.Group == o.Group:
				run.State, run.Target = Owned, 0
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
