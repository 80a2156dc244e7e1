package keyspace

import (
	"bytes"
	"crypto/ed25519"
	"slices"
)

// An Archive keeps deeds until later ones cover or overtake them. It never changes once made.
type Archive struct {
	// Deeds are newest first. An operator has signed each.
	Deeds  []*Deed
	latest Map // what they vouch for
}

// NewArchive returns an empty archive. Deeds say nothing of epoch 0, so the fleet's size does not matter.
func NewArchive() *Archive { return &Archive{latest: Even(1)} }

// With returns the archive with those of some deeds that an operator has signed, or a itself if none of them is new.
// If a rollback has let two groups be given one epoch, the deed that was added last stands.
func (a *Archive) With(operators []ed25519.PublicKey, deeds ...*Deed) *Archive {
	next := *a
	for _, d := range deeds {
		isKept := func(kept *Deed) bool { return bytes.Equal(kept.Signature, d.Signature) }
		isNew := d != nil && !slices.ContainsFunc(next.Deeds, isKept)
		if isNew && CheckRanges(d.HashSlots) == nil && d.SignedBy(operators) {
			next.Deeds = slices.Concat([]*Deed{d}, next.Deeds)
			next.latest = next.latest.replace(next.latest.overruled(d.HashSlots))
		}
	}
	if len(next.Deeds) == len(a.Deeds) {
		return a
	}
	next.Deeds = Proofs(next.latest, next.Deeds...)
	return &next
}
