package keyspace

import (
	"crypto/ed25519"
	"slices"
	"testing"
)

func TestAnArchiveKeepsWhatProvesTheHighestEpochs(t *testing.T) {
	public, operator, _ := ed25519.GenerateKey(nil)
	_, thief, _ := ed25519.GenerateKey(nil)
	deed := func(key ed25519.PrivateKey, last, group int, epoch uint32) *Deed {
		return signDeed([]Range{{Last: last, Group: group, Epoch: epoch}}, key)
	}
	first, part := deed(operator, 99, 1, 1), deed(operator, 49, 2, 2)
	rival, whole := deed(operator, 49, 3, 2), deed(operator, 99, 0, 3)
	a := NewArchive()
	for _, step := range []struct {
		what string
		add  *Deed
		want []*Deed
	}{
		{"no deed", nil, nil},
		{"the first deed", first, []*Deed{first}},
		{"a thief's", deed(thief, 99, 2, 9), []*Deed{first}},
		{"one that overtakes a part", part, []*Deed{part, first}},
		{"one of the same epoch", rival, []*Deed{rival, first}},
		{"one that overtakes them all", whole, []*Deed{whole}},
		{"a late one", first, []*Deed{whole}},
	} {
		a = a.With([]ed25519.PublicKey{public}, step.add)
		if !slices.Equal(a.Deeds, step.want) {
			t.Fatalf("after %s it has %v, and should have %v", step.what, a.Deeds, step.want)
		}
	}
}
