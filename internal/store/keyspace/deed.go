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
	return signDeed(slices.DeleteFunc(slices.Clone(hashSlots), func(r Range) bool { return r.Epoch == 0 }), operator)
}

// Covers reports whether the deed, which may be nil, has every hash slot that a group serves, at no earlier epoch.
func (d *Deed) Covers(o *Ownership) bool {
	shown := Even(o.Map.firstGroups)
	if d != nil {
		shown = shown.With(d.HashSlots...)
	}
	return !shown.IsBehind(o.Map.RangesOf(o.Group)...)
}

func signDeed(hashSlots []Range, operator ed25519.PrivateKey) *Deed {
	d := &Deed{HashSlots: hashSlots}
	if len(d.HashSlots) == 0 {
		return nil
	}
	d.Signature = ed25519.Sign(operator, d.signedText())
	return d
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

// isAhead reports whether d has a hash slot at an epoch that m has yet to reach. d may be nil.
func (d *Deed) isAhead(m Map) bool { return d != nil && m.IsBehind(d.HashSlots...) }

// DeedAfter returns the deed that a group has once it has been founded with this ledger. It
// keeps its own only if that is for an unfinished move, which it has installed already.
func (l *Ledger) DeedAfter(own *Deed) *Deed {
	if own.isAhead(l.Finished) {
		return own
	}
	return l.Deed
}

// Proofs returns those of some deeds, given newest first, that vouch for a part of m for which no newer one does.
func Proofs(m Map, deeds ...*Deed) (needed []*Deed) {
	var proven selection
	for _, d := range deeds {
		if d == nil {
			continue
		}
		if news := proven.except(m.agreed(d.HashSlots)); len(news) > 0 {
			proven.add(news...)
			needed = append(needed, d)
		}
	}
	return needed
}

// SignedFor returns a copy of the ledger for an order to one group. A founding may freeze
// an unfinished move again, and its target takes a parcel only under a signed order.
func (l Ledger) SignedFor(group int, operator ed25519.PrivateKey) *Ledger {
	l.Proof = signDeed(l.Finished.Moved(), operator)
	l.Deed, l.Unfinished = NewDeed(l.Finished, group, operator), slices.Clone(l.Unfinished)
	for i, m := range l.Unfinished {
		l.Unfinished[i] = *l.Order(m, operator)
	}
	return &l
}

// Order returns an unfinished move as it is sent: signed, and with its target's next deed.
func (l *Ledger) Order(m Move, operator ed25519.PrivateKey) *Move {
	m.Deed = NewDeed(l.Finished.With(m.HashSlots...), m.Target, operator)
	m.Sign(operator)
	return &m
}
