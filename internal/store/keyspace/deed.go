package keyspace

import (
	"crypto/ed25519"
	"fmt"
	"slices"
)

// A Deed is the operator's word that some hash slots have moved to a group. The group shows it in
// its route, and other voters believe no claim without one. Otherwise the key of any one group
// could draw the whole fleet's clients to itself.
//
// A deed never needs to be withdrawn: when a hash slot moves on, a higher epoch outranks it.
type Deed struct {
	// HashSlots are all that the group had at the time, but for those of epoch 0.
	HashSlots []Range `json:"hash_slots"`
	Signature []byte  `json:"signature"`
}

// NewDeed signs a deed for what a map gives a group.
func NewDeed(m Map, group int, operator ed25519.PrivateKey) *Deed {
	return SignDeed(m.RangesOf(group), operator)
}

// SignDeed signs a deed for one group's hash slots. It is nil if none of them has moved.
func SignDeed(hashSlots []Range, operator ed25519.PrivateKey) *Deed {
	d := &Deed{HashSlots: slices.DeleteFunc(slices.Clone(hashSlots), func(r Range) bool { return r.Epoch == 0 })}
	if len(d.HashSlots) == 0 {
		return nil
	}
	d.Signature = ed25519.Sign(operator, d.signedText())
	return d
}

// Covers reports whether the deed, which may be nil, has every hash slot that a group serves, at no earlier epoch.
func (d *Deed) Covers(o *Ownership) bool { return d.shows(o.Map.firstGroups, o.Map.RangesOf(o.Group)) }

// Forgets reports whether the deed lacks a hash slot that a group serves, and has in its present deed.
func (d *Deed) Forgets(o *Ownership) bool {
	return o.Deed != nil && !d.shows(o.Map.firstGroups, o.Map.Agreed(o.Deed.HashSlots))
}

// IsProved reports whether a voter that has just started would believe the group's claim to all that it serves.
func (o *Ownership) IsProved(operators []ed25519.PublicKey) bool {
	deed := o.Deed
	if deed != nil && !deed.SignedBy(operators) {
		deed = nil
	}
	return deed.Covers(o)
}

func (d *Deed) shows(firstGroups int, hashSlots []Range) bool {
	shown := Even(firstGroups)
	if d != nil {
		shown = shown.With(d.HashSlots...)
	}
	return !shown.IsBehind(hashSlots...)
}

// SignedBy reports whether one of the operators signed the deed.
func (d *Deed) SignedBy(operators []ed25519.PublicKey) bool {
	text := d.signedText()
	return slices.ContainsFunc(operators, func(key ed25519.PublicKey) bool { return ed25519.Verify(key, text, d.Signature) })
}

func (d *Deed) signedText() []byte {
	text := []byte("muster deed: ")
	for _, r := range d.HashSlots {
		text = fmt.Appendf(text, "%d-%d %d %d\n", r.First, r.Last, r.Group, r.Epoch)
	}
	return text
}
